package writeback

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A change is replayed if the mount sent it with a request key that an earlier commit had used. Saving it would apply that work twice.
//
// CommitState.superseding records those changes: their paths are the skipped paths of its response. A record without paths,
// which the previous release wrote for a large commit, covers every change.
//
// Invariants:
//
//   - Only a commit with REPLAYED_CHANGES_SAVE saves a covered path.
//   - A path stays covered until a commit or a rebase finds it without a change, or it is saved.
//   - A change is skipped only if it is exactly what was replayed, or a rebase's merge of that, and no other change depends on it.
//     So no new work is left out.

const (
	reasonReplayed = "a change of a replayed commit"
	// changeDigestBytes is the length of the result of computeChangeDigest, whose first pathDigestBytes depend only on the path.
	changeDigestBytes, pathDigestBytes = 24, 8
)

// computeChangeDigest identifies the path and the content of entry.
func computeChangeDigest(entry manifest.Entry) string {
	hash := chunk.ComputeHash(fmt.Appendf(nil, "%q %d %d %d %q %x", entry.Path, entry.Kind, entry.Mode, entry.Size, entry.Target, entry.Chunks))
	pathHash := chunk.ComputeHash([]byte(entry.Path))
	return string(pathHash[:pathDigestBytes]) + string(hash[:changeDigestBytes-pathDigestBytes])
}

func listCoveredPaths(outcome *pb.CommitOutcome) map[string]bool {
	isCovered := map[string]bool{}
	for _, covered := range outcome.GetResponse().GetSkipped() {
		isCovered[string(covered.GetPath())] = true
	}
	return isCovered
}

// replaceCoveredPaths returns outcome with paths in place of its own, or nil if there are none.
func replaceCoveredPaths(outcome *pb.CommitOutcome, paths []string) *pb.CommitOutcome {
	if len(paths) == 0 {
		return nil
	}
	replaced := &pb.CommitOutcome{
		RequestKey: outcome.GetRequestKey(), Response: &pb.CommitResponse{Generation: outcome.GetResponse().GetGeneration()},
		SkippableDigests: outcome.GetSkippableDigests(), IsSkipped: outcome.GetIsSkipped(),
	}
	for _, path := range paths {
		replaced.Response.Skipped = append(replaced.Response.Skipped, &pb.SkippedPath{Path: []byte(path)})
	}
	return replaced
}

// removeCoveredPaths returns outcome, which may be nil, without some paths. An outcome that covers every change stays as it is.
func removeCoveredPaths(outcome *pb.CommitOutcome, isRemoved func(path string) bool) *pb.CommitOutcome {
	paths := sortKeys(listCoveredPaths(outcome))
	if remaining := slices.DeleteFunc(slices.Clone(paths), isRemoved); len(remaining) < len(paths) {
		return replaceCoveredPaths(outcome, remaining)
	}
	return outcome
}

// forEachPendingChange visits the entries of the pending commit that change content.
func (l *CommitState) forEachPendingChange(visit func(manifest.Entry)) error {
	pending := l.protocol.Attempt()
	for index := range pending.GetPageCount() + 1 {
		page, err := pending.GetSavedPaths(), error(nil)
		if index < pending.GetPageCount() {
			if page, err = l.store.GetPendingPage(l.mountID, index); err != nil {
				return err
			}
		}
		for _, saved := range page {
			entry, err := manifest.FromProto(saved.GetEntry())
			if err != nil {
				return err
			} else if !saved.GetIsTimeOnly() {
				visit(entry)
			}
		}
	}
	return nil
}

// isSameWork reports whether the commit of the replayed response has saved the work of the open request. Skipping a change relies on that.
func (l *CommitState) isSameWork(response *pb.CommitResponse) bool {
	return response.GetChanged() && !l.protocol.HasInheritedKey()
}

