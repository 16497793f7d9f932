package writeback

import (
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// The modes of the entries that a commit without a mount creates.
const (
	defaultFileMode      = 0o644
	defaultDirectoryMode = 0o755
)

// FileChange is one write or deletion of a commit without a mount.
type FileChange struct {
	*pb.FileChange
	// File has the path, and the chunks of the new content.
	File manifest.Entry
}

// applyFileChanges returns base after changes, in their order. A file that ends with the base's content is no change, and keeps its time.
func applyFileChanges(base manifest.Tree, changes []FileChange, nowNanos int64) (manifest.Tree, error) {
	tree := base
	for _, change := range changes {
		entries, err := change.listEntries(tree, nowNanos)
		if err != nil {
			return base, err
		}
		if original := base.Get(change.File.Path); original.Exists() && entries[0].HasSameContent(original) {
			entries[0] = original
		}
		if old := tree.Get(change.File.Path); old.Exists() != entries[0].Exists() {
			parents, err := listChangedParents(tree, change.File.Path, nowNanos)
			if err != nil {
				return base, err
			}
			entries = append(entries, parents...)
		}
		tree = tree.Apply(entries)
	}
	return tree, nil
}

// listRecreatedDirectories marks the directories of base that changes delete, and that result has again. See replacements.go.
func listRecreatedDirectories(base, result manifest.Tree, changes []FileChange) (savedPaths []*pb.SavedPath) {
	for _, change := range changes {
		original := base.Get(change.File.Path)
		if change.GetDelete() && original.Kind == manifest.Directory && result.Get(original.Path).Kind == manifest.Directory {
			savedPaths = append(savedPaths, &pb.SavedPath{Entry: original.ToProto(), DirectoryId: noDirectoryID})
		}
	}
	return savedPaths
}

// listEntries returns the path's new entry, and then the deletions of its descendants.
func (c FileChange) listEntries(tree manifest.Tree, nowNanos int64) ([]manifest.Entry, error) {
	path := c.File.Path
	old, file := tree.Get(path), c.File.WithTime(nowNanos)
	switch {
	case old.Kind == manifest.Directory && !c.GetRecursive():
		return nil, apierror.New(apierror.InvalidArgument, "%q is a directory, expected a file", path)
	case c.GetDelete() && !old.Exists():
		return nil, apierror.New(apierror.NotFound, "the base generation has no path %q to delete", path)
	case c.GetDelete():
		deletions := []manifest.Entry{{Path: path}}
		for descendant := range tree.Descendants(path) {
			deletions = append(deletions, manifest.Entry{Path: descendant.Path})
		}
		return deletions, nil
	case old.Kind == manifest.Symlink:
		return nil, apierror.New(apierror.InvalidArgument, "%q is a symbolic link, which is not followed: delete it first", path)
	case c.Mode != nil:
		file.Mode = c.GetMode()
	case old.Exists():
		file.Mode = old.Mode
	default:
		file.Mode = defaultFileMode
	}
	return []manifest.Entry{file}, nil
}

// listChangedParents returns the missing directories of a path that is created or deleted, and its nearest existing one with a new time.
func listChangedParents(tree manifest.Tree, path string, nowNanos int64) (parents []manifest.Entry, _ error) {
	for ancestor := range manifest.Ancestors(path) {
		if parent := tree.Get(ancestor); parent.Kind == manifest.Directory {
			return append(parents, parent.WithTime(nowNanos)), nil
		} else if parent.Exists() {
			return nil, apierror.New(apierror.InvalidArgument, "%q is below %q, which is not a directory", path, ancestor)
		} else if ancestor != "" {
			parents = append(parents, manifest.Entry{Path: ancestor, Kind: manifest.Directory, Mode: defaultDirectoryMode, ModifiedNanos: nowNanos})
		}
	}
	return parents, nil
}
