package writeback

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A commit leaves out excluded and regenerable paths, but not one to which the run moved a saved file: only its deletion would be saved.
//
// The inode decides. The mount knows that of each saved file, also after a rebase and a resume (retainedpaths.go), and a rename keeps it
// whatever the run writes to the file or creates at its old path. Content is evidence only for a deleted file whose inode is gone.

// A moveSearch matches the saved files that have left their paths with the changed files of one capture.
type moveSearch struct {
	*CommitState
	capture   *snapshot.Capture
	changes   changeList
	hasHashes bool
	// displaced has the saved entries of the files and links that are no longer at their paths. That of a retained path may be absent.
	displaced []manifest.Entry
	// unmatchedByInode has the displaced entries that matchInodes did not find. An equal file may be a copy, so the inode may still be elsewhere.
	unmatchedByInode []manifest.Entry
	// moves maps each target to the path of its source.
	moves map[string]string
	// isFound has the sources that need no further search. isGuessed has the targets that are one of several possible sources.
	isFound, isGuessed map[string]bool
}

// findMoves maps the paths among changes to which the run moved saved files or links to their saved paths.
// Without hashes, it returns at least those.
func (l *CommitState) findMoves(ctx context.Context, capture *snapshot.Capture, changes changeList, hasHashes bool) (map[string]string, error) {
	s := l.newMoveSearch(capture, changes, hasHashes)
	return s.moves, s.matchAll(ctx)
}

func (l *CommitState) newMoveSearch(capture *snapshot.Capture, changes changeList, hasHashes bool) *moveSearch {
	return &moveSearch{
		CommitState: l, capture: capture, changes: changes, hasHashes: hasHashes,
		moves: map[string]string{}, isFound: map[string]bool{}, isGuessed: map[string]bool{},
	}
}

func (s *moveSearch) matchAll(ctx context.Context) error {
	sources, sourcesByID := s.listSources(), map[snapshot.DirectoryID]manifest.Entry{}
	for _, source := range sources {
		sourcesByID[s.getSavedDirectoryID(source.Path)] = source
	}
	for _, source := range sources {
		if !s.isInPlace(s.capture, source, sourcesByID, true) {
			s.displaced = append(s.displaced, source)
		}
	}
	if len(s.displaced) == 0 {
		return nil
	}
	copiedUp := s.matchInodes(sourcesByID)
	s.unmatchedByInode = s.listUnfound()
	s.matchEqualContent()
	s.matchCopiedUp(copiedUp)
	// The unchanged inode of a restored file is more likely a hard link from before the rewrite, and its bytes stay saved.
	maps.DeleteFunc(s.moves, func(target, source string) bool {
		saved := s.savedTree.Get(source)
		return saved.HasSameContent(s.capture.Tree.Get(source)) && saved.HasSameContent(s.capture.Tree.Get(target))
	})
	return s.matchSimilarFiles(ctx)
}

// listSources returns the saved entries of the retained paths, of the changed files and links, and of the restored files.
func (s *moveSearch) listSources() (sources []manifest.Entry) {
	for path, saved := range s.saved {
		if entry := s.savedTree.Get(path); saved.isRetained && !entry.Exists() && saved.directoryID != 0 {
			sources = append(sources, entry)
		}
	}
	slices.SortFunc(sources, func(a, b manifest.Entry) int { return strings.Compare(a.Path, b.Path) })
	isRemovedContent := map[contentKey]bool{}
	for c := range s.changes.all() {
		if c.before.Exists() && c.before.Kind != manifest.Directory {
			sources = append(sources, c.before)
			if c.after.Kind != c.before.Kind || !s.isOutput(c.before.Path) {
				isRemovedContent[getContentKey(c.before)] = true
			}
		}
	}
	return append(sources, s.listRestoredFiles(s.capture, isRemovedContent)...)
}

// listRestoredFiles returns the saved entries whose paths have the saved content in another inode, as after `mv a b; git checkout a`.
// It omits Git's own files and the outputs, which their tools rewrite with equal content.
// A touched file is in place, unless isRemovedContent says that another saved file with its content may have moved there.
func (l *CommitState) listRestoredFiles(capture *snapshot.Capture, isRemovedContent map[contentKey]bool) (files []manifest.Entry) {
	capture.VisitFileIDs(func(path string, fileID snapshot.DirectoryID) {
		if fileID == l.getSavedDirectoryID(path) {
			return
		}
		saved := l.savedTree.Get(path)
		mayBeRestored := saved.HasSameContent(capture.Tree.Get(path)) && !isInGitDirectory(path) && !l.isOutput(path)
		if mayBeRestored && !l.isInPlace(capture, saved, nil, isRemovedContent[getContentKey(saved)]) {
			files = append(files, saved)
		}
	})
	return files
}

