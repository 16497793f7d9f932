package changeset

import (
	"context"
	"slices"
	"sync"

	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/renames"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A missing rename proves nothing: mv copies across file systems, and a run can copy or link a file before it deletes it.
// So each new or replaced file with the content of a deleted source is a target too, and so is each such archive (archives.go).

// A contentID stands for the content of a non-empty file. Files that share one are compared before they count as equal.
type contentID struct {
	size        int64
	first, last chunk.Hash
}

// deletedSources holds the non-empty source files that a capture deletes.
type deletedSources map[contentID][]manifest.Entry

func getContentID(file manifest.Entry) contentID {
	if len(file.Chunks) == 0 {
		return contentID{}
	}
	return contentID{file.Size, file.Chunks[0], file.Chunks[len(file.Chunks)-1]}
}

// removeSources removes the sources that have the content of file.
func (d deletedSources) removeSources(file manifest.Entry) {
	if id := getContentID(file); d[id] != nil {
		if d[id] = slices.DeleteFunc(d[id], func(source manifest.Entry) bool { return slices.Equal(source.Chunks, file.Chunks) }); len(d[id]) == 0 {
			delete(d, id)
		}
	}
}

// findCopies returns a move to each copy of a deleted source, unless hasTarget has that source or the commit saves one copy as a source.
// An installed package has no copy.
func (b Baseline) findCopies(ctx context.Context, capture *snapshot.Capture, hasTarget map[string]bool) (moves Moves, _ error) {
	sources := deletedSources{}
	for before, after := range manifest.Diff(b.Tree, capture.Tree) {
		if id := getContentID(before); before.Size > 0 && after.Kind != manifest.File && !hasTarget[before.Path] && b.Outputs.IsSource(before) {
			sources[id] = append(sources[id], before)
		}
	}
	if len(sources) == 0 {
		return nil, nil
	}
	var candidates, archives []manifest.Entry
	for before, after := range manifest.Diff(b.Tree, capture.Tree) {
		isCopy, isArchive := sources[getContentID(after)] != nil, after.Kind == manifest.File && hasArchiveExtension(after.Path)
		switch {
		case !isCopy && !isArchive:
		case b.isSavedSource(capture, Change{Before: before, After: after}):
			sources.removeSources(after)
		case isCopy:
			candidates = append(candidates, after)
		case !before.HasSameContent(after):
			archives = append(archives, after)
		}
	}
	if len(sources) == 0 {
		return nil, nil
	}
	isSourceSize := map[int64]bool{}
	for id := range sources {
		isSourceSize[id.size] = true
	}
	hasSourceSize := func(size int64) bool { return isSourceSize[size] }
	for _, path := range capture.ListScannedFiles(hasSourceSize) {
		if file := capture.Tree.Get(path); b.isEqualReplacement(capture, file, sources[getContentID(file)]) {
			candidates = append(candidates, file)
		}
	}
	isCandidate := func(path string, size int64) bool { return isSourceSize[size] || hasArchiveExtension(path) }
	excluded, err := capture.ListExcludedFiles(ctx, isCandidate, pathrules.IsInPackageDirectory)
	if err != nil {
		return nil, err
	}
	for _, file := range excluded {
		if hasArchiveExtension(file.Path) {
			archives = append(archives, file)
		}
		if isSourceSize[file.Size] && ctx.Err() == nil {
			file.Chunks = capture.HashExcludedFile(file)
			candidates = append(candidates, file)
		}
	}
	hasNoCopy := func(file manifest.Entry) bool {
		return pathrules.IsInPackageDirectory(file.Path) || b.Outputs.IsInRepository(file.Path)
	}
	for _, file := range slices.DeleteFunc(candidates, hasNoCopy) {
		for _, source := range sources.listOriginals(file) {
			moves = append(moves, renames.Move{Source: source.Path, Target: file.Path})
		}
	}
	return append(moves, sources.findArchivedCopies(ctx, capture, slices.DeleteFunc(archives, hasNoCopy))...), ctx.Err()
}

// isEqualReplacement reports whether one of sources may have replaced file, although its entry is unchanged. Another inode alone is no evidence,
// because a rebase, a resume and a copy-up give one too. The file must also have the time or the inode of a source.
func (b Baseline) isEqualReplacement(capture *snapshot.Capture, file manifest.Entry, sources []manifest.Entry) bool {
	if len(sources) == 0 || !file.Equal(b.Tree.Get(file.Path)) || capture.GetFileID(file.Path) == b.GetID(file.Path) {
		return false
	}
	getOrigin := sync.OnceValue(func() snapshot.FileOrigin { return capture.FindFileOrigin(file.Path) })
	return slices.ContainsFunc(sources, func(source manifest.Entry) bool {
		return source.ModifiedNanos == file.ModifiedNanos || getOrigin().ID == b.GetID(source.Path) || getOrigin().BaseID == b.GetID(source.Path)
	})
}

// listOriginals returns the sources of which file may be a copy. Without chunks, its content is unknown, and its size and time decide.
func (d deletedSources) listOriginals(file manifest.Entry) (originals []manifest.Entry) {
	if file.Chunks != nil {
		return slices.DeleteFunc(slices.Clone(d[getContentID(file)]), func(source manifest.Entry) bool { return !slices.Equal(source.Chunks, file.Chunks) })
	}
	for _, entries := range d {
		for _, source := range entries {
			if source.Size == file.Size && source.ModifiedNanos == file.ModifiedNanos {
				originals = append(originals, source)
			}
		}
	}
	return originals
}

// isSavedSource reports whether c writes a source file that no rule and no selection leaves out.
func (b Baseline) isSavedSource(capture *snapshot.Capture, c Change) bool {
	path := c.After.Path
	return !c.Before.HasSameContent(c.After) && IsSelected(capture, path) && b.Outputs.IsSource(c.After) &&
		(c.Before.Exists() || !b.Outputs.rules.IsExcluded(path, false))
}