// getLastOwnGeneration returns the generation of the last commit that the mount made or inherited, also across rebases, or 0.
func (l *CommitState) getLastOwnGeneration() uint64 {
	return cmp.Or(l.state.GetLastGeneration(), l.state.GetLastGenerationBeforeRebase())
}

// addSuperseding returns the superseding outcome after the pending commit got the replayed response.
func (l *CommitState) addSuperseding(response *pb.CommitResponse) (*pb.CommitOutcome, error) {
	previous := l.protocol.Duplicates()
	isCovered, hasNewChange := listCoveredPaths(previous), false
	if previous != nil && len(isCovered) == 0 {
		return previous, nil
	}
	outcome := &pb.CommitOutcome{RequestKey: l.protocol.Attempt().GetCommand().GetRequestKey(), Response: response}
	if previous.GetResponse().GetGeneration() > response.GetGeneration() { // listRevertedReplays needs the newest generation.
		outcome.RequestKey, outcome.Response = previous.GetRequestKey(), previous.GetResponse()
	}
	// Only the content of a path's last replay can be skipped: a return to an earlier one is new work.
	latestDigests := map[string]string{}
	// A resumed mount can repeat the last commit of its original.
	isOwnCommit := response.GetChanged() && response.GetGeneration() == l.getLastOwnGeneration()
	hasOwnSavedPaths := isOwnCommit && l.state.GetLastGeneration() != 0 // A plain rebase discards them.
	hasResumedOverwrite := false
	err := l.forEachPendingChange(func(entry manifest.Entry) {
		saved, before, digest := l.saved[entry.Path], l.savedTree.Get(entry.Path), computeChangeDigest(entry)
		if isOwnCommit && digest == saved.resumedDigest {
			hasResumedOverwrite = hasResumedOverwrite || before.Exists() && before.Kind != manifest.Directory
			return // The original made this change after that commit.
		}
		if hasOwnSavedPaths && (before.Kind == manifest.Directory || entry.Kind == manifest.Directory && !before.Exists()) {
			return // Nothing can double this change of a directory, and it deletes no file.
		}
		isCovered[entry.Path], hasNewChange, latestDigests[digest[:pathDigestBytes]] = true, true, digest
		// A checkpointed change can hold other work than that of this key, as can a path that the mount's own commit lacks.
		isCheckpointed := saved.resumedDigest != ""
		if l.isSameWork(response) && !isCheckpointed && (!hasOwnSavedPaths || uint64(saved.baseGeneration) == response.GetGeneration()) {
			outcome.SkippableDigests = append(outcome.SkippableDigests, []byte(digest))
		}
	})
	if !hasNewChange {
		return previous, err
	}
	for _, digest := range previous.GetSkippableDigests() {
		if latest, isReplayed := latestDigests[string(digest[:pathDigestBytes])]; !isReplayed || latest == string(digest) {
			outcome.SkippableDigests = append(outcome.SkippableDigests, digest)
		}
	}
	if hasResumedOverwrite && !hasOwnSavedPaths {
		outcome.SkippableDigests = nil // The next commit deletes or overwrites a file, whose only copy can be at a covered path.
	}
	slices.SortFunc(outcome.SkippableDigests, slices.Compare)
	outcome.SkippableDigests = slices.CompactFunc(outcome.SkippableDigests, slices.Equal)
	return replaceCoveredPaths(outcome, sortKeys(isCovered)), err
}

// removeSavedPaths returns the superseding outcome without the paths of the pending commit, which storage has accepted.
func (l *CommitState) removeSavedPaths() (*pb.CommitOutcome, error) {
	if l.protocol.Duplicates() == nil {
		return nil, nil
	}
	isSaved := map[string]bool{}
	err := l.forEachPendingChange(func(entry manifest.Entry) { isSaved[entry.Path] = true })
	return removeCoveredPaths(l.protocol.Duplicates(), func(path string) bool { return isSaved[path] }), err
}

