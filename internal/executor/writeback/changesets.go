package writeback

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// A checkpoint copies uncommitted changes to any number of mounts, and a merge would apply a copy on top of its committed original.
//
// So before the first checkpoint that has a change of a file or link, the path's saved state durably gets a change set ID, which every
// copy shares. A rebase keeps the ID, also while the run has put the change aside as git stash does, and the commit that saves the path's content
// reports it to storage and clears it. Storage refuses a verbatim copy as it does any stale change.
// Every merge first asks storage whether the change set has been committed at its paths.
//
// An ID derives from the mount's public ID and a sequence number, whose largest value storage records. So an executor that restarts
// from an older disk learns which change sets it has forgotten, though not their paths, and counts every change as a member of each.

const (
	reasonCommittedCopy = "another mount has committed this change from the same checkpoint"
	reasonPossibleCopy  = "another mount may have committed this change from the same checkpoint, but that history was collected: " +
		"if none did, keep it with --ours; --theirs drops a change of a path that the head has unchanged only if it names that path"
	// maxChangeSets bounds the change sets of one commit.
	maxChangeSets = 4096
)

// listChangeSetIDs returns the distinct change sets of changes.
func (l *CommitState) listChangeSetIDs(changes changeList) (changeSetIDs [][]byte) {
	isListed := map[string]bool{"": true}
	if len(changes) > 0 {
		changeSetIDs = slices.Clone(l.state.GetForgottenChangeSetIds())
	}
	for _, listed := range changes {
		if changeSetID := l.saved[listed.GetPath()].changeSetID; !isListed[changeSetID] {
			isListed[changeSetID], changeSetIDs = true, append(changeSetIDs, []byte(changeSetID))
		}
	}
	return changeSetIDs
}

// getSavedMessage returns the element of savedPaths for path. It adds one that says what the mount's base does, if there is none.
func (l *CommitState) getSavedMessage(savedPaths map[string]*pb.SavedPath, path string) *pb.SavedPath {
	if savedPaths[path] == nil {
		savedPaths[path] = &pb.SavedPath{Entry: l.savedTree.Get(path).ToProto()}
	}
	return savedPaths[path]
}

// A changeSetMember has the change_set_id and the checkpointed_file of a pb.SavedPath.
type changeSetMember struct {
	changeSetID string
	file        *pb.CheckpointedFile
}

// storeChangeSets durably stores state, and gives each path of members its change set, also in savedPaths, which holds all of the mount's.
func (l *CommitState) storeChangeSets(state *pb.CommitState, savedPaths map[string]*pb.SavedPath, members map[string]changeSetMember) error {
	update := mountstore.Update{State: state}
	for _, path := range sortKeys(members) {
		saved := l.getSavedMessage(savedPaths, path)
		saved.ChangeSetId, saved.CheckpointedFile = []byte(members[path].changeSetID), members[path].file
		update.SavedPaths = append(update.SavedPaths, saved)
	}
	return l.update(update, mountstore.Synced)
}

func (l *CommitState) deriveChangeSetID(sequence uint64) []byte {
	hash := chunk.ComputeHash(fmt.Appendf(nil, "%s/%d", l.record.GetPublicId(), sequence))
	return hash[:id.Size]
}

// MarkRecovered says that l was read from a disk, which may be older than the mount's last checkpoint or commit.
func (l *CommitState) MarkRecovered() { l.mayLackChangeSets, l.mayLackCommits = true, true }

