package changeset

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/gitrepo"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A private checkout is left out of a commit only with a proof that `git switch` restores it from the refs and objects which that commit saves:
//
//   - The index has the tree of the commit that HEAD's branch names, apart from shared paths.
//   - Each skipped file has the bytes of its entry's blob, and the repository has that blob. So does the file of each changed entry.
//   - Each skipped deletion is that of a path which only the saved index has.
//   - No skipped output is the target of a move whose deletion is saved.
//   - The other changes are a valid delta without the skipped ones, and split no atomic group.
//
// Without that proof nothing of the work tree is skipped. See journal/private-checkouts.md.

// The reasons for which a private checkout's paths are skipped.
const (
	ReasonPrivateCheckout = "part of a private Git checkout, whose branch is saved"
	ReasonPrivateOutput   = "regenerable, in a private Git checkout"
)

// errShared says that a checkout is saved as under the rule shared.
var errShared = errors.New("the checkout is not proved recoverable")

// getWorkTreeSetting matches each config that may move the work tree away from the parent of the Git directory.
var getWorkTreeSetting = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?im)(^|\])\s*worktree\s*=`) })

// CheckoutInput is the argument of FindPrivateCheckouts.
type CheckoutInput struct {
	Rules   *pathrules.Rules
	Outputs *Outputs
	// Changes are those from Saved to Own that the commit would save under the rule shared.
	Saved, Own gitindex.Source
	Changes    List
	// IsIncluded reports whether --save covers a path.
	IsIncluded func(path string) bool
	FindMoves  func() (Moves, error)
}

// PrivateCheckouts is what a commit leaves out. The zero value leaves out nothing.
type PrivateCheckouts struct {
	// Reasons has the skipped changes by path.
	Reasons map[string]string
	// WorkTrees are those whose files are skipped.
	WorkTrees []string
	// Conflicts gives, by path, each moved branch of the base that no checkout of the mount matches.
	Conflicts map[string]string
}

// FindPrivateCheckouts examines each repository whose HEAD is among the changes. It reads nothing if there is none.
func FindPrivateCheckouts(ctx context.Context, input CheckoutInput) (result PrivateCheckouts, _ error) {
	for _, listed := range input.Changes {
		prefix, isHead := strings.CutSuffix(listed.GetPath(), ".git/HEAD")
		if !isHead || listed.Group == nil || prefix != "" && !strings.HasSuffix(prefix, "/") {
			continue
		}
		if directory, _ := listed.Group.FindGitDirectory(input.Saved.Tree, input.Own.Tree); directory != prefix+".git" ||
			!pathrules.IsGitDirectory(input.Saved.Tree, directory) || !pathrules.IsGitDirectory(input.Own.Tree, directory) {
			continue
		}
		c := &checkoutPlan{
			CheckoutInput: input, prefix: prefix, gitDirectory: prefix + ".git", reasons: map[string]string{},
			savedRepository: gitrepo.Open(ctx, input.Saved, prefix+".git"), ownRepository: gitrepo.Open(ctx, input.Own, prefix+".git"),
		}
		err := c.plan(ctx)
		if err = cmp.Or(c.savedRepository.Err, c.ownRepository.Err, err); errors.Is(err, errShared) {
			continue
		} else if err != nil {
			return PrivateCheckouts{}, err
		}
		if result.Reasons == nil {
			result.Reasons, result.Conflicts = map[string]string{}, map[string]string{}
		}
		maps.Copy(result.Reasons, c.reasons)
		if c.unmatchedBranch != "" {
			result.Conflicts[c.gitDirectory+"/"+c.unmatchedBranch] = strings.TrimPrefix(c.unmatchedBranch, "refs/heads/")
		} else if c.skipsFiles {
			result.WorkTrees = append(result.WorkTrees, strings.TrimSuffix(prefix, "/"))
		}
	}
	return result, nil
}

// Undo returns own with the entries of saved at the skipped paths.
func (p PrivateCheckouts) Undo(saved, own manifest.Tree) manifest.Tree {
	entries := make([]manifest.Entry, 0, len(p.Reasons))
	for _, path := range sortKeys(p.Reasons) {
		entries = append(entries, saved.Get(path))
	}
	return own.Apply(entries)
}

// IsSkippedOutput reports whether the captured entry is regenerable, and belongs to one of WorkTrees.
func (p PrivateCheckouts) IsSkippedOutput(outputs *Outputs, entry manifest.Entry) bool {
	return len(p.WorkTrees) > 0 && outputs.IsRegenerable(entry) && slices.Contains(p.WorkTrees, findWorkTree(outputs.own, entry.Path))
}

// findWorkTree returns the innermost directory above path that has an entry .git, or else the root.
func findWorkTree(tree manifest.Tree, path string) string {
	for path != "" {
		if path, _ = manifest.SplitPath(path); tree.Get(manifest.JoinPath(path, ".git")).Exists() {
			break
		}
	}
	return path
}

// A checkoutPlan is the decision for one repository.
type checkoutPlan struct {
	CheckoutInput
	// prefix turns a name of the index into a path.
	prefix, gitDirectory           string
	savedRepository, ownRepository *gitrepo.Repository
	savedIndex, ownIndex           gitindex.Entries

	reasons         map[string]string
	skipsFiles      bool
	unmatchedBranch string
}

func (c *checkoutPlan) isShared(path string) bool {
	return c.Rules.IsGitShared(path) || c.IsIncluded(path)
}

func (c *checkoutPlan) plan(ctx context.Context) error {
	baseBranch, branch := c.savedRepository.ReadBranch(), c.ownRepository.ReadBranch()
	if branch == "" || branch == baseBranch || c.IsIncluded(c.gitDirectory+"/HEAD") || !c.hasSupportedState() {
		return errShared
	}
	if err := c.readIndexes(ctx); err != nil {
		return err
	}
	if !c.matchesCommit(c.ownRepository.ReadRef(branch)) {
		return errShared
	}
	unproved, err := c.skipTrackedFiles()
	if err == nil {
		err = c.proveFiles(ctx, unproved)
	}
	if err != nil {
		return err
	}
	if baseBranch != "" && !bytes.Equal(c.savedRepository.ReadRef(baseBranch), c.ownRepository.ReadRef(baseBranch)) {
		return c.planMovedBranch(baseBranch)
	}
	c.skipsFiles = true
	c.skipGitFiles(func(name string) bool { return name == "index" || strings.HasPrefix(name, "sharedindex.") })
	if err := c.skipOutputs(); err != nil {
		return err
	}
	return c.skipDirectories()
}

// hasSupportedState is false for a format outside the supported list, a work tree elsewhere, and an operation in progress.
func (c *checkoutPlan) hasSupportedState() bool {
	for _, repository := range []*gitrepo.Repository{c.savedRepository, c.ownRepository} {
		config, isSupported := repository.ReadFile("config")
		workTreeConfig, isWorkTreeConfigSupported := repository.ReadFile("config.worktree")
		if !isSupported || !isWorkTreeConfigSupported || pathrules.FindUnsupportedGitSetting(config) != "" ||
			getWorkTreeSetting().MatchString(config+"\n"+workTreeConfig) {
			return false
		}
	}
	return !slices.ContainsFunc([]manifest.Tree{c.Saved.Tree, c.Own.Tree}, func(tree manifest.Tree) bool {
		return pathrules.HasGitOperation(tree, c.gitDirectory) || tree.Get(c.gitDirectory+"/commondir").Exists()
	})
}

// readIndexes also requires equal submodules, because their checkouts are saved.
func (c *checkoutPlan) readIndexes(ctx context.Context) error {
	savedIndex, isSavedSupported, savedErr := c.Saved.ReadEntries(ctx, c.gitDirectory+"/index")
	ownIndex, isOwnSupported, ownErr := c.Own.ReadEntries(ctx, c.gitDirectory+"/index")
	if err := cmp.Or(savedErr, ownErr); err != nil {
		return err
	}
	listSubmodules := func(index gitindex.Entries) (submodules []string) {
		for _, entry := range index {
			if entry.Mode == gitindex.ModeSubmodule {
				submodules = append(submodules, string(entry.ObjectID)+string(entry.Name))
			}
		}
		return submodules
	}
	if !isSavedSupported || !isOwnSupported || !slices.Equal(listSubmodules(savedIndex), listSubmodules(ownIndex)) {
		return errShared
	}
	c.savedIndex, c.ownIndex = savedIndex, ownIndex
	return nil
}

func (c *checkoutPlan) matchesCommit(commitID []byte) bool {
	isShared := func(name string) bool { return c.Rules.IsGitShared(c.prefix + name) }
	return c.ownRepository.MatchesTree(c.ownIndex, c.ownRepository.ReadCommitTree(commitID), isShared)
}

// planMovedBranch keeps HEAD on the base's branch. The index and the files must then be those of its new commit, or the next run's commit would revert that.
func (c *checkoutPlan) planMovedBranch(baseBranch string) error {
	clear(c.reasons)
	switch commitID := c.ownRepository.ReadRef(baseBranch); {
	case commitID == nil: // It was renamed or deleted, so the saved HEAD would name no commit.
		return errShared
	case c.matchesCommit(commitID):
		c.skipGitFiles(func(string) bool { return false })
	default:
		c.unmatchedBranch = baseBranch
	}
	return nil
}

// skipGitFiles skips HEAD with its reflog, and the other files of the Git directory that isSkipped accepts.
func (c *checkoutPlan) skipGitFiles(isSkipped func(name string) bool) {
	for _, listed := range c.Changes {
		name, isInside := strings.CutPrefix(listed.GetPath(), c.gitDirectory+"/")
		if isInside && (name == "HEAD" || name == "logs/HEAD" || isSkipped(name)) {
			c.reasons[listed.GetPath()] = ReasonPrivateCheckout
		}
	}
}

// allWorkTreeChanges iterates over the changes below the work tree that are outside its Git directory, and not shared.
func (c *checkoutPlan) allWorkTreeChanges(yield func(Change) bool) {
	for _, listed := range c.Changes {
		path := listed.GetPath()
		if strings.HasPrefix(path, c.prefix) && !manifest.IsWithin(path, c.gitDirectory) && !c.isShared(path) && !yield(listed.Expand()) {
			return
		}
	}
}

// skipTrackedFiles skips each change of a path that either index has, and returns the entries that need a proof: those of a changed file,
// and the changed ones, whose file the run may have reverted. Storage keeps any other file as it is, with its uncommitted edit.
func (c *checkoutPlan) skipTrackedFiles() (unproved gitindex.Entries, _ error) {
	for change := range c.allWorkTreeChanges {
		name := change.After.Path[len(c.prefix):]
		entry, isTracked := c.ownIndex.Find(name)
		_, wasTracked := c.savedIndex.Find(name)
		switch {
		case !isTracked && !wasTracked, entry.Mode == gitindex.ModeSubmodule && change.After.Kind == manifest.Directory:
			continue
		case isTracked:
			unproved = append(unproved, entry)
		case isFileOrLink(change.After):
			return nil, errShared
		}
		c.reasons[change.After.Path] = ReasonPrivateCheckout
	}
	savedEntries := c.savedIndex
	for _, entry := range c.ownIndex {
		for len(savedEntries) > 0 && bytes.Compare(savedEntries[0].Name, entry.Name) < 0 {
			savedEntries = savedEntries[1:]
		}
		if len(savedEntries) > 0 && savedEntries[0].Equal(entry) {
			continue
		}
		path := c.prefix + string(entry.Name)
		isExcluded := !c.Saved.Tree.Get(path).Exists() && c.Rules.IsExcluded(path, false) // No commit saves it, and the capture lacks it.
		if c.reasons[path] == "" && !c.isShared(path) && !isExcluded {
			unproved = append(unproved, entry)
		}
	}
	return unproved, nil
}

// proveFiles returns errShared unless the repository has the blob of each entry, and the entry's file has its bytes.
func (c *checkoutPlan) proveFiles(ctx context.Context, entries gitindex.Entries) error {
	if slices.ContainsFunc(entries, func(entry gitindex.Entry) bool { return !c.ownRepository.HasObject(entry.ObjectID) }) {
		return errShared
	}
	group, ctx := errgroup.WithContext(ctx)
	for batch := range slices.Chunk(entries, len(entries)/runtime.GOMAXPROCS(0)+1) {
		group.Go(func() error {
			for _, entry := range batch {
				isMatch, err := gitrepo.MatchesBlob(ctx, c.Own, c.Own.Tree.Get(c.prefix+string(entry.Name)), entry)
				if err = cmp.Or(err, ctx.Err()); !isMatch || err != nil {
					return cmp.Or(err, errShared)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// skipOutputs skips the regenerable paths of the work tree, which were built from its sources.
func (c *checkoutPlan) skipOutputs() error {
	workTrees, mayHideMove := map[string]string{}, false
	for change := range c.allWorkTreeChanges {
		path, tree := change.After.Path, c.Own.Tree
		if !change.After.Exists() {
			tree = c.Saved.Tree
		}
		if c.reasons[path] != "" || !change.HasFileOrLink() && change.Before.Kind == change.After.Kind || !c.Outputs.IsRegenerableChange(change) {
			continue
		}
		parent, _ := manifest.SplitPath(path)
		if _, isKnown := workTrees[parent]; !isKnown {
			workTrees[parent] = manifest.GetPrefix(findWorkTree(tree, path))
		}
		if workTrees[parent] == c.prefix {
			c.reasons[path], mayHideMove = ReasonPrivateOutput, mayHideMove || isFileOrLink(change.After) && !IsToolState(path)
		}
	}
	if !mayHideMove {
		return nil
	}
	isSavedSource := func(change Change) bool {
		return isFileOrLink(change.Before) && c.reasons[change.Before.Path] == "" && !IsInGitDirectory(change.Before.Path)
	}
	hasSavedDeletion := slices.ContainsFunc(c.Changes, func(listed ListedChange) bool {
		change := listed.Expand()
		return change.After.Kind != change.Before.Kind && isSavedSource(change)
	})
	moves, err := c.FindMoves()
	for _, move := range moves {
		source, _ := c.Changes.Find(move.Source)
		switch {
		case move.Source != "" && c.reasons[move.Source] != "":
		case move.Target != "":
			if c.reasons[move.Target] == ReasonPrivateOutput {
				delete(c.reasons, move.Target)
			}
		case !move.IsOverwritten && (move.Source == "" && hasSavedDeletion || isSavedSource(source) && source.After.Kind != source.Before.Kind):
			return errShared // The file may have moved to any output.
		}
	}
	return err
}

// skipDirectories skips the creation of each directory that only skipped entries need, and the deletion of each that keeps one.
// It returns errShared if the other changes are no valid delta, or have a part of an atomic group.
func (c *checkoutPlan) skipDirectories() error {
	// Each has directories: those with a skipped new entry, with a saved entry, and with an entry that stays because its change is skipped.
	hasSkippedEntry, hasSavedEntry, keepsEntry := map[string]bool{}, map[string]bool{}, map[string]bool{}
	isGroupSkipped := map[*pathrules.Group]bool{}
	for _, listed := range slices.Backward(c.Changes) { // An entry comes after its directory.
		change := listed.Expand()
		path := change.After.Path
		if manifest.IsWithin(path, c.gitDirectory) {
			continue
		}
		switch isCreated := change.After.Kind == manifest.Directory && change.Before.Kind != manifest.Directory; {
		case isCreated && hasSavedEntry[path] && change.Before.Exists() && c.reasons[path] == ReasonPrivateCheckout:
			return errShared
		case isCreated && hasSavedEntry[path]:
			delete(c.reasons, path)
		case isCreated && hasSkippedEntry[path] && !change.Before.Exists(), keepsEntry[path] && !change.After.Exists():
			c.reasons[path] = cmp.Or(c.reasons[path], ReasonPrivateCheckout)
		case keepsEntry[path] && change.After.Kind != manifest.Directory && c.reasons[path] == "":
			return errShared
		}
		isSkipped := c.reasons[path] != ""
		if wasSkipped, isKnown := isGroupSkipped[change.Group]; change.Group != nil && isKnown && wasSkipped != isSkipped {
			return errShared
		}
		isGroupSkipped[change.Group] = isSkipped
		parent, _ := manifest.SplitPath(path)
		hasSkippedEntry[parent] = hasSkippedEntry[parent] || isSkipped && change.After.Exists()
		hasSavedEntry[parent] = hasSavedEntry[parent] || !isSkipped && change.After.Exists()
		keepsEntry[parent] = keepsEntry[parent] || isSkipped && change.Before.Exists()
	}
	return nil
}
