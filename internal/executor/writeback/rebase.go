package writeback

import (
	"context"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// RebasePlan is a mount's unsaved work, expressed on top of a newer generation.
type RebasePlan struct {
	Changes   []manifest.Entry
	ReadChunk snapshot.ChunkReader
	Skipped   []*pb.SkippedPath
	// Close frees the merged content.
	Close func()

	replacedDirectories []string
	isRetained          map[string]bool
	// capturedTree has Git's indexes in their stored form, and ownChanges are its changes.
	capturedTree manifest.Tree
	ownChanges   changeList
}

// PlanRebase merges the changes of capture into the base of next. It compares content, not history,
// so it also works after the mount's base was collected.
func (l *CommitState) PlanRebase(ctx context.Context, request *pb.RebaseRequest, capture *snapshot.Capture, next *CommitState) (plan *RebasePlan, err error) {
	head := next.base
	choices, err := parseChoices(request)
	if err != nil {
		return nil, err
	}
	lostPaths, err := l.listLostPaths(ctx, head.Tree())
	if err != nil {
		return nil, err
	}
	getChoice := (&merger{choices: choices}).getChoice
	if keptPaths := slices.DeleteFunc(slices.Clone(lostPaths), func(path string) bool { return getChoice(path) == theirs }); len(keptPaths) > 0 {
		defer func(original manifest.Tree) { l.savedTree = original }(l.savedTree)
		l.savedTree = revertSavedPaths(l.savedTree, head.Tree(), keptPaths)
	}
	capture = new(*capture) // The caller's keeps the indexes that the mount has.
	changes, skipped, err := l.findChanges(ctx, capture)
	if err != nil {
		return nil, err
	}
	if err := l.checkBase(changes); err != nil {
		return nil, err
	}
	if err := l.repairRebasedChunks(ctx, capture, next); err != nil {
		return nil, err
	}
	var omittedMoves map[string]string
	if l.isRequiredOutput, omittedMoves, err = l.findRequiredOutputs(ctx, capture, changes); err != nil {
		return nil, err
	}
	contents := l.newContentCache(capture)
	defer func() {
		if err != nil {
			contents.close()
		}
	}()
	m := contents.newMerger(request.GetMerge(), head.Tree(), func(ctx context.Context, entry manifest.Entry) ([]byte, error) {
		return readFile(entry, func(index int) ([]byte, error) { return head.ReadChunk(ctx, entry.GetChunk(index), nil) })
	})
	m.choices = maps.Clone(choices) // mergeGroup adds the roots of groups.
	if err := l.followRenamedChanges(ctx, capture, changes, false); err != nil {
		return nil, err
	}
	if err := l.recoverChangeSets(ctx, changes); err != nil {
		return nil, err
	}
	isDecided := func(path string) bool { return m.getChoice(path) != neither }
	committed, err := l.checkForgottenCommits(ctx, changes, isDecided, reasonForgottenCommit)
	if err != nil {
		return nil, err
	}
	if err := l.checkUndoneCommits(ctx, changes, head.Tree(), func(path string) bool { return m.getChoice(path) == theirs }); err != nil {
		return nil, err
	}
	if err := l.addCommittedCopies(ctx, committed, changes); err != nil {
		return nil, err
	}
	if err := l.explainCommittedChanges(listUndecidedConflicts(committed, isDecided), reasonCommittedCopy); err != nil {
		return nil, err
	}
	ownChanges, replacedDirectories := changes, l.findReplacedDirectories(capture, changes)
	if changes, err = m.mergeGroups(ctx, changes, replacedDirectories, committed); err != nil {
		return nil, err
	}
	for change := range changes.all() {
		path := change.after.Path
		if change.before.HasSameContent(m.head.Get(path)) {
			m.entries[path] = change.after
		} else if err := m.mergeChange(ctx, change); err != nil {
			return nil, err
		}
	}
	m.mergeStructure()
	if err := m.checkDeletedOutputs(ctx); err != nil {
		return nil, err
	}
	m.undoDroppedMoves(omittedMoves)
	if err := m.checkDroppedMoveTargets(ctx, ownChanges, choices); err != nil {
		return nil, err
	}
	for _, path := range slices.DeleteFunc(lostPaths, isDecided) {
		m.unresolved[path] = reasonLostCommit
	}
	if len(m.unresolved) > 0 {
		advice := ""
		if request.GetMerge() == pb.MergeMode_MERGE_MODE_NONE {
			advice = rebaseMergeAdvice
		}
		return nil, m.newUnresolvedError(ctx, next.getGeneration(), advice)
	}
	plan = &RebasePlan{ReadChunk: l.explainCollected(m.readChunk), Skipped: slices.Concat(listSkipped(capture), skipped, m.skipped), Close: contents.close}
	plan.replacedDirectories, plan.capturedTree, plan.ownChanges = replacedDirectories, capture.Tree, ownChanges
	if plan.isRetained, err = l.findRetainedPaths(ctx, capture, ownChanges); err != nil {
		return nil, err
	}
	for _, entry := range m.listEntries() {
		if !entry.HasSameContent(m.head.Get(entry.Path)) {
			plan.Changes = append(plan.Changes, entry)
		}
	}
	return plan, nil
}

func parseChoices(request *pb.RebaseRequest) (map[string]side, error) {
	choices := map[string]side{}
	for choice, paths := range map[side][][]byte{ours: request.GetOurs(), theirs: request.GetTheirs()} {
		for _, path := range paths {
			if other := choices[string(path)]; other != neither && other != choice {
				return nil, apierror.New(apierror.InvalidArgument, "path %q is given for both --ours and --theirs", path)
			}
			choices[string(path)] = choice
		}
	}
	return choices, nil
}
