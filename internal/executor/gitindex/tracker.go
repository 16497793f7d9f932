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
	link := s.Tree.Get(manifest.JoinPath(directory, ".git"))
	gitDirectory := link.Target
	if link.Kind == manifest.File && link.Size <= chunk.MaxSize {
		content, err := s.ReadFile(ctx, link)
		if err != nil {
			return manifest.Entry{}, err
		}
		gitDirectory = strings.TrimSpace(strings.TrimPrefix(string(content), "gitdir:"))
	}
	if !path.IsAbs(gitDirectory) {
		return s.Tree.Get(path.Join(directory, cmp.Or(gitDirectory, ".git"), "index")), nil
	}
	return s.findLongestSuffix(path.Join(gitDirectory, "index")), nil
}
