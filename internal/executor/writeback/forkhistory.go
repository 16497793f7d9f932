package writeback

import (
	"slices"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A forkHistory gives the saved paths of a mount that has made all merges of a fork.
//
// A merge saves every change of the fork or is rejected, except that it can omit outputs. So merged is the common ancestor of each other path
// that a commit has changed since base. A path that none has changed has not been saved, whatever merged has.
type forkHistory struct {
	// base is the source generation, merged the fork at its mark, own the fork's head, and head that of the source.
	base, merged, own, head        manifest.Tree
	baseGeneration, headGeneration uint64
	// isOwnMerge may be nil. No commit then counts as another's.
	isOwnMerge func(generation uint64) bool
	// entries has the history of the paths of listAmbiguousPaths.
	entries map[string]headEntry
}

// getChangedGeneration returns the last generation of the source that changed the content of path.
func (h *forkHistory) getChangedGeneration(path string) uint64 {
	return uint64(h.entries[path].changedGeneration)
}

func (h *forkHistory) isOtherCommit(generation uint64) bool {
	return generation > h.baseGeneration && h.isOwnMerge != nil && !h.isOwnMerge(generation)
}

// findBaseGeneration returns the base of entry, one of merged whose content the head has. That is the head, unless another commit has restored that content.
func (h *forkHistory) findBaseGeneration(entry manifest.Entry) uint64 {
	switch changed := h.getChangedGeneration(entry.Path); {
	case !h.isOtherCommit(changed):
		return h.headGeneration
	case entry.Kind == manifest.Directory:
		return changed - 1 // New entries then conflict only if that commit has created the directory again.
	}
	return 0 // A later base would count as a source of the chunks.
}

// mayBeUnsaved reports whether the head has the base's content in place of entry, which is one of merged.
func (h *forkHistory) mayBeUnsaved(entry manifest.Entry) bool {
	upstream := h.head.Get(entry.Path)
	return !upstream.HasSameContent(entry) && upstream.HasSameContent(h.base.Get(entry.Path))
}

// hasHistory reports whether storage has the history of path. It has none below a path that is no directory.
func (h *forkHistory) hasHistory(path string) bool {
	parent, _ := manifest.SplitPath(path)
	return parent == "" || h.head.Get(parent).Kind == manifest.Directory
}

// hasContendedTime reports whether the fork has changed only the time of entry, which is one of merged, and the head has another time too.
func (h *forkHistory) hasContendedTime(entry manifest.Entry) bool {
	own, upstream := h.own.Get(entry.Path), h.head.Get(entry.Path)
	return entry.Kind != manifest.Directory && own.HasSameContent(entry) && upstream.HasSameContent(entry) && !own.Equal(entry) && !upstream.Equal(entry)
}

// listAmbiguousPaths returns the paths that the trees alone do not decide.
func (h *forkHistory) listAmbiguousPaths() (paths []string) {
	for _, entry := range manifest.Diff(h.base, h.merged) {
		if h.mayBeUnsaved(entry) && h.hasHistory(entry.Path) {
			paths = append(paths, entry.Path)
		}
	}
	for own, entry := range manifest.Diff(h.own, h.merged) {
		if h.hasContendedTime(entry) {
			paths = append(paths, entry.Path)
		} else if h.isOwnMerge != nil && !own.HasSameContent(entry) && h.hasHistory(entry.Path) {
			paths = append(paths, entry.Path)
			if parent, _ := manifest.SplitPath(entry.Path); parent != "" && !entry.Exists() {
				paths = append(paths, parent)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(paths)))
}

// removeUnsavedChanges gives merged the base's entry at each path that no commit has changed since baseGeneration. It reports whether there was one.
func (h *forkHistory) removeUnsavedChanges() bool {
	var originals []manifest.Entry
	isUnsaved := map[string]bool{}
	for original, entry := range manifest.Diff(h.base, h.merged) {
		if !h.mayBeUnsaved(entry) {
			continue
		}
		parent, _ := manifest.SplitPath(entry.Path)
		hasParent := parent == "" || isUnsaved[parent] || h.merged.Get(parent).Kind == manifest.Directory
		isUnchanged := isUnsaved[parent]
		if h.hasHistory(entry.Path) {
			isUnchanged = h.getChangedGeneration(entry.Path) <= h.baseGeneration
		}
		if isUnchanged && hasParent {
			isUnsaved[entry.Path], originals = true, append(originals, original)
		}
	}
	h.merged = h.merged.Apply(originals)
	return len(originals) > 0
}

// removeContendedOutputs gives merged the base's entry at each file that mayBeOmitted accepts, and that differs from the head's. It returns their paths.
// Another commit has changed those, so nothing shows whether a merge had saved them before.
func (h *forkHistory) removeContendedOutputs(mayBeOmitted func(path string) bool) map[string]bool {
	var originals []manifest.Entry
	isRemoved := map[string]bool{}
	for original, entry := range manifest.Diff(h.base, h.merged) {
		if entry.Exists() && entry.Kind != manifest.Directory && mayBeOmitted(entry.Path) && !entry.HasSameContent(h.head.Get(entry.Path)) {
			isRemoved[entry.Path], originals = true, append(originals, original)
		}
	}
	h.merged = h.merged.Apply(originals)
	return isRemoved
}

// hasOtherCommit reports whether the head has content that is neither the base's nor the fork's.
func (h *forkHistory) hasOtherCommit() bool {
	for original, upstream := range manifest.Diff(h.base, h.head) {
		if !upstream.HasSameContent(original) && !upstream.HasSameContent(h.merged.Get(upstream.Path)) {
			return true
		}
	}
	return false
}

// listSavedPaths bases a path whose merged content the head has on findBaseGeneration. Any other one that differs from base has diverged.
func (h *forkHistory) listSavedPaths() (savedPaths []*pb.SavedPath) {
	isListed := map[string]bool{}
	// The second difference has the paths that the merges changed and changed back.
	for _, other := range []manifest.Tree{h.base, h.own} {
		for _, entry := range manifest.Diff(other, h.merged) {
			if isListed[entry.Path] {
				continue
			}
			saved := &pb.SavedPath{Entry: entry.ToProto()}
			switch {
			case h.hasContendedTime(entry): // With this base, the time yields to that of another commit, and not to one of the merges.
				saved.BaseGeneration = min(h.getChangedGeneration(entry.Path), h.headGeneration)
			case entry.HasSameContent(h.head.Get(entry.Path)):
				saved.BaseGeneration = h.findBaseGeneration(entry)
			default:
				saved.Diverged = !entry.HasSameContent(h.base.Get(entry.Path))
			}
			isListed[entry.Path], savedPaths = true, append(savedPaths, saved)
		}
	}
	slices.SortFunc(savedPaths, func(a, b *pb.SavedPath) int { return slices.Compare(a.GetEntry().GetPath(), b.GetEntry().GetPath()) })
	return savedPaths
}
