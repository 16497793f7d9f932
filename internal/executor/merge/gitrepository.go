package merge

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-git/go-git/v5/plumbing"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

const (
	// mainCheckout names the checkout of the Git directory itself. That of a linked work tree is worktrees/NAME.
	mainCheckout = "HEAD"
	// maxSymbolicRefDepth is Git's own limit.
	maxSymbolicRefDepth = 5
	// maxRefBytes bounds a file that holds one ref.
	maxRefBytes = 2 * manifest.MaxPathBytes
)

// gitRepository is the three versions of one Git directory, without those of its submodules.
type gitRepository struct {
	*Merger
	directory, prefix   string
	base, own, upstream *gitVersion
	// headLog caches the result of mergeHeadLog.
	headLog string
}

// gitVersion is one version of a Git directory.
type gitVersion struct {
	manifest.Tree
	read FileReader
	// changes has the paths that this side changed after the base.
	changes map[string]gitChange
	// config and changedSections are nil unless this side's change of config merges by section.
	config          gitConfig
	changedSections map[string]bool
}

type gitChange struct {
	part pathrules.GitPart
	// isRefresh marks a lock file, a new shared index, and an index or packed-refs whose entries are those of the base. None counts as a change.
	isRefresh bool
}

func (m *Merger) newGitRepository(directory string) *gitRepository {
	return &gitRepository{
		Merger: m, directory: directory, prefix: manifest.GetPrefix(directory),
		base:     &gitVersion{Tree: m.Saved, read: m.ReadSaved},
		own:      &gitVersion{Tree: m.Own, read: m.ReadOwn, changes: map[string]gitChange{}},
		upstream: &gitVersion{Tree: m.Head, read: m.readTheirs, changes: map[string]gitChange{}},
	}
}

// getName returns path relative to the Git directory.
func (r *gitRepository) getName(path string) string {
	if path == r.directory {
		return "."
	}
	return path[len(r.prefix):]
}

// addChange records that version changed path, which has role.
func (r *gitRepository) addChange(ctx context.Context, version *gitVersion, path string, role pathrules.Role) (err error) {
	entry := version.Get(path)
	change := gitChange{part: pathrules.FindGitPart(r.getName(path), r.base.Get(path).Kind, entry.Kind), isRefresh: role == pathrules.Lock}
	for _, side := range []*gitVersion{r.own, r.upstream} {
		if change.part == pathrules.GitLastResult && pathrules.IsGitOperationState(side.Tree, r.directory, r.getName(path)) {
			change.part = pathrules.GitCheckout
		}
	}
	isRefresh, isKnown := r.isGitRefresh[entry.ComputeDigest()]
	switch {
	case isKnown:
	case role == pathrules.GitSharedIndex:
		isRefresh = !r.base.Get(path).Exists()
	case role == pathrules.GitIndex:
		isRefresh, err = IsSameGitIndex(ctx, path, r.Saved, version.Tree, r.ReadSaved, version.read)
		r.isGitRefresh[entry.ComputeDigest()] = isRefresh
	case r.getName(path) == "packed-refs" && entry.Kind == manifest.File && !r.base.Get(path).Exists() && entry.Size <= maxRefBytes:
		// The deletion of a loose ref creates this file with only its header.
		var content string
		content, err = r.readSmallFile(ctx, version, path)
		isRefresh = strings.HasPrefix(content, "# pack-refs with:") && strings.Count(content, "\n") == 1
		r.isGitRefresh[entry.ComputeDigest()] = isRefresh
	}
	change.isRefresh = change.isRefresh || isRefresh
	version.changes[path] = change
	return err
}

