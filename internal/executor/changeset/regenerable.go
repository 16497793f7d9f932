package changeset

import (
	"bytes"
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/gitrepo"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/lazyregexp"
)

// maxBuildRecordBytes bounds a .tsbuildinfo file that is read.
const maxBuildRecordBytes = 64 << 20

// The patterns match the options of a .tsbuildinfo file that name an output, and its input files without their extensions.
var (
	outputOptionPattern = lazyregexp.New(`"(?:outDir|outFile|declarationDir)":\s*"([^"]*)"`)
	inputStemPattern    = lazyregexp.New(`"([^"]+)\.[cm]?tsx?"`)
)

// emittedExtensions are those of the files that tsc writes beside an input.
var emittedExtensions = []string{".js", ".jsx", ".mjs", ".cjs", ".d.ts", ".d.mts", ".d.cts"}

// Outputs decides which paths of one capture are regenerable. Nothing else applies those rules.
//
// An output lies at or below a root: a match of a rule, or a cache directory. A shared path and the work tree of a repository are below no root.
// An output is regenerable unless Git tracks it, it is atomic, it was saved before its cache directory was declared,
// or it is a build's record of outputs that are saved.
//
// It reads nothing until a path matches, and examines each directory once. After a failed read a path is not regenerable. It is safe for concurrent use.
type Outputs struct {
	rules            *pathrules.Rules
	base, saved, own manifest.Tree
	// sources read saved and own.
	sources [2]gitindex.Source
	ctx     context.Context //nolint:containedctx // It serves one call.

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// ignores are those of the base and of the capture.
	ignores     []*gitrepo.IgnoreMatcher
	trackers    []*gitindex.Tracker
	isAtomic    func(path string) bool
	directories map[string]outputClass
	// isSavedRecord has the results of describesSavedOutputs.
	isSavedRecord map[string]bool
	err           error
}

// An outputClass is what the rules say about a path. The entries of a directory inherit its class.
type outputClass struct {
	// root is the outermost one at or above the path, or empty.
	root string
	// isCache marks the paths of the default rules and of cache directories.
	isCache  bool
	isShared bool
	// hasTrackedPath says that Git tracks something at or below root, and hasUnsavedTag that only the capture declares it.
	hasTrackedPath, hasUnsavedTag bool
}

// NewOutputs returns the Outputs of the capture own. base is the mount's generation, and saved is that with the mount's commits.
func NewOutputs(ctx context.Context, rules *pathrules.Rules, base, saved, own gitindex.Source) *Outputs {
	o := &Outputs{
		rules: rules, base: base.Tree, saved: saved.Tree, own: own.Tree, sources: [2]gitindex.Source{saved, own}, ctx: ctx,
		ignores:     []*gitrepo.IgnoreMatcher{gitrepo.NewIgnoreMatcher(base), gitrepo.NewIgnoreMatcher(own)},
		trackers:    []*gitindex.Tracker{gitindex.NewTracker(own), gitindex.NewTracker(saved)},
		directories: map[string]outputClass{"": {}}, isSavedRecord: map[string]bool{},
	}
	o.isAtomic = rules.MemoizeAtomic(o.isInstalled)
	return o
}

// IsOutput reports whether a build writes entry, even if it must be saved.
func (o *Outputs) IsOutput(entry manifest.Entry) bool { return o.getClass(entry).root != "" }

// WithCacheDirectories returns IsOutput for the entries of tree, which has another commit's changes. Its cache directories count too.
func (o *Outputs) WithCacheDirectories(tree manifest.Tree) func(manifest.Entry) bool {
	isInCache := manifest.MemoizeWithinAny(func(directory string) bool { return IsCacheDirectory(tree, directory) })
	return func(entry manifest.Entry) bool { return o.IsOutput(entry) || isInCache(entry.Path) }
}

