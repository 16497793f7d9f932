package writeback

import (
	"context"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/pathrules"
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
	*merger
	directory, prefix   string
	base, own, upstream *gitVersion
}

// gitVersion is one version of a Git directory.
type gitVersion struct {
	manifest.Tree
	read fileReader
	// changes has the paths that this side changed after the base.
	changes map[string]gitChange
}

type gitChange struct {
	part pathrules.GitPart
	// isRefresh marks a lock file, and an index or packed-refs whose entries are those of the base. None counts as a change.
	isRefresh bool
}

func (m *merger) newGitRepository(directory string) *gitRepository {
	readOwn := func(ctx context.Context, entry manifest.Entry) ([]byte, error) {
		return readCaptured(ctx, m.capture, entry)
	}
	return &gitRepository{
		merger: m, directory: directory, prefix: manifest.GetPrefix(directory),
		base:     &gitVersion{Tree: m.savedTree, read: m.readSaved},
		own:      &gitVersion{Tree: m.capture.Tree, read: readOwn, changes: map[string]gitChange{}},
		upstream: &gitVersion{Tree: m.head, read: m.readTheirs, changes: map[string]gitChange{}},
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
	isRefresh, isKnown := r.isGitRefresh[entry.ComputeDigest()]
	switch {
	case isKnown:
	case role == pathrules.GitIndex:
		isRefresh, err = r.isSavedGitIndex(ctx, entry, version.read)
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
	} else if entry.Size > maxMergeFileBytes {
		return "", apierror.New(apierror.LimitExceeded, "%q has %d bytes, and only files of up to %d bytes are merged", path, entry.Size, maxMergeFileBytes)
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

// getRefName returns the ref of a path that has the part GitRef or GitReflog.
func (r *gitRepository) getRefName(path string) string {
	return strings.TrimPrefix(r.getName(path), "logs/")
}
