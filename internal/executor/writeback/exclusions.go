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
	if !l.rules.HasExcludeRules() || !slices.ContainsFunc(changes, func(listed listedChange) bool { return l.isCoveredByExclude(listed.expand()) }) {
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

// findMovedPaths returns the paths of capture to which the run moved saved ones, and the directories above them.
// Without hashes, it returns at least those.
func (l *CommitState) findMovedPaths(ctx context.Context, capture *snapshot.Capture, changes changeList, hasHashes bool) (map[string]bool, error) {
	moves, err := l.findMoves(ctx, capture, changes, hasHashes)
	return l.listMovedPaths(capture, changes, moves), err
}

// listMovedPaths is findMovedPaths for the result of findMoves. It omits the backup that an editor makes of a file that stays.
func (l *CommitState) listMovedPaths(capture *snapshot.Capture, changes changeList, moves map[string]string) map[string]bool {
	isMoved, origins := map[string]bool{}, l.findDirectoryOrigins(capture, changes)
	for c := range changes.all() {
		path := c.after.Path
		parent, name := manifest.SplitPath(path)
		// A file of a renamed directory may have been replaced too.
		isInRenamed := origins[parent] != "" && c.after.Exists() && l.savedTree.Get(manifest.JoinPath(origins[parent], name)).Exists()
		source, isTarget := moves[path]
		isBackup := isTarget && isBackupName(path, source) && capture.Tree.Get(source).Kind == manifest.File
		if isBackup && (l.isCoveredByExclude(c) || !l.isRegenerableIn(path, capture.Tree)) {
			continue
		}
		if isTarget || isInRenamed || origins[path] != "" {
			isMoved[path] = true
			for ancestor := range manifest.Ancestors(path) {
				isMoved[ancestor] = true
			}
		}
	}
	return isMoved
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
	search := l.newMoveSearch(capture, listContentChanges(l.savedTree, capture.Tree), true)
	if err := search.matchAll(ctx); err != nil {
		return nil, err
	}
	isMoved := l.listMovedPaths(capture, search.changes, search.moves)
	hasDeletedDirectory := slices.ContainsFunc(changes, func(c listedChange) bool { return c.expand().before.Kind == manifest.Directory })
	if hasDeletedDirectory || len(search.unmatchedByInode) > 0 {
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