// IsRegenerable reports whether a tool can write entry again. An absent entry counts as a file.
func (o *Outputs) IsRegenerable(entry manifest.Entry) bool {
	class := o.getClass(entry)
	if class.root == "" || class.hasUnsavedTag && isFileOrLink(o.saved.Get(entry.Path)) {
		return false
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	isTracked := class.hasTrackedPath && entry.Kind != manifest.Directory && o.searchIndexes(entry.Path, (*gitindex.Tracker).IsTracked)
	return !isTracked && !o.isAtomic(entry.Path) && (class.root != entry.Path || !o.describesSavedOutputs(entry.Path))
}

// IsRegenerablePath is IsRegenerable for both entries of path: the saved one and the captured one.
func (o *Outputs) IsRegenerablePath(path string) bool {
	return o.IsRegenerableChange(Change{Before: o.saved.Get(path), After: o.own.Get(path)})
}

// IsRegenerableChange is IsRegenerable for both entries of c.
func (o *Outputs) IsRegenerableChange(c Change) bool {
	if c.Group != nil || c.Before.Exists() && c.Before.Kind != c.After.Kind && !o.IsRegenerable(c.Before) {
		return false
	}
	return c.Before.Exists() && !c.After.Exists() || o.IsRegenerable(c.After)
}

// IsSource reports whether entry is a file or symbolic link that neither a tool nor Git's own merge protects from a loss.
func (o *Outputs) IsSource(entry manifest.Entry) bool {
	return isFileOrLink(entry) && !o.IsInRepository(entry.Path) && !o.IsRegenerable(entry)
}

// IsInRepository is IsInGitDirectory with a proof: a directory with another name than .git must have the files of a repository.
func (o *Outputs) IsInRepository(target string) bool {
	if !IsInGitDirectory(target) {
		return false
	}
	for directory := range manifest.Ancestors(target) {
		if path.Base(directory) == ".git" ||
			strings.HasSuffix(directory, ".git") && (pathrules.IsGitDirectory(o.saved, directory) || pathrules.IsGitDirectory(o.own, directory)) {
			return true
		}
	}
	return false
}

// IsPartlySavable reports whether a commit may save the regenerable file at path although it omits other outputs. The tools that write
// cache directories check each file, whereas npm trusts a whole package, Python a second and a size, and Ninja its logs.
func (o *Outputs) IsPartlySavable(path string) bool {
	file := manifest.Entry{Path: path}
	return !IsToolState(path) && o.getClass(file).isCache && o.IsRegenerable(file)
}

// IsInstalled reports whether directory is in a regenerable package directory, in which Git tracks nothing.
func (o *Outputs) IsInstalled(directory string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.isInstalled(directory)
}

func (o *Outputs) isInstalled(directory string) bool {
	class := o.classifyPath(directory, true)
	return class.root != "" && !class.hasTrackedPath && !class.hasUnsavedTag && pathrules.IsInPackageDirectory(directory)
}

// GetError returns the first failure to read an index or an ignore file.
func (o *Outputs) GetError() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.err
}

// findNewHookDirectories returns the directories to which changes set core.hooksPath. Without their files, Git would run no hook.
func (o *Outputs) findNewHookDirectories(changes List) map[string]bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	isNew := map[string]bool{}
	for _, listed := range changes {
		gitDirectory, isConfig := strings.CutSuffix(listed.GetPath(), "/config")
		if !isConfig || path.Base(gitDirectory) != ".git" {
			continue
		}
		saved, own := gitrepo.Open(o.ctx, o.sources[0], gitDirectory), gitrepo.Open(o.ctx, o.sources[1], gitDirectory)
		if directory := own.ReadHooksPath(); directory != "" && directory != saved.ReadHooksPath() && !path.IsAbs(directory) {
			isNew[path.Join(path.Dir(gitDirectory), directory)] = true
		}
		o.recordError(cmp.Or(own.Err, saved.Err))
	}
	return isNew
}

// describesSavedOutputs reports whether recordPath is a record of tsc with an output that is not regenerable. tsc would trust an older one.
func (o *Outputs) describesSavedOutputs(recordPath string) bool {
	isSaved, isKnown := o.isSavedRecord[recordPath]
	if isKnown || path.Ext(recordPath) != ".tsbuildinfo" {
		return isSaved
	}
	if record := o.own.Get(recordPath); record.Kind == manifest.File && record.Size <= maxBuildRecordBytes {
		content, err := o.sources[1].ReadFile(o.ctx, record)
		o.recordError(err)
		isSaved = slices.ContainsFunc(listRecordedOutputs(content), func(relativePath string) bool {
			output := o.own.Get(path.Join(path.Dir(recordPath), relativePath))
			return output.Exists() && o.classifyPath(output.Path, output.Kind == manifest.Directory).root == ""
		})
	}
	o.isSavedRecord[recordPath] = isSaved
	return isSaved
}

// listRecordedOutputs returns the paths, relative to a .tsbuildinfo file with content, at which tsc may have written.
func listRecordedOutputs(content []byte) (paths []string) {
	emitsBesideInputs := true
	for _, match := range outputOptionPattern.Get().FindAllSubmatch(content, -1) {
		paths, emitsBesideInputs = append(paths, string(match[1])), emitsBesideInputs && bytes.HasPrefix(match[0], []byte(`"declarationDir"`))
	}
	if !emitsBesideInputs {
		return paths
	}
	for _, match := range inputStemPattern.Get().FindAllSubmatch(content, -1) {
		if stem := string(match[1]); !strings.HasSuffix(stem, ".d") && !pathrules.IsInPackageDirectory(stem) {
			for _, extension := range emittedExtensions {
				paths = append(paths, stem+extension)
			}
		}
	}
	return paths
}

