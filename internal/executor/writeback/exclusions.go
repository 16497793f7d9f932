package writeback

import (
	"context"
	"slices"
	"sync"

	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// Exclude rules leave out only new paths. A path that a rule covers is saved all the same if the run moved it there from
// a saved path, or if it is in an atomic group that is partly saved or that the rules cover only in part.
//
// findExcludedPaths makes that decision for any capture. Capture only spares the reading of what it would leave out.

const reasonExcluded = "excluded by the workspace's path rules"

// removeExcluded removes and lists the changes that the exclude rules leave out.
func (l *CommitState) removeExcluded(ctx context.Context, capture *snapshot.Capture, changes changeList) (_ changeList, skipped []*pb.SkippedPath, _ error) {
	if !l.rules.HasExcludeRules() {
		return changes, nil, nil
	}
	isMoved, err := l.findMovedPaths(ctx, capture, changes, true)
	if err != nil {
		return nil, nil, err
	}
	isExcluded := l.findExcludedPaths(capture.Tree, changes, isMoved)
	changes = slices.DeleteFunc(changes, func(listed listedChange) bool {
		if isExcluded[listed.GetPath()] {
			skipped = append(skipped, &pb.SkippedPath{Path: []byte(listed.GetPath()), Reason: reasonExcluded})
		}
		return isExcluded[listed.GetPath()]
	})
	return changes, skipped, nil
}

func (l *CommitState) isCoveredByExclude(c change) bool {
	return !c.before.Exists() && !l.isRetained(c.after.Path) && l.rules.IsExcluded(c.after.Path, c.after.Kind == manifest.Directory)
}

// findExcludedPaths returns the paths of tree, among changes, that are not saved.
func (l *CommitState) findExcludedPaths(tree manifest.Tree, changes changeList, isMoved map[string]bool) map[string]bool {
	isLeftOut := func(c change) bool { return l.isCoveredByExclude(c) && !isMoved[c.after.Path] }
	isGroupLeftOut := func(group *pathrules.Group) bool {
		for range group.AllRoots(l.savedTree) {
			return false
		}
		for root := range group.AllRoots(tree) {
			// A root that is no change is a lock file.
			if c, isChanged := changes.find(root.Path); isChanged && !isLeftOut(c) {
				return false
			}
		}
		return true
	}
	isExcluded, isGroupExcluded := map[string]bool{}, map[*pathrules.Group]bool{}
	for c := range changes.all() {
		if _, isKnown := isGroupExcluded[c.group]; c.group != nil && !isKnown {
			isGroupExcluded[c.group] = isGroupLeftOut(c.group)
		}
		if isGroupExcluded[c.group] || c.group == nil && isLeftOut(c) {
			isExcluded[c.after.Path] = true
		}
	}
	return isExcluded
}

// moveKey holds the metadata that a rename keeps.
type moveKey struct {
	kind                manifest.Kind
	size, modifiedNanos int64
}

func newMoveKey(entry manifest.Entry) moveKey {
	return moveKey{entry.Kind, entry.Size, entry.ModifiedNanos}
}

// countMissingFiles counts the saved files and links that changes delete, without those that were renamed to a path that isTarget accepts.
func countMissingFiles(changes changeList, isTarget func(change) bool) map[moveKey]int {
	missingCounts := map[moveKey]int{}
	for c := range changes.all() {
		if c.before.Exists() && c.before.Kind != manifest.Directory && c.after.Kind != c.before.Kind {
			missingCounts[newMoveKey(c.before)]++
		}
	}
	for c := range changes.all() {
		if key := newMoveKey(c.after); missingCounts[key] > 0 && isTarget(c) {
			if missingCounts[key]--; missingCounts[key] == 0 {
				delete(missingCounts, key)
			}
		}
	}
	return missingCounts
}

// findMovedPaths returns the new paths of capture to which the run moved saved ones, and the directories above them.
// Without hashes, it returns at least those.
func (l *CommitState) findMovedPaths(ctx context.Context, capture *snapshot.Capture, changes changeList, hasHashes bool) (map[string]bool, error) {
	missingCounts := countMissingFiles(changes, func(c change) bool { return !l.isCoveredByExclude(c) })
	isDeleted := map[manifest.Digest]bool{}
	for c := range changes.all() {
		if hasHashes && missingCounts[newMoveKey(c.before)] > 0 {
			isDeleted[digestData(c.before)] = true
		}
	}
	isMoved, origins := map[string]bool{}, l.findDirectoryOrigins(capture, changes)
	addMoved := func(path string) {
		isMoved[path] = true
		for ancestor := range manifest.Ancestors(path) {
			isMoved[ancestor] = true
		}
	}
	for c := range changes.all() {
		path := c.after.Path
		parent, name := manifest.SplitPath(path)
		// A file of a renamed directory may have been edited too.
		isInRenamed := origins[parent] != "" && c.after.Exists() && l.savedTree.Get(manifest.JoinPath(origins[parent], name)).Exists()
		if isInRenamed || origins[path] != "" || missingCounts[newMoveKey(c.after)] > 0 && (!hasHashes || isDeleted[digestData(c.after)]) {
			addMoved(path)
		}
	}
	sources, targets := l.listEditedMoveCandidates(changes, isMoved)
	if len(sources) == 0 {
		return isMoved, nil
	}
	edited, err := l.findEditedMoves(ctx, capture, sources, targets)
	for _, path := range edited {
		addMoved(path)
	}
	return isMoved, err
}

// listEditedMoveCandidates returns the deleted files that were not renamed unchanged, and the new files that they may have become,
// with those that no rule excludes first. It returns nothing if no rule excludes any of the latter.
func (l *CommitState) listEditedMoveCandidates(changes changeList, isMoved map[string]bool) (sources, targets []manifest.Entry) {
	missingCounts := countMissingFiles(changes, func(c change) bool { return !l.isCoveredByExclude(c) || isMoved[c.after.Path] })
	if len(missingCounts) == 0 {
		return nil, nil
	}
	isDeleted := map[moveKey]bool{}
	for c := range changes.all() {
		if c.before.Kind == manifest.File && c.after.Kind != manifest.File {
			if isDeleted[newMoveKey(c.before)] = true; missingCounts[newMoveKey(c.before)] > 0 {
				sources = append(sources, c.before)
			}
		}
	}
	var excluded []manifest.Entry
	for c := range changes.all() {
		switch {
		case c.after.Kind != manifest.File || c.before.Kind == manifest.File || isMoved[c.after.Path]:
		case l.isCoveredByExclude(c):
			excluded = append(excluded, c.after)
		case !isDeleted[newMoveKey(c.after)]:
			targets = append(targets, c.after)
		}
	}
	if len(excluded) == 0 {
		return nil, nil
	}
	return sources, append(targets, excluded...)
}

// findDirectoryOrigins maps each new directory that is a renamed saved one to its saved path.
func (l *CommitState) findDirectoryOrigins(capture *snapshot.Capture, changes changeList) map[string]string {
	deleted, origins := map[snapshot.DirectoryID]string{}, map[string]string{}
	for c := range changes.all() {
		if c.before.Kind == manifest.Directory && c.after.Kind != manifest.Directory {
			deleted[l.getSavedDirectoryID(c.before.Path)] = c.before.Path
		}
	}
	for c := range changes.all() {
		if len(deleted) > 0 && c.after.Kind == manifest.Directory && c.before.Kind != manifest.Directory {
			origins[c.after.Path] = deleted[capture.GetDirectoryID(c.after.Path)]
		}
	}
	return origins
}

// digestData identifies the bytes of a file or the target of a link.
func digestData(entry manifest.Entry) manifest.Digest {
	entry.Path, entry.Mode = "", 0
	return entry.ComputeDigest()
}

// Capture captures mount without reading the paths that a commit would exclude.
func (l *CommitState) Capture(ctx context.Context, mount snapshot.Capturer, options snapshot.CaptureOptions) (*snapshot.Capture, error) {
	progress.From(ctx).Enter(progress.PhaseScan)
	options = l.AddCaptureOptions(options)
	if !l.rules.HasExcludeRules() {
		return mount.Capture(ctx, options)
	}
	var prunedKinds sync.Map
	var isRequired func(path string) bool
	options.Exclude = func(path string, isDirectory bool) bool {
		if !l.rules.IsExcluded(path, isDirectory) || options.Saved.Get(path).Exists() || l.isRetained(path) || isRequired != nil && isRequired(path) {
			return false
		}
		prunedKinds.Store(path, isDirectory)
		return true
	}
	capture, err := mount.Capture(ctx, options)
	if err != nil {
		return nil, err
	}
	var pruned []manifest.Entry
	for _, skipped := range capture.Skipped {
		if isDirectory, ok := prunedKinds.Load(skipped.Path); ok && isDirectory.(bool) {
			pruned = append(pruned, manifest.Entry{Path: skipped.Path, Kind: manifest.Directory})
		} else if ok {
			// With this size, the file may be a database.
			pruned = append(pruned, manifest.Entry{Path: skipped.Path, Kind: manifest.File, Size: chunk.MaxSize, Chunks: make([]chunk.Hash, 1)})
		}
	}
	if isRequired, err = l.findRequiredPaths(ctx, capture, pruned); isRequired == nil && err == nil {
		return capture, nil
	}
	capture.Close()
	if err != nil {
		return nil, err
	}
	return mount.Capture(ctx, options)
}

// findRequiredPaths returns nil if a commit needs nothing at or below the pruned paths of capture.
// Otherwise it returns a predicate that holds for at least the paths that it needs.
func (l *CommitState) findRequiredPaths(ctx context.Context, capture *snapshot.Capture, pruned []manifest.Entry) (func(path string) bool, error) {
	if len(pruned) == 0 {
		return nil, nil
	}
	tree := capture.Tree.Apply(pruned)
	changes := listContentChanges(l.savedTree, tree)
	isMoved, err := l.findMovedPaths(ctx, capture, listContentChanges(l.savedTree, capture.Tree), true)
	if err != nil {
		return nil, err
	}
	hasDeletedDirectory := slices.ContainsFunc(changes, func(c listedChange) bool { return c.expand().before.Kind == manifest.Directory })
	if hasDeletedDirectory || len(countMissingFiles(changes, func(change) bool { return true })) > 0 {
		scan, err := capture.ScanMetadata(ctx)
		if err != nil {
			return nil, err
		}
		tree = scan.Tree
		changes = listContentChanges(l.savedTree, tree)
		if isMoved, err = l.findMovedPaths(ctx, scan, changes, false); err != nil {
			return nil, err
		}
	}
	classifier := newClassifier(ctx, l.rules, capture, tree, l.savedTree)
	for index := range changes {
		changes[index].group = classifier.Classify(changes[index].GetPath()).Group
	}
	isExcluded := l.findExcludedPaths(tree, changes, isMoved)
	if classifier.readErr != nil || !slices.ContainsFunc(pruned, func(entry manifest.Entry) bool { return !isExcluded[entry.Path] }) {
		return nil, classifier.readErr
	}
	return func(path string) bool {
		for ancestor := range manifest.Ancestors(path) {
			if c, ok := changes.find(ancestor); ok && c.group != nil {
				return !isExcluded[ancestor]
			}
		}
		return !isExcluded[path] && tree.Get(path).Exists()
	}, nil
}