// listChanges returns, in path order, the changed paths that have one of parts.
func (v *gitVersion) listChanges(parts ...pathrules.GitPart) (paths []string) {
	for path, change := range v.changes {
		if !change.isRefresh && slices.Contains(parts, change.part) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

func (v *gitVersion) hasChanged(path string) bool {
	change, ok := v.changes[path]
	return ok && !change.isRefresh
}

// readSmallFile returns "" unless path is a file.
func (r *gitRepository) readSmallFile(ctx context.Context, version *gitVersion, path string) (string, error) {
	entry := version.Get(path)
	if entry.Kind != manifest.File {
		return "", nil
	} else if entry.Size > MaxFileBytes {
		return "", apierror.New(apierror.LimitExceeded, "%q has %d bytes, and only files of up to %d bytes are merged", path, entry.Size, MaxFileBytes)
	}
	if version != r.base && entry.HasSameContent(r.base.Get(path)) {
		// The base is local, but may have been collected after the lease expired.
		if content, err := r.base.read(ctx, entry); !apierror.HasCode(err, apierror.NotFound) {
			return string(content), err
		}
	}
	content, err := version.read(ctx, entry)
	return string(content), err
}

// explainAtomicity returns why the repository merges only as a whole, or "" if every version has a supported format.
func (r *gitRepository) explainAtomicity(ctx context.Context) (string, error) {
	if !pathrules.IsGitDirectory(r.own.Tree, r.directory) || !pathrules.IsGitDirectory(r.upstream.Tree, r.directory) {
		return "one side has no repository there", nil
	}
	for _, version := range []*gitVersion{r.base, r.own, r.upstream} {
		if version.Get(r.prefix+"config").Kind > manifest.File || version.Get(r.prefix+"commondir").Exists() {
			return "a Git repository whose config is in another directory is never merged", nil
		}
		config, err := r.readSmallFile(ctx, version, r.prefix+"config")
		if err != nil {
			return "", err
		}
		if setting := pathrules.FindUnsupportedGitSetting(config); setting != "" {
			return fmt.Sprintf("a Git repository with the setting %.100q is never merged", setting), nil
		}
	}
	return "", nil
}

// writeFile puts a file with content into the result.
func (r *gitRepository) writeFile(path, content string) {
	r.Merged[path] = []byte(content)
	r.Entries[path] = manifest.Entry{
		Path: path, Kind: manifest.File, Mode: r.own.Get(r.prefix + "HEAD").Mode,
		Size: int64(len(content)), Chunks: chunk.Split(r.Merged[path]), ModifiedNanos: time.Now().UnixNano(),
	}
}

// readLooseRef returns the content of the file of one ref without its line end, or "".
func (r *gitRepository) readLooseRef(ctx context.Context, version *gitVersion, name string) (string, error) {
	entry := version.Get(r.prefix + name)
	if entry.Kind != manifest.File || entry.Size > maxRefBytes {
		return "", nil
	}
	value, isKnown := r.looseRefs[getContentKey(entry)]
	if !isKnown {
		content, err := r.readSmallFile(ctx, version, entry.Path)
		if err != nil {
			return "", err
		}
		value = strings.TrimSpace(content)
		r.looseRefs[getContentKey(entry)] = value
	}
	return value, nil
}

// listRefTargets returns the refs to which the symbolic ref name leads, nearest first.
func (r *gitRepository) listRefTargets(ctx context.Context, version *gitVersion, name string) (targets []string, _ error) {
	for range maxSymbolicRefDepth {
		value, err := r.readLooseRef(ctx, version, name)
		ref := plumbing.NewReferenceFromStrings(name, value)
		if err != nil || ref.Type() != plumbing.SymbolicReference {
			return targets, err
		}
		name = ref.Target().String()
		targets = append(targets, name)
	}
	return targets, nil
}

// listCheckedOutRefs returns, by checkout, the branches that version has checked out or is rebasing.
func (r *gitRepository) listCheckedOutRefs(ctx context.Context, version *gitVersion) (map[string][]string, error) {
	prefixes := map[string]string{mainCheckout: ""}
	for entry := range version.Children(r.prefix + "worktrees") {
		prefixes[r.getName(entry.Path)] = r.getName(entry.Path) + "/"
	}
	refs := map[string][]string{}
	for checkout, prefix := range prefixes {
		names, err := r.listRefTargets(ctx, version, prefix+"HEAD")
		if err != nil {
			return nil, err
		}
		for _, file := range []string{"rebase-merge/head-name", "rebase-apply/head-name"} {
			if name, err := r.readLooseRef(ctx, version, prefix+file); err != nil {
				return nil, err
			} else if strings.HasPrefix(name, "refs/") {
				names = append(names, name)
			}
		}
		refs[checkout] = names
	}
	return refs, nil
}

// getCheckoutName returns the checkout of a path that has the part GitCheckout.
func (r *gitRepository) getCheckoutName(path string) string {
	if names := strings.SplitN(r.getName(path), "/", 3); names[0] == "worktrees" {
		return strings.Join(names[:min(len(names), 2)], "/")
	}
	return mainCheckout
}

// getRefName returns the ref of a path that has the part GitRef or GitReflog.
func (r *gitRepository) getRefName(path string) string {
	return strings.TrimPrefix(r.getName(path), "logs/")
}

// IsSameGitIndex reports whether the index at path of tree differs from the saved one at most in cached data.
func IsSameGitIndex(ctx context.Context, path string, savedTree, tree manifest.Tree, readSaved, read FileReader) (isSame bool, _ error) {
	saved, index := savedTree.Get(path), tree.Get(path)
	if saved.Kind != manifest.File || index.Kind != manifest.File || max(saved.Size, index.Size) > MaxFileBytes {
		return false, nil
	}
	after, err := read(ctx, index)
	var before []byte
	if err == nil {
		before, err = readSaved(ctx, saved)
	}
	if err == nil {
		isSame, err = gitindex.HasSameEntries(before, after, gitindex.NewSharedIndexReader(ctx, tree, path, read))
	}
	if apierror.HasCode(err, apierror.Busy) || apierror.HasCode(err, apierror.NotFound) {
		return false, nil // git is still writing the index, or the saved one was collected after the lease expired.
	}
	return isSame, err
}
