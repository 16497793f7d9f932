package gitindex

import (
	"cmp"
	"context"
	"path"
	"strings"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A Tracker looks up paths in the indexes of a tree, and reads each at most once. It is not safe for concurrent use.
type Tracker struct {
	source Source
	// indexes maps the path of an index to its content, which is nil for an unsupported form.
	indexes map[string]*index
}

// NewTracker returns a Tracker for the tree of source.
func NewTracker(source Source) *Tracker { return &Tracker{source, map[string]*index{}} }

// IsTracked reports whether the index of a work tree above target has it. An index of an unsupported form or size counts as having every path.
func (t *Tracker) IsTracked(ctx context.Context, target string) (bool, error) {
	return t.searchIndexes(ctx, target, (*index).hasName)
}

// IsTrackedAtOrBelow is IsTracked for target and its descendants.
func (t *Tracker) IsTrackedAtOrBelow(ctx context.Context, target string) (bool, error) {
	return t.searchIndexes(ctx, target, (*index).hasSubtree)
}

func (t *Tracker) searchIndexes(ctx context.Context, target string, hasName func(x *index, name string) bool) (bool, error) {
	if strings.Contains("/"+target, "/.git/") {
		return false, nil
	}
	for workTree := target; workTree != ""; {
		workTree, _ = manifest.SplitPath(workTree)
		file, err := t.source.findIndex(ctx, workTree)
		if err != nil {
			return false, err
		} else if file.Kind != manifest.File {
			continue
		}
		x, err := t.readIndex(ctx, file)
		if x == nil {
			return err == nil, err
		}
		if hasName(x, target[len(manifest.GetPrefix(workTree)):]) {
			return true, nil
		}
	}
	return false, nil
}

func (t *Tracker) readIndex(ctx context.Context, file manifest.Entry) (*index, error) {
	if x, isKnown := t.indexes[file.Path]; isKnown || file.Size > MaxIndexBytes {
		return x, nil
	}
	data, err := t.source.ReadFile(ctx, file)
	if err != nil {
		return nil, err
	}
	x, err := parseWholeIndex(data, NewSharedIndexReader(ctx, t.source.Tree, file.Path, t.source.ReadFile))
	if err == nil {
		t.indexes[file.Path] = x
	}
	return x, err
}

// findIndex returns the index of the work tree at directory, or an Absent entry.
func (s Source) findIndex(ctx context.Context, directory string) (manifest.Entry, error) {
	gitDirectory, err := s.readGitLink(ctx, s.Tree.Get(manifest.JoinPath(directory, ".git")))
	return s.findGitFile(directory, cmp.Or(gitDirectory, ".git"), "index"), err
}

// IsLinkToOutsideRepository reports whether entry is a .git file or symbolic link with an absolute path, whose Git directory the tree lacks.
func (s Source) IsLinkToOutsideRepository(ctx context.Context, entry manifest.Entry) (bool, error) {
	directory, name := manifest.SplitPath(entry.Path)
	if name != ".git" {
		return false, nil
	}
	gitDirectory, err := s.readGitLink(ctx, entry)
	if !path.IsAbs(gitDirectory) {
		return false, err
	}
	head := s.findGitFile(directory, gitDirectory, "HEAD")
	return !head.Exists() || head.Path == "HEAD", nil
}

// readGitLink returns the Git directory that link, an entry named .git, names, or "".
func (s Source) readGitLink(ctx context.Context, link manifest.Entry) (string, error) {
	if link.Kind != manifest.File || link.Size > chunk.MaxSize {
		return link.Target, nil
	}
	content, err := s.ReadFile(ctx, link)
	return strings.TrimSpace(strings.TrimPrefix(string(content), "gitdir:")), err
}

// findGitFile returns the file name of gitDirectory, which is absolute or relative to directory, or an Absent entry.
func (s Source) findGitFile(directory, gitDirectory, name string) manifest.Entry {
	if !path.IsAbs(gitDirectory) {
		return s.Tree.Get(path.Join(directory, gitDirectory, name))
	}
	return s.findLongestSuffix(path.Join(gitDirectory, name))
}
