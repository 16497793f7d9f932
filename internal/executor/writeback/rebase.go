package writeback

import (
	"cmp"
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// privateRebaseAdvice precedes that of --ours, which would show upstream's files as uncommitted changes of the run's branch.
const privateRebaseAdvice = "  git switch BRANCH; snapws rebase DIR; git switch -   rebase on the workspace's branch, which keeps this one private\n"

// RebasePlan is a mount's unsaved work, expressed on top of a newer generation.
type RebasePlan struct {
	Changes   []manifest.Entry
	ReadChunk snapshot.ChunkReader
	Skipped   []*pb.SkippedPath
	// Close frees the merged content.
	Close func()

	replacedDirectories []string
	moves               changeset.Moves
	// capturedTree has Git's indexes in their stored form, and ownChanges are its changes.
	capturedTree manifest.Tree
	ownChanges   changeset.List
}

// PlanRebase merges the changes of capture into the base of next. It compares content, not history,
// so it also works after the mount's base was collected.
func (l *CommitState) PlanRebase(ctx context.Context, request *pb.RebaseRequest, capture *snapshot.Capture, next *CommitState) (plan *RebasePlan, err error) {
	head := next.base
	choices, err := merge.ParseChoices(request)
	if err != nil {
		return nil, err
	}
	if err := l.checkNotSuperseded(ctx); err != nil { // It follows the read of head, which becomes the mount's epoch.
		return nil, err
	}
	capture = new(*capture) // The caller's keeps the indexes that the mount has.
	capture.Included = l.getUnsavedSelection()
	ownChanges, skipped, err := l.findChanges(ctx, capture)
	if err != nil {
		return nil, err
	}
	changes, omitted, err := l.dropOmittedOutputs(ctx, capture, ownChanges, func(path string) bool { return choices.Get(path) == merge.Ours })
	if err != nil {
		return nil, err
	}
	if err := l.checkBase(changes); err != nil {
		return nil, err
	}
	if err := l.repairRebasedChunks(ctx, capture, next); err != nil {
		return nil, err
	}
	moves, err := l.findStoredMoves(ctx, capture, l.newOutputs(ctx, capture, next.rules))
	if err != nil {
		return nil, err
	}
	isDecided := func(path string) bool { return choices.Get(path) != merge.Neither }
	committed, err := l.checkForgottenCommits(ctx, changes, changeset.Change.HasFileOrLink, isDecided, reasonForgottenCommit)
	if err != nil {
		return nil, err
	}
	takesHead := func(path string) bool { return choices.Get(path) == merge.Theirs }
	if err := l.checkUndoneCommits(ctx, changes, head.Tree(), takesHead); err != nil {
		return nil, err
	}
	replacedHere := l.findReplacedDirectories(capture, changes)
	replacedDirectories, err := l.listContendedReplacements(ctx, changes, replacedHere, head.Tree())
	if err != nil {
		return nil, err
	}
	own := l.newMergeMount(capture, l.findOptionalChanges(capture, changes, moves))
	defer func() {
		if err != nil {
			own.Close()
		}
	}()
	m := own.NewMerger(request.GetMerge(), head.Tree(), func(ctx context.Context, entry manifest.Entry) ([]byte, error) {
		return readFile(entry, func(index int) ([]byte, error) { return head.ReadChunk(ctx, entry.GetChunk(index), nil) })
	})
	m.YieldsOutputs = l.state.GetOmitsOutputs()
	classifier := newClassifier(ctx, l.rules, capture, capture.Tree, l.savedTree, m.Head)
	err = m.Rebase(ctx, merge.RebaseInput{
		Changes: changes.All(), Choices: choices, Classifier: classifier.Classifier, ReplacedDirectories: replacedDirectories,
		IsReplayed: listCoveredPaths(l.state.GetSuperseding()), RevertedReplays: l.listRevertedReplays(capture, l.listUndonePaths(capture, changes)),
		ForgottenPaths: sortKeys(committed),
	})
	if err := cmp.Or(err, classifier.readErr, l.outputs.GetError()); err != nil {
		return nil, err
	}
	l.checkExcludedResults(m, changes, choices)
	advice := ""
	if len(m.Unresolved) == 0 {
		advice = deletionsAdvice
		if err := m.ResolveDeletions(ctx, request.GetDeletions(), moves); err != nil {
			return nil, err
		}
	} else if l.hasPrivateCheckoutConflict(m) {
		advice = privateRebaseAdvice
	} else if request.GetMerge() == pb.MergeMode_MERGE_MODE_NONE {
		advice = rebaseMergeAdvice
	}
	if len(m.Unresolved) > 0 {
		return nil, l.newUnresolvedError(ctx, m, next.getGeneration(), advice)
	}
	plan = &RebasePlan{ReadChunk: l.explainCollected(m.ReadChunk), Skipped: slices.Concat(listSkipped(capture), skipped, omitted, m.Skipped), Close: own.Close}
	// Storage has the deletion of a directory that is not saved. One that the head has there is another commit's, and the rebase has merged it.
	replacedHere = slices.DeleteFunc(replacedHere, func(path string) bool { return l.savedTree.Get(path).Kind != manifest.Directory })
	plan.replacedDirectories, plan.capturedTree, plan.ownChanges, plan.moves = replacedHere, capture.Tree, ownChanges, moves
	for _, entry := range m.ListEntries() {
		if !entry.HasSameContent(m.Head.Get(entry.Path)) {
			plan.Changes = append(plan.Changes, entry)
		}
	}
	return plan, nil
}

// hasPrivateCheckoutConflict reports whether m has a conflict in a repository whose checkout the run has moved to another branch.
func (l *CommitState) hasPrivateCheckoutConflict(m *merge.Merger) bool {
	return l.rules.HasPrivateCheckout() && slices.ContainsFunc(sortKeys(m.Unresolved), func(path string) bool {
		return pathrules.IsGitDirectory(m.Own, path) && !m.Own.Get(path+"/HEAD").HasSameContent(m.Saved.Get(path+"/HEAD"))
	})
}