// recoverChangeSets stores the change sets that storage knows and l does not. It asks once after a restart, when there are changes.
func (l *CommitState) recoverChangeSets(ctx context.Context, changes changeList) error {
	if !l.mayLackChangeSets || len(changes) == 0 {
		return nil
	}
	var response *pb.FindCommittedChangesResponse
	isActive, err := l.storage.QueryActive(ctx, format.StateVersion2)
	if isActive {
		request := &pb.FindCommittedChangesRequest{WorkspaceId: l.workspaceID.Bytes(), PublicMountId: l.record.GetPublicId()}
		response, err = Read(ctx, l.Writer, pbconnect.StorageServiceClient.FindCommittedChanges, request)
	}
	if apierror.HasCode(err, apierror.NotFound) {
		return nil // The workspace was deleted, which the caller's request reports.
	} else if err != nil {
		return err
	}
	state := proto.CloneOf(l.state)
	for state.ChangeSetCount < response.GetChangeSetCount() {
		state.ChangeSetCount++
		state.ForgottenChangeSetIds = append(state.ForgottenChangeSetIds, l.deriveChangeSetID(state.ChangeSetCount))
		if len(state.ForgottenChangeSetIds) >= maxChangeSets {
			return apierror.New(apierror.BaseExpired, "the executor has forgotten at least %d checkpoints of %q, as after a restart from an older data directory: "+
				"save its changes with `snapws commit --to-fork NAME`", maxChangeSets, l.record.GetDirectory())
		}
	}
	if state.GetChangeSetCount() > l.state.GetChangeSetCount() {
		err = l.storeChangeSets(state, nil, nil)
	}
	l.mayLackChangeSets = err != nil
	return err
}

// needsChangeSet reports whether c adds, edits or removes a file or link. Creating or deleting a directory twice doubles nothing.
func (c change) needsChangeSet() bool {
	return c.before.Exists() && c.before.Kind != manifest.Directory || c.after.Exists() && c.after.Kind != manifest.Directory
}

// addChangeSet gives a change set to each change that needs one and has none.
func (l *CommitState) addChangeSet(ctx context.Context, savedPaths map[string]*pb.SavedPath, changes changeList) error {
	if err := l.recoverChangeSets(ctx, changes); err != nil {
		return err
	}
	state := proto.CloneOf(l.state)
	state.ChangeSetCount++
	changeSetID, members := l.deriveChangeSetID(state.ChangeSetCount), map[string]changeSetMember{}
	if earlier := l.listChangeSetIDs(changes); len(earlier) >= maxChangeSets {
		changeSetID = earlier[len(earlier)-1] // That can only add conflicts.
	}
	hasNewMember := false
	for c := range changes.all() {
		saved, file := l.saved[c.after.Path], l.describeNewFile(c)
		if c.needsChangeSet() && (saved.changeSetID == "" || file != nil && !proto.Equal(l.checkpointedFiles[c.after.Path], file)) {
			members[c.after.Path] = changeSetMember{cmp.Or(saved.changeSetID, string(changeSetID)), file}
			hasNewMember = hasNewMember || saved.changeSetID == ""
		}
	}
	if len(members) == 0 {
		return nil
	} else if !hasNewMember {
		state = l.state
	}
	return l.storeChangeSets(state, savedPaths, members)
}

// hasEndedChange reports whether the mount had a change of path, and the rebase dropped it or found it in the head.
func (p *RebasePlan) hasEndedChange(path string, head manifest.Tree) bool {
	if _, wasChanged := p.ownChanges.find(path); !wasChanged {
		return false
	}
	index, isKept := slices.BinarySearchFunc(p.Changes, path, func(entry manifest.Entry, path string) int { return strings.Compare(entry.Path, path) })
	return !isKept || p.Changes[index].HasSameContent(head.Get(path))
}

// KeepChangeSets takes over the change sets of the commit state that a rebase replaces, except those of the changes that plan ends.
func (l *CommitState) KeepChangeSets(previous *CommitState, plan *RebasePlan) error {
	members := map[string]changeSetMember{}
	for path, saved := range previous.saved {
		if saved.changeSetID != "" && !plan.hasEndedChange(path, l.savedTree) {
			members[path] = changeSetMember{saved.changeSetID, previous.checkpointedFiles[path]}
		}
	}
	state := proto.CloneOf(l.state)
	if l.mayLackChangeSets, state.ChangeSetCount = previous.mayLackChangeSets, previous.state.GetChangeSetCount(); len(plan.Changes) > 0 {
		state.ForgottenChangeSetIds = previous.state.GetForgottenChangeSetIds()
	}
	if state.GetChangeSetCount() == 0 && len(members) == 0 {
		return nil
	}
	savedPaths, err := l.store.ReadSavedPaths(l.mountID)
	if err != nil {
		return err
	}
	return l.storeChangeSets(state, savedPaths, members)
}

