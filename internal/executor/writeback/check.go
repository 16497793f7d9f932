package writeback

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const reasonChangedHere = "the mount has changed it too"

// Check returns a head in which no other commit has changed paths, a tracked read or a change of capture. Otherwise it returns their conflict.
func (l *CommitState) Check(ctx context.Context, capture *snapshot.Capture, paths [][]byte) (*pb.GenerationResponse, error) {
	c := &commit{CommitState: l, capture: capture}
	changes, skipped, private, changesErr := l.findUnsavedChanges(ctx, capture)
	l.RecordLinks(capture)
	named, namedErr := changeset.ResolveRequiredPaths(l.savedTree, capture.Tree, paths)
	sidecars, sidecarsErr := c.listSidecarScopes(ctx, named)
	tracked, trackedErr := changeset.NewTrackedReads(l.readTrackedReads())
	if err := cmp.Or(changesErr, namedErr, sidecarsErr, trackedErr); err != nil {
		return nil, err
	}
	head, err := l.readHeadTree(ctx)
	if err != nil {
		return nil, err
	}
	moves, err := findMoves(ctx, l, capture, l.outputs)
	if err != nil {
		return nil, err
	}
	optional := l.findOptionalChanges(capture, changes, moves)
	c.changes, c.skipped, c.private, c.moves, c.optional = changes, skipped, private, moves, optional
	moveScopes := c.listMoveScopes()
	c.changes = slices.DeleteFunc(changes, func(listed changeset.ListedChange) bool { return optional.IsDisplaceable(listed.GetPath()) })
	c.gitGroups = c.findGitGroups()
	reasons, isNamed := l.findStaleReads(tracked, head), changeset.NewScopeSet(slices.Concat(named, sidecars))
	c.addUpstreamConflicts(reasons, head)
	if err := c.addHistoryConflicts(ctx, reasons, head); err != nil {
		return nil, err
	}
	if err := c.addGitConflicts(ctx, reasons, head); err != nil {
		return nil, err
	}
	for _, upstream := range l.listUpstreamChanges(head) {
		if isNamed.Covers(upstream) {
			reasons[upstream.Path] = reasonRequired
		} else if moveScopes.Covers(upstream) {
			reasons[upstream.Path] = cmp.Or(reasons[upstream.Path], c.scopes[changeset.Scope{}], reasonUnchangedTarget)
		}
	}
	advice := fmt.Sprintf("The mount at %q is unchanged. `snapws rebase` moves it to the newest generation.", l.record.GetDirectory())
	return &pb.GenerationResponse{Generation: head.generation}, l.newStaleError(ctx, reasons, head, advice)
}

// listMoveScopes returns what the preconditions of c.moves cover, and sets c.scopes to their reasons.
func (c *commit) listMoveScopes() changeset.ScopeSet {
	c.unchangedTargets, _ = c.checkMoveTargets() // Such a rejection does not depend on other commits.
	c.scopes = map[changeset.Scope]string{}
	c.addTargetScopes()
	c.addMovePrecondition()
	return changeset.NewScopeSet(slices.Collect(maps.Keys(c.scopes)))
}

// addUpstreamConflicts adds the differences of head that refuse c.changes: at a changed path, in its atomic group, below it or above it.
func (c *commit) addUpstreamConflicts(reasons map[string]string, head headTree) {
	var groupScopes []changeset.Scope
	isVisited, isRemoved, isParent := map[*pathrules.Group]bool{nil: true}, map[string]bool{}, map[string]bool{"": true}
	for change := range c.changes.All() {
		if c.isGitChange(change) {
			continue
		} else if !isVisited[change.Group] {
			isVisited[change.Group], groupScopes = true, append(groupScopes, listGroupScopes(change.Group)...)
		}
		if change.Before.Kind == manifest.Directory && change.After.Kind != manifest.Directory {
			isRemoved[change.After.Path] = true
		}
		for parent, _ := manifest.SplitPath(change.After.Path); !isParent[parent]; parent, _ = manifest.SplitPath(parent) {
			isParent[parent] = true
		}
	}
	isInChangedGroup := changeset.NewScopeSet(groupScopes)
	for saved, upstream := range c.listUpstreamChanges(head) {
		own, isChanged := c.changes.Find(saved.Path)
		switch isSharedDirectory := upstream.Kind == manifest.Directory && upstream.HasSameContent(own.After); {
		case isChanged && c.isGitChange(own):
		case isChanged && !isSharedDirectory:
			reasons[saved.Path] = reasonChangedHere
		case isInChangedGroup.Covers(upstream):
			reasons[saved.Path] = "the mount has changed its atomic group"
		case changeset.IsBelowAny(saved.Path, isRemoved):
			reasons[saved.Path] = "the mount has removed its directory"
		case isParent[saved.Path] && upstream.Kind != manifest.Directory:
			reasons[saved.Path] = "the mount has changed a path below it"
		}
	}
}

// addHistoryConflicts adds what the content of head does not show: the replaced directories, and the changes that were undone.
func (c *commit) addHistoryConflicts(ctx context.Context, reasons map[string]string, head headTree) error {
	if head.generation == uint64(c.GetShownGeneration()) {
		return nil
	}
	replaced, err := c.listContendedReplacements(ctx, c.changes, c.findReplacedDirectories(c.capture, c.changes), head.Tree)
	if err != nil {
		return err
	}
	for _, directory := range replaced {
		reasons[directory] = merge.ReasonReplaced
	}
	var paths []string
	for change := range c.changes.All() {
		if path := change.After.Path; reasons[path] == "" && change.HasFileOrLink() && !c.isGitChange(change) {
			paths = append(paths, path)
		}
	}
	current, err := c.readHead(ctx, paths)
	for _, path := range paths {
		if err == nil && current.entries[path].changedGeneration > c.getBaseGeneration(path) {
			reasons[path] = reasonChangedHere
		}
	}
	return err
}

// addGitConflicts adds what the merge of the changed Git directories with head leaves unresolved.
func (c *commit) addGitConflicts(ctx context.Context, reasons map[string]string, head headTree) error {
	if len(c.gitGroups) == 0 || head.generation == uint64(c.GetShownGeneration()) {
		return nil
	}
	loop := &mergeLoop{commit: c, own: c.newMergeMount(c.hidePrivateCheckouts(), c.optional)}
	defer loop.own.Close()
	current, err := c.readHead(ctx, loop.listPaths())
	if err != nil {
		return err
	}
	m := loop.own.NewMerger(pb.MergeMode_MERGE_MODE_NONE, head.Tree, func(ctx context.Context, entry manifest.Entry) ([]byte, error) {
		return c.readStored(ctx, entry, current.index, nil)
	})
	defer m.Close()
	err = loop.mergeGitGroups(ctx, m, current)
	maps.Copy(reasons, m.Unresolved)
	return err
}