// rebaseSuperseding returns the superseding outcome after a rebase of captured that leaves the changes in remaining.
// It no longer covers the dropped changes, and the merge result of a skippable change is skippable in its place.
func (l *CommitState) rebaseSuperseding(captured manifest.Tree, remaining []manifest.Entry) *pb.CommitOutcome {
	outcome := l.protocol.Duplicates()
	if outcome == nil || len(remaining) == 0 {
		return nil
	}
	isChanged, mergedDigests := map[string]bool{}, map[string]string{}
	for _, entry := range remaining {
		isChanged[entry.Path] = true
		if own := captured.Get(entry.Path); !own.HasSameContent(entry) && l.isSkippableReplay(own) {
			mergedDigests[computeChangeDigest(own)] = computeChangeDigest(entry)
		}
	}
	if len(mergedDigests) > 0 {
		outcome = proto.CloneOf(outcome)
		for index, digest := range outcome.GetSkippableDigests() {
			outcome.SkippableDigests[index] = []byte(cmp.Or(mergedDigests[string(digest)], string(digest)))
		}
		slices.SortFunc(outcome.SkippableDigests, slices.Compare)
	}
	return removeCoveredPaths(outcome, func(path string) bool { return !isChanged[path] })
}

// NarrowSuperseding stops covering the changes that a finished live rebase has dropped.
func (l *CommitState) NarrowSuperseding(plan *LivePlan) error {
	if l.protocol.Duplicates() == nil {
		return nil
	}
	head := plan.head.Tree()
	isTimeOnly := func(entry manifest.Entry) bool { return entry.HasSameContent(head.Get(entry.Path)) }
	return l.storeSuperseding(l.rebaseSuperseding(plan.capturedTree, slices.DeleteFunc(slices.Clone(plan.Changes), isTimeOnly)))
}

func (l *CommitState) storeSuperseding(outcome *pb.CommitOutcome) error {
	if outcome == l.protocol.Duplicates() {
		return nil
	}
	return l.updateProtocol(l.protocol.WithDuplicates(outcome), mountstore.Update{State: l.state}, mountstore.Synced)
}

// splitReplayedChanges divides changes into new work and replayed changes. mixedPath is a replayed change that cannot be skipped, or "".
func (l *CommitState) splitReplayedChanges(changes changeset.List) (others, replayed changeset.List, mixedPath string) {
	outcome := l.protocol.Duplicates()
	isCovered, isParent, isOtherGroup := listCoveredPaths(outcome), map[string]bool{}, map[string]bool{}
	isOther := func(path string) bool { return len(isCovered) > 0 && !isCovered[path] }
	for c := range changes.All() {
		if !isOther(c.After.Path) {
			continue
		}
		for ancestor := range manifest.Ancestors(c.After.Path) {
			isParent[ancestor] = true
		}
		if c.Group != nil {
			isOtherGroup[c.Group.GetKey()] = true
		}
	}
	// isRemovedByOther has the directories that new work deletes or replaces. They precede their descendants.
	isRemovedByOther := map[string]bool{}
	for _, listed := range changes {
		c, path := listed.Expand(), listed.GetPath()
		if isOther(path) || isParent[path] && c.After.Kind == manifest.Directory {
			if others = append(others, listed); c.Before.Kind == manifest.Directory && c.After.Kind != manifest.Directory {
				isRemovedByOther[path] = true
			}
			continue
		}
		replayed = append(replayed, listed)
		isNeeded := changeset.IsBelowAny(path, isRemovedByOther) || c.Group != nil && isOtherGroup[c.Group.GetKey()]
		if mixedPath == "" && (!l.isSkippableReplay(c.After) || isNeeded) {
			mixedPath = path
		}
	}
	return others, replayed, mixedPath
}

func (l *CommitState) isSkippableReplay(entry manifest.Entry) bool {
	_, found := slices.BinarySearchFunc(l.protocol.Duplicates().GetSkippableDigests(), []byte(computeChangeDigest(entry)), slices.Compare)
	return found
}