// isInPlace reports whether the path of source still has that file. A copied-up file there must not have the ID of another source.
// With needsOwnTime it must also have the base time of source, because a file whose access time was set may come from any path.
func (l *CommitState) isInPlace(capture *snapshot.Capture, source manifest.Entry, sourcesByID map[snapshot.DirectoryID]manifest.Entry, needsOwnTime bool) bool {
	kind := capture.Tree.Get(source.Path).Kind
	if source.Kind == manifest.Symlink {
		return kind == manifest.Symlink
	}
	if kind != manifest.File {
		return false
	}
	origin := capture.FindFileOrigin(source.Path)
	_, isKnown := sourcesByID[origin.ID]
	hasOtherTime := needsOwnTime && !l.isOwnTime(source.Path, origin.BaseModifiedNanos)
	isOwnCopy := origin.IsCopiedUp && !origin.HasHardLinks && !isKnown && !hasOtherTime
	return isOwnCopy || origin.Matches(l.getSavedDirectoryID(source.Path))
}

// isOwnTime reports whether a copied-up file with baseModifiedNanos can be the one that was saved at path.
func (l *CommitState) isOwnTime(path string, baseModifiedNanos int64) bool {
	return baseModifiedNanos == l.base.Tree().Get(path).ModifiedNanos || baseModifiedNanos == l.savedTree.Get(path).ModifiedNanos
}

// isCovered reports whether a rule could keep c from being saved.
func (s *moveSearch) isCovered(c change) bool {
	return s.isCoveredByExclude(c) || !s.isRetained(c.after.Path) && s.isRegenerableIn(c.after.Path, s.capture.Tree)
}

// isOutput reports whether the file that was saved at path is regenerable.
func (l *CommitState) isOutput(path string) bool {
	return !l.isRetained(path) && l.isRegenerableIn(path, l.savedTree)
}

// isBackupName reports whether target is named as an editor's backup of source would be, such as a.bak or a~.
func isBackupName(target, source string) bool {
	suffix, hasPrefix := strings.CutPrefix(target, source)
	return hasPrefix && strings.IndexAny(suffix, ".~-_") == 0 && !strings.Contains(suffix, "/")
}

// addMove records a target. The edited version of a file may be somewhere else than its backup.
func (s *moveSearch) addMove(source manifest.Entry, target string) {
	s.moves[target] = source.Path
	s.isFound[source.Path] = s.isFound[source.Path] || !isBackupName(target, source.Path)
}

// A candidateMove is a possible target with its source.
type candidateMove struct {
	source manifest.Entry
	target change
}

// addMoves records candidates, except the covered copies and hard links of a file that is saved at an uncovered path.
func (s *moveSearch) addMoves(candidates []candidateMove) {
	var covered []candidateMove
	for _, candidate := range candidates {
		if s.isCovered(candidate.target) {
			covered = append(covered, candidate)
		} else {
			s.addMove(candidate.source, candidate.target.after.Path)
		}
	}
	for _, candidate := range slices.DeleteFunc(covered, func(candidate candidateMove) bool { return s.isFound[candidate.source.Path] }) {
		s.addMove(candidate.source, candidate.target.after.Path)
	}
}

// listUnfound returns the displaced entries that have no target yet.
func (s *moveSearch) listUnfound() []manifest.Entry {
	return slices.DeleteFunc(slices.Clone(s.displaced), func(source manifest.Entry) bool { return s.isFound[source.Path] })
}

// listMissing is unmatchedByInode without the files that the run replaced, which is how most editors write.
func (s *moveSearch) listMissing() []manifest.Entry {
	return slices.DeleteFunc(slices.Clone(s.unmatchedByInode), func(source manifest.Entry) bool {
		return !source.Exists() || s.capture.Tree.Get(source.Path).Kind == source.Kind
	})
}

// matchInodes finds the renamed files. It returns the other changes that are files of an overlay's base.
func (s *moveSearch) matchInodes(sourcesByID map[snapshot.DirectoryID]manifest.Entry) (copiedUp []copiedUpFile) {
	var candidates []candidateMove
	for c := range s.changes.all() {
		if c.after.Kind != manifest.File {
			continue
		}
		origin := s.capture.FindFileOrigin(c.after.Path)
		source, isKnown := sourcesByID[origin.ID]
		if !isKnown {
			source, isKnown = sourcesByID[origin.BaseID]
		}
		switch {
		case !isKnown && origin.IsCopiedUp:
			copiedUp = append(copiedUp, copiedUpFile{c, origin.BaseModifiedNanos, origin.HasHardLinks})
		case !isKnown || source.Path == c.after.Path:
		case s.capture.Tree.Get(source.Path).Kind != manifest.File || s.capture.FindFileOrigin(source.Path).ID != origin.ID: // Otherwise it is a hard link.
			candidates = append(candidates, candidateMove{source, c})
		}
	}
	s.addMoves(candidates)
	return copiedUp
}

// A copiedUpFile is a changed file of an overlay's base that was written before any rename, so that only its time there tells its source.
type copiedUpFile struct {
	change
	baseModifiedNanos int64
	hasHardLinks      bool
}

