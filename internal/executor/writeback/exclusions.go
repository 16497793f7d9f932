package writeback

import (
	"context"
	"slices"
	"sync"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// Exclude rules leave out only new paths. A path that a rule covers is saved all the same if --save names it,
// or if it is in an atomic group that is partly saved or that the rules cover only in part. A rule for a database covers its logs.
//
// findExcludedPaths makes that decision for any capture. Capture only spares the reading of what it would leave out.

const reasonExcluded = "excluded by the workspace's path rules"

// removeExcluded removes and lists the changes that the exclude rules leave out.
func (l *CommitState) removeExcluded(capture *snapshot.Capture, changes changeset.List) (_ changeset.List, skipped []*pb.SkippedPath) {
	if !l.rules.HasExcludeRules() {
		return changes, nil
	}
	isExcluded := l.findExcludedPaths(capture.Tree, changes, capture.Included, pathrules.ListMainPaths)
	changes = slices.DeleteFunc(changes, func(listed changeset.ListedChange) bool {
		if isExcluded[listed.GetPath()] {
			skipped = append(skipped, &pb.SkippedPath{Path: []byte(listed.GetPath()), Reason: reasonExcluded})
		}
		return isExcluded[listed.GetPath()]
	})
	return changes, skipped
}

// findExcludedPaths returns the paths of tree, among changes, that are not saved. listMainPaths returns the members of its group whose rules cover a path too.
func (l *CommitState) findExcludedPaths(
	tree manifest.Tree, changes changeset.List, included snapshot.Selection, listMainPaths func(path string) []string,
) map[string]bool {
	isLeftOut := func(c changeset.Change) bool {
		path := c.After.Path
		isMainExcluded := func(mainPath string) bool {
			return c.Group.Contains(mainPath) && isCoveredByExclude(l.rules, included, mainPath, false) && (included == nil || !included.Contains(path))
		}
		return !c.Before.Exists() && (isCoveredByExclude(l.rules, included, path, c.After.Kind == manifest.Directory) ||
			c.Group != nil && c.After.Kind == manifest.File && slices.ContainsFunc(listMainPaths(path), isMainExcluded))
	}
	isGroupLeftOut := func(group *pathrules.Group) bool {
		for range group.AllRoots(l.savedTree) {
			return false
		}
		for root := range group.AllRoots(tree) {
			// A root that is no change is a lock file.
			if c, isChanged := changes.Find(root.Path); isChanged && !isLeftOut(c) {
				return false
			}
		}
		return true
	}
	isExcluded, isGroupExcluded := map[string]bool{}, map[*pathrules.Group]bool{}
	for c := range changes.All() {
		if _, isKnown := isGroupExcluded[c.Group]; c.Group != nil && !isKnown {
			isGroupExcluded[c.Group] = isGroupLeftOut(c.Group)
		}
		if isGroupExcluded[c.Group] || c.Group == nil && isLeftOut(c) {
			isExcluded[c.After.Path] = true
		}
	}
	return isExcluded
}

// Capture captures mount without reading the paths that a commit would exclude.
func (l *CommitState) Capture(ctx context.Context, mount snapshot.Capturer, options snapshot.CaptureOptions) (*snapshot.Capture, error) {
	progress.From(ctx).Enter(progress.PhaseScan)
	if options = l.AddCaptureOptions(options); options.Included == nil {
		options.Included = l.getUnsavedSelection()
	}
	if !l.rules.HasExcludeRules() {
		return mount.Capture(ctx, options)
	}
	var prunedKinds sync.Map
	var isRequired func(path string) bool
	options.Exclude = func(path string, isDirectory bool) bool {
		isCovered := func(path string) bool { return isCoveredByExclude(l.rules, options.Included, path, isDirectory) }
		mayBeExcluded := isCovered(path) || !isDirectory && slices.ContainsFunc(pathrules.ListNamedMainPaths(path), isCovered)
		if !mayBeExcluded || options.Saved.Get(path).Exists() || isRequired != nil && isRequired(path) {
			return false
		}
		prunedKinds.Store(path, isDirectory)
		return true
	}
	capture, err := l.captureWithinBudget(ctx, mount.Capture, options)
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
	return l.captureWithinBudget(ctx, mount.Capture, options)
}

// captureWithinBudget calls capture, and fails if the rules are too costly for the paths that it passes to options.Exclude.
func (l *CommitState) captureWithinBudget(
	ctx context.Context, capture func(context.Context, snapshot.CaptureOptions) (*snapshot.Capture, error), options snapshot.CaptureOptions,
) (*snapshot.Capture, error) {
	budget := l.rules.NewWorkBudget()
	if isExcluded := options.Exclude; isExcluded != nil {
		options.Exclude = func(path string, isDirectory bool) bool {
			return budget.Charge(path) == nil && isExcluded(path, isDirectory)
		}
	}
	result, err := capture(ctx, options)
	if err == nil && budget.GetError() != nil {
		result.Close()
		return nil, budget.GetError()
	}
	return result, err
}

// findRequiredPaths returns nil if a commit needs nothing at or below the pruned paths of capture.
// Otherwise it returns a predicate that holds for at least the paths that it needs.
func (l *CommitState) findRequiredPaths(ctx context.Context, capture *snapshot.Capture, pruned []manifest.Entry) (func(path string) bool, error) {
	if len(pruned) == 0 {
		return nil, nil
	}
	tree := capture.Tree.Apply(pruned)
	changes := changeset.ListContentChanges(l.savedTree, tree)
	classifier := newClassifier(ctx, l.rules, capture, tree, l.savedTree)
	for index := range changes {
		changes[index].Group = classifier.Classify(changes[index].GetPath()).Group
	}
	// Without an extension, only its header proves that a pruned file is a database, so one with a log that no rule covers is read.
	isExcluded := l.findExcludedPaths(tree, changes, capture.Included, pathrules.ListNamedMainPaths)
	if classifier.readErr != nil || !slices.ContainsFunc(pruned, func(entry manifest.Entry) bool { return !isExcluded[entry.Path] }) {
		return nil, classifier.readErr
	}
	return func(path string) bool {
		for ancestor := range manifest.Ancestors(path) {
			if c, ok := changes.Find(ancestor); ok && c.Group != nil {
				return !isExcluded[ancestor]
			}
		}
		return !isExcluded[path] && tree.Get(path).Exists()
	}, nil
}

// checkExcludedResults follows the merge of a rebase. A path that the head has is no longer new, so the next commit would save the mount's excluded
// content there. That conflicts, unless --ours names the path, one of its excluded directories or a saved member of its group.
func (l *CommitState) checkExcludedResults(m *merge.Merger, changes changeset.List, choices merge.Choices) {
	if !l.rules.HasExcludeRules() {
		return
	}
	isExcluded := l.findExcludedPaths(m.Own, changes, nil, pathrules.ListMainPaths)
	for path := range isExcluded {
		result := m.GetResult(path)
		if !result.Exists() || result.Kind == manifest.Directory || result.HasSameContent(m.Head.Get(path)) {
			continue
		}
		isSaved, isChosen := m.Head.Get(path).Exists(), false
		if c, _ := changes.Find(path); c.Group != nil {
			for root := range c.Group.AllRoots(m.Head) {
				isSaved, isChosen = true, isChosen || choices[root.Path] == merge.Ours
			}
		}
		for ancestor := range manifest.Ancestors(path + "/") {
			isChosen = isChosen || isExcluded[ancestor] && choices[ancestor] == merge.Ours
		}
		if isSaved && !isChosen {
			m.Unresolved[path] = "excluded here and saved upstream, so the next commit would save it; only --ours for this very path allows that"
		}
	}
}

func isCoveredByExclude(rules *pathrules.Rules, included snapshot.Selection, path string, isDirectory bool) bool {
	isIncluded := included != nil && (included.Contains(path) || isDirectory && included.IsAncestor(path))
	return !isIncluded && rules.IsExcluded(path, isDirectory)
}