// checkCommittedCopies returns a conflict if another mount has committed one of changes that isDecided does not accept.
// It covers every generation that existed when it was called.
func (l *CommitState) checkCommittedCopies(ctx context.Context, changes changeList, isDecided func(path string) bool) error {
	committed := map[string]*pb.Conflict{}
	if err := l.addCommittedCopies(ctx, committed, changes); err != nil {
		return err
	}
	return l.explainCommittedChanges(listUndecidedConflicts(committed, isDecided), reasonCommittedCopy)
}

// addCommittedCopies adds to committed, by path, a conflict for each of changes that another mount has committed.
func (l *CommitState) addCommittedCopies(ctx context.Context, committed map[string]*pb.Conflict, changes changeList) error {
	var copies []*pb.CheckpointedChange
	for _, listed := range changes {
		if changeSetID := l.saved[listed.GetPath()].changeSetID; changeSetID != "" {
			copies = append(copies, l.newCheckpointedChange(listed.GetPath(), []byte(changeSetID)))
		}
	}
	if err := l.queryCommittedCopies(ctx, committed, copies); err != nil {
		return err
	}
	if err := l.checkFormerPaths(ctx, committed, changes); err != nil {
		return err
	}
	for _, changeSetID := range l.state.GetForgottenChangeSetIds() {
		copies = nil
		for c := range changes.all() {
			if c.needsChangeSet() && committed[c.after.Path] == nil {
				copies = append(copies, l.newCheckpointedChange(c.after.Path, changeSetID))
			}
		}
		if err := l.queryCommittedCopies(ctx, committed, copies); err != nil {
			return err
		}
	}
	return nil
}

func (l *CommitState) newCheckpointedChange(path string, changeSetID []byte) *pb.CheckpointedChange {
	return &pb.CheckpointedChange{Path: []byte(path), ChangeSetId: changeSetID, BaseGeneration: l.getChangeSetBase(path)}
}

// queryCommittedCopies adds to committed, by path, the conflicts that storage reports for copies.
func (l *CommitState) queryCommittedCopies(ctx context.Context, committed map[string]*pb.Conflict, copies []*pb.CheckpointedChange) error {
	for page := range slices.Chunk(copies, manifest.MaxBatchChanges) {
		request := &pb.FindCommittedChangesRequest{WorkspaceId: l.workspaceID.Bytes(), Changes: page}
		response, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.FindCommittedChanges, request)
		if err != nil {
			return err
		}
		for _, conflict := range response.GetConflicts() {
			committed[string(conflict.GetPath())] = conflict
		}
	}
	return nil
}

// listUndecidedConflicts returns, in path order, the first manifest.MaxBatchChanges conflicts of committed whose path isDecided does not accept.
func listUndecidedConflicts(committed map[string]*pb.Conflict, isDecided func(path string) bool) (conflicts []*pb.Conflict) {
	for _, path := range sortKeys(committed) {
		if len(conflicts) < manifest.MaxBatchChanges && !isDecided(path) {
			conflicts = append(conflicts, committed[path])
		}
	}
	return conflicts
}

// isHistoryCollected reports whether the generation of conflict was collected, so that storage could only presume the conflict.
func isHistoryCollected(conflict *pb.Conflict) bool { return conflict.GetAuthor() == "" }

// explainCommittedChanges returns the error for conflicts that all have reason, or nil if there are none.
func (l *CommitState) explainCommittedChanges(conflicts []*pb.Conflict, reason string) error {
	if len(conflicts) == 0 {
		return nil
	}
	reasons := map[string]string{}
	for _, conflict := range conflicts {
		reasons[string(conflict.GetPath())] = reason
		if reason == reasonCommittedCopy && isHistoryCollected(conflict) {
			reasons[string(conflict.GetPath())] = reasonPossibleCopy
		}
	}
	return l.newConflictError(conflicts, reasons, "")
}