func (o *Outputs) getClass(entry manifest.Entry) outputClass {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.classifyPath(entry.Path, entry.Kind == manifest.Directory)
}

func (o *Outputs) classifyPath(path string, isDirectory bool) outputClass {
	if class, isKnown := o.directories[path]; isKnown && (isDirectory || path == "") {
		return class
	}
	parent, _ := manifest.SplitPath(path)
	class := o.classifyPath(parent, true)
	if class.isShared || o.rules.MatchesGitShared(path) {
		class = outputClass{isShared: true}
	} else if isDirectory && o.isWorkTree(path) { // Its .git is saved, and would not match an omitted work tree.
		class = outputClass{}
	} else if !class.isCache {
		class = o.applyRules(class, path, isDirectory)
	}
	if isDirectory {
		o.directories[path] = class
	}
	return class
}

// applyRules returns the class of path, which has inherited class.
func (o *Outputs) applyRules(class outputClass, path string, isDirectory bool) outputClass {
	match, isTagged := o.rules.MatchRegenerable(path, isDirectory), isDirectory && o.isTagged(path)
	class.isCache = match == pathrules.MatchDefault || isTagged
	if class.root != "" || match == pathrules.NoMatch && !isTagged {
		return class
	}
	isMatch := match != pathrules.NoMatch && (match != pathrules.MatchIfIgnored || o.isIgnoredItself(path, isDirectory))
	if !isMatch && !isTagged {
		return class
	}
	class.hasTrackedPath = o.searchIndexes(path, (*gitindex.Tracker).IsTrackedAtOrBelow)
	if match == pathrules.MatchIfIgnored {
		isMatch = isMatch && !class.hasTrackedPath && !o.containsRepository(path)
	}
	if isMatch || isTagged {
		class.root, class.hasUnsavedTag = path, !isMatch && !IsCacheDirectory(o.saved, path)
	}
	return class
}

// isTagged reports whether directory is a cache directory by all evidence. A new tag covers only a directory that the base lacks.
func (o *Outputs) isTagged(directory string) bool {
	if IsCacheDirectory(o.own, directory) {
		return IsCacheDirectory(o.saved, directory) || o.base.Get(directory).Kind != manifest.Directory
	}
	return o.own.Get(directory).Kind != manifest.Directory && IsCacheDirectory(o.saved, directory)
}

// isIgnoredItself reports whether both the base and the capture ignore path, and no directory above it.
// The capture has no say if it has deleted path, perhaps with the file that ignored it.
func (o *Outputs) isIgnoredItself(path string, isDirectory bool) bool {
	matchers := o.ignores
	if o.saved.Get(path).Exists() && !o.own.Get(path).Exists() {
		matchers = matchers[:1]
	}
	for _, ignores := range matchers {
		root, err := ignores.FindIgnoredRoot(o.ctx, path, isDirectory)
		if o.recordError(err); root != path {
			return false
		}
	}
	return true
}

// searchIndexes reports whether search finds path in the saved or the captured indexes, or fails.
func (o *Outputs) searchIndexes(path string, search func(*gitindex.Tracker, context.Context, string) (bool, error)) bool {
	for _, tracker := range o.trackers {
		isFound, err := search(tracker, o.ctx, path)
		if o.recordError(err); isFound || err != nil {
			return true
		}
	}
	return false
}

func (o *Outputs) isWorkTree(directory string) bool {
	gitPath := directory + "/.git"
	return o.own.Get(gitPath).Exists() || o.saved.Get(gitPath).Exists()
}

func (o *Outputs) containsRepository(directory string) bool {
	for _, tree := range []manifest.Tree{o.own, o.saved} {
		for entry := range tree.Descendants(directory) {
			if strings.HasSuffix(entry.Path, "/.git") {
				return true
			}
		}
	}
	return false
}

func (o *Outputs) recordError(err error) {
	if !apierror.HasCode(err, apierror.NotFound) { // That content was collected after the lease expired.
		o.err = cmp.Or(o.err, err)
	}
}

// IsCacheDirectory reports whether directory declares its content regenerable. A virtual environment does too, but holds installed state.
func IsCacheDirectory(tree manifest.Tree, directory string) bool {
	return directory != "" && tree.Get(directory+"/CACHEDIR.TAG").Kind == manifest.File && !tree.Get(directory+"/pyvenv.cfg").Exists()
}

// IsToolState reports whether target is named as Python's bytecode or Ninja's logs are, and so is taken for no moved file.
func IsToolState(target string) bool {
	extension := path.Ext(target)
	return extension == ".pyc" || extension == ".ninja_log" || extension == ".ninja_deps"
}

// IsInGitDirectory reports whether a directory above target has a name that ends in .git.
func IsInGitDirectory(target string) bool { return strings.Contains("/"+target, ".git/") }