// matchCopiedUp gives each such file at a new path a source, because it was moved for certain. Of those that its time allows, it takes one that keeps it saved.
// A file in place of a saved one needs the time of a source and not its own. If its time decides nothing,
// it needs the name of a deleted file that the time allows.
func (s *moveSearch) matchCopiedUp(files []copiedUpFile) {
	var deleted, replaced, outputs []string
	for _, source := range s.unmatchedByInode {
		switch {
		case source.Kind != manifest.File:
		case s.isOutput(source.Path):
			outputs = append(outputs, source.Path)
		case s.capture.Tree.Get(source.Path).Kind == manifest.File:
			replaced = append(replaced, source.Path)
		default:
			deleted = append(deleted, source.Path)
		}
	}
	getBaseTime := func(path string) int64 { return s.base.Tree().Get(path).ModifiedNanos }
	sources, sourcesByTime, deletedByName := slices.Concat(deleted, replaced, outputs), map[int64]string{}, map[string]string{}
	for _, source := range slices.Backward(sources) {
		sourcesByTime[getBaseTime(source)] = source
	}
	for _, source := range deleted {
		deletedByName[path.Base(source)] = source
	}
	for _, file := range files {
		target, source := file.after.Path, sourcesByTime[file.baseModifiedNanos]
		namesake := deletedByName[path.Base(target)]
		switch _, isMoved := s.moves[target]; {
		case isMoved || len(sources) == 0:
			continue
		case file.before.Kind != manifest.File:
			source = cmp.Or(source, sources[0])
		case s.isOwnTime(target, file.baseModifiedNanos):
			if source = ""; s.isOwnTime(namesake, file.baseModifiedNanos) {
				source = namesake
			}
		case source == "":
			source = namesake
		}
		if source != "" {
			s.moves[target], s.isGuessed[target] = source, true
		}
	}
	if slices.ContainsFunc(files, func(file copiedUpFile) bool { return file.hasHardLinks && s.isGuessed[file.after.Path] }) {
		s.removeHardLinks()
	}
}

// removeHardLinks removes the targets of matchCopiedUp that are only links: all of an inode that is still at its saved path,
// and the covered ones of an inode that is saved at an uncovered path.
func (s *moveSearch) removeHardLinks() {
	isCovered := func(path string) bool {
		c, _ := s.changes.find(path)
		return s.isCovered(c)
	}
	for _, paths := range s.capture.GroupPathsByInode() {
		isAtSavedPath := slices.ContainsFunc(paths, func(path string) bool { return !s.isGuessed[path] && s.savedTree.Get(path).Kind == manifest.File })
		hasUncoveredTarget := slices.ContainsFunc(paths, func(path string) bool { return s.isGuessed[path] && !isCovered(path) })
		for _, path := range paths {
			if s.isGuessed[path] && (isAtSavedPath || hasUncoveredTarget && isCovered(path)) {
				delete(s.moves, path)
				delete(s.isGuessed, path)
			}
		}
	}
}

// matchEqualContent finds the missing links, and the missing files that were copied.
// A copy must have the time too if its bytes say little: if it is empty or excluded, if its source is an output, or without hashes.
func (s *moveSearch) matchEqualContent() {
	type timedKey struct {
		content             contentKey
		size, modifiedNanos int64
	}
	getKey := func(entry manifest.Entry, modifiedNanos int64) timedKey {
		if !s.hasHashes {
			entry.Chunks, entry.Size = nil, min(entry.Size, snapshot.MaxScannedSize)
		}
		return timedKey{getContentKey(entry), entry.Size, modifiedNanos}
	}
	timed, untimed := map[timedKey][]manifest.Entry{}, map[timedKey][]manifest.Entry{}
	for _, source := range s.listMissing() {
		key := getKey(source, source.ModifiedNanos)
		if timed[key] = append(timed[key], source); source.Kind == manifest.Symlink || s.hasHashes && source.Size > 0 && !s.isOutput(source.Path) {
			untimed[getKey(source, 0)] = append(untimed[getKey(source, 0)], source)
		}
	}
	var candidates []candidateMove
	matchCounts := map[timedKey]int{}
	for _, isCovered := range []bool{false, true} {
		for c := range s.changes.all() {
			if _, isMoved := s.moves[c.after.Path]; len(timed) == 0 || isMoved || !c.after.Exists() || c.after.Kind == manifest.Directory {
				continue
			}
			key := getKey(c.after, c.after.ModifiedNanos)
			sources := timed[key]
			if len(sources) == 0 && (c.after.Kind == manifest.Symlink || !s.isCoveredByExclude(c)) {
				key = getKey(c.after, 0)
				sources = untimed[key]
			}
			if len(sources) > 0 && s.isCovered(c) == isCovered {
				candidates = append(candidates, candidateMove{sources[min(matchCounts[key], len(sources)-1)], c})
				matchCounts[key]++
			}
		}
	}
	s.addMoves(candidates)
}