// markCommittedDirectories makes each replayed change of a directory skippable that came from a checkpoint, and whose result the head has.
func (c *commit) markCommittedDirectories(ctx context.Context) error {
	isCovered := listCoveredPaths(c.protocol.Duplicates())
	var paths []string
	for change := range c.changes.All() {
		path := change.After.Path
		if isCovered[path] && change.IsDirectory() && c.saved[path].resumedDigest == computeChangeDigest(change.After) && !c.isSkippableReplay(change.After) {
			paths = append(paths, path)
		}
	}
	if len(paths) == 0 {
		return nil
	}
	head, err := c.readHead(ctx, paths)
	if err != nil {
		return err
	}
	outcome := proto.CloneOf(c.protocol.Duplicates())
	for _, path := range paths {
		if entry := c.capture.Tree.Get(path); entry.HasSameContent(head.entries[path].entry) {
			outcome.SkippableDigests = append(outcome.SkippableDigests, []byte(computeChangeDigest(entry)))
		}
	}
	slices.SortFunc(outcome.SkippableDigests, slices.Compare)
	return c.storeSuperseding(outcome)
}

func addReplayedPaths(skipped []*pb.SkippedPath, replayed changeset.List) []*pb.SkippedPath {
	for _, listed := range replayed {
		skipped = append(skipped, &pb.SkippedPath{Path: []byte(listed.GetPath()), Reason: reasonReplayed})
	}
	return skipped
}

// removeSkippedReplays moves the replayed changes that a commit has skipped from changes to skipped.
func (l *CommitState) removeSkippedReplays(changes changeset.List, skipped []*pb.SkippedPath) (changeset.List, []*pb.SkippedPath) {
	if l.protocol.Duplicates().GetIsSkipped() {
		if others, replayed, mixedPath := l.splitReplayedChanges(changes); mixedPath == "" {
			return others, addReplayedPaths(skipped, replayed)
		}
	}
	return changes, skipped
}

// listUndonePaths returns the covered paths that capture selects, and that are not among its changes, in order.
func (l *CommitState) listUndonePaths(capture *snapshot.Capture, changes changeset.List) []string {
	return slices.DeleteFunc(sortKeys(listCoveredPaths(l.protocol.Duplicates())), func(path string) bool {
		_, isChanged := changes.Find(path)
		return isChanged || !changeset.IsSelected(capture, path)
	})
}

// lookUpFirstResult returns the result that storage will replay for the request's key, or nil. With a result, this commit saves nothing.
func (c *commit) lookUpFirstResult(ctx context.Context) (*pb.Result, error) {
	if c.request.GetRequestKey() == "" {
		return nil, nil
	}
	result, err := c.lookUpRequest(ctx, newCommitLookup(c.workspaceID.Bytes(), c.request.GetRequestKey(), c.requestDescription))
	if result != nil {
		return result, nil
	}
	return nil, err
}

// removeUndoneChanges stops covering the paths of listUndonePaths, or returns a conflict if the head keeps their changes.
func (c *commit) removeUndoneChanges(ctx context.Context) error {
	outcome := c.protocol.Duplicates()
	if len(outcome.GetResponse().GetSkipped()) == 0 && c.capture.Selection == nil {
		return c.storeSuperseding(replaceCoveredPaths(outcome, slices.Collect(convertAll(slices.Values(c.changes), changeset.ListedChange.GetPath))))
	}
	undonePaths := c.listUndonePaths(c.capture, c.changes)
	if len(undonePaths) == 0 {
		return nil
	}
	first, err := c.lookUpFirstResult(ctx)
	if first == nil && err == nil {
		first, err = c.checkRevertedReplays(ctx, undonePaths)
	}
	if err != nil {
		return err
	}
	if first != nil && (first.GetError() != nil || !c.isSameWork(c.newReplayedResponse(first)) ||
		first.GetGeneration().GetGeneration() <= outcome.GetResponse().GetGeneration()) {
		return nil // The key's first commit cannot have undone these changes, so the next commit must check them.
	}
	remaining := removeCoveredPaths(outcome, func(path string) bool { _, isUndone := slices.BinarySearch(undonePaths, path); return isUndone })
	if remaining != nil && first == nil {
		remaining.SkippableDigests = nil // The head keeps what was undone, such as the source of a rename, so skipping the rest gives a mixture.
	}
	return c.storeSuperseding(remaining)
}

