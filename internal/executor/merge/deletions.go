package merge

import (
	"fmt"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// ResolveDeletions follows a rebase with choices and without conflicts. Content that a choice dropped may be the only copy
// of a file that its side deleted, so decision keeps or restores those files. Without one they conflict.
func (m *Merger) ResolveDeletions(decision pb.Deletions) {
	if decision == pb.Deletions_DELETIONS_KEEP {
		return
	}
	result, isInResult := m.Head.Apply(m.ListEntries()), map[contentKey]bool{}
	for before, after := range manifest.Diff(m.Saved, result) {
		if key := getContentKey(after); key != getContentKey(before) {
			isInResult[key] = true
		}
	}
	// isLost reports whether entry has content that no tool regenerates, and that the result has at no changed path.
	isLost := func(entry manifest.Entry) bool {
		return (entry.Size > 0 || entry.Kind == manifest.Symlink) && !isInResult[getContentKey(entry)] &&
			(m.Optional.IsSource(entry) || m.Optional.IsRequired(entry.Path) && !changeset.IsInGitDirectory(entry.Path))
	}
	for _, sides := range [][2]manifest.Tree{{m.Own, m.Head}, {m.Head, m.Own}} {
		tree, other := sides[0], sides[1]
		var droppedPath string
		var deletedPaths []string
		for before, after := range manifest.Diff(m.Saved, tree) {
			path := after.Path
			_, isMerged := m.Merged[path]
			if !isMerged && getContentKey(after) != getContentKey(before) && !result.Get(path).HasSameContent(after) && isLost(after) {
				droppedPath = path
			}
			if after.Kind != before.Kind && result.Get(path).Kind != before.Kind && before.HasSameContent(other.Get(path)) && isLost(before) {
				deletedPaths = append(deletedPaths, path)
			}
		}
		for _, path := range deletedPaths {
			switch {
			case droppedPath == "":
			case decision != pb.Deletions_DELETIONS_RESTORE:
				m.Unresolved[path] = fmt.Sprintf("deleted by the side whose %q is dropped, to which it may have moved", droppedPath)
			case !m.restoreFile(path, other):
				m.Unresolved[path] = "it cannot be restored, because its path or one of its directories is now of another type"
			}
		}
	}
}

// restoreFile gives the result the entry of tree at path with its directories, and reports whether no other entry is in the way.
func (m *Merger) restoreFile(path string, tree manifest.Tree) bool {
	if m.GetResult(path).Exists() {
		return false
	}
	for ancestor := range manifest.Ancestors(path + "/") {
		if kind := m.GetResult(ancestor).Kind; ancestor != "" && kind == manifest.Absent {
			m.Entries[ancestor] = tree.Get(ancestor)
		} else if ancestor != "" && kind != manifest.Directory {
			return false
		}
	}
	return true
}