// resolveReplayedChanges keeps the replayed changes in c.changes, skips them, or refuses the commit, as the request says.
func (c *commit) resolveReplayedChanges(ctx context.Context) error {
	if c.protocol.Duplicates() == nil {
		return nil
	}
	if err := c.capture.WaitForFlush(ctx); err != nil {
		return err
	}
	mode := c.request.GetReplayedChanges()
	if err := c.removeUndoneChanges(ctx); err != nil || c.protocol.Duplicates() == nil || mode == pb.ReplayedChanges_REPLAYED_CHANGES_SAVE {
		return err
	}
	if err := c.markCommittedDirectories(ctx); err != nil {
		return err
	}
	outcome := c.protocol.Duplicates()
	others, replayed, mixedPath := c.splitReplayedChanges(c.changes)
	if len(replayed) == 0 {
		return nil
	}
	if mixedPath == "" && (mode == pb.ReplayedChanges_REPLAYED_CHANGES_SKIP || outcome.GetIsSkipped()) {
		c.changes, c.skipped = others, addReplayedPaths(c.skipped, replayed)
		if c.capture.Selection == nil && !outcome.GetIsSkipped() {
			outcome = proto.CloneOf(outcome)
			outcome.IsSkipped = true
		}
		return c.storeSuperseding(outcome)
	}
	path, advice := replayed[0].GetPath(), "Leave the replayed changes out with --replayed-changes=skip"
	if mixedPath != "" {
		path, advice = mixedPath, "It cannot be skipped, because new work may be part of it or depend on it. Undo it, commit other paths with --path"
	}
	return apierror.New(apierror.AlreadyExists, "a change of %q in %q was sent with a request ID that an earlier commit had used (last %q, generation %d), "+
		"so it may repeat that work. %s, or save them all with `snapws commit --replayed-changes=save`",
		path, c.record.GetDirectory(), outcome.GetRequestKey(), outcome.GetResponse().GetGeneration(), advice)
}

// markResumedChanges records in savedPaths the content that each checkpointed change has among changes.
func markResumedChanges(savedPaths []*pb.SavedPath, base manifest.Tree, changes []manifest.Entry) {
	tree := base.Apply(changes)
	for _, saved := range savedPaths {
		if len(saved.GetChangeSetId()) > 0 {
			saved.ResumedDigest = []byte(computeChangeDigest(tree.Get(string(saved.GetEntry().GetPath()))))
		}
	}
}

// markDirectoryChanges is markResumedChanges for the changes of directories, which need not have a change set. savedPaths are those of a new checkpoint.
func (l *CommitState) markDirectoryChanges(savedPaths map[string]*pb.SavedPath, changes changeset.List) {
	for c := range changes.All() {
		if c.IsDirectory() {
			l.getSavedMessage(savedPaths, c.After.Path).ResumedDigest = []byte(computeChangeDigest(c.After))
		}
	}
}

// listResumedPaths returns the saved paths, on top of head, that mark the changes of plan which the mount has not edited since it resumed them.
func (l *CommitState) listResumedPaths(plan *RebasePlan, head manifest.Tree) (savedPaths []*pb.SavedPath) {
	for _, entry := range plan.Changes {
		if digest := rebaseResumedDigest(l.saved[entry.Path].resumedDigest, plan.capturedTree.Get(entry.Path), entry); len(digest) > 0 {
			savedPaths = append(savedPaths, &pb.SavedPath{Entry: head.Get(entry.Path).ToProto(), ResumedDigest: digest})
		}
	}
	return savedPaths
}
