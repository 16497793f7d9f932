package state

import (
	"bytes"
	"math"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// ContentHolders is what the state says about who may still hold purged content.
type ContentHolders struct {
	Forks, UnknownOrigins, Executors []string
	// Checkpoints has the IDs of the checkpoints that pin a hidden fork.
	Checkpoints []string
	// StorageIndex is the finish_index that a storage node must have erased. No node has while a purge is pending.
	StorageIndex uint64
	// After a loss, these are set until ConfirmExecutors and PlanLostHistoryPurge respectively.
	HasUnknownExecutors, HasLostHistory bool
	// IsUnknownName is as in pb.PurgeResponse.
	IsUnknownName bool
}

// ListContentHolders covers the purge of a workspace, and those that it has started in its bases and copies.
// remoteEpoch is pb.RemotePurge.ClusterEpoch.
func (v *View) ListContentHolders(workspaceID, remoteEpoch []byte) (holders ContentHolders, err error) {
	defer catchFailure(&err)
	graph, err := v.readAncestryGraph()
	if err != nil {
		return holders, err
	}
	global, main := v.getGlobal(), v.getPurge(workspaceID)
	if main == nil {
		return holders, apierror.New(apierror.NotFound, "no purge of the workspace with ID %.16x is recorded", workspaceID)
	}
	scope := newPurgeScope(graph, v.newPurgeSubject(workspaceID, main.Name, main.BeforeGeneration, remoteEpoch), main)
	holders = v.listHoldingWorkspaces(scope, main)
	holders.IsUnknownName = bytes.Equal(workspaceID, hashName(main.Name))
	finishIndexes := v.listFinishIndexes(scope, main)
	// A lost workspace may have had the name of a later one.
	if global.FenceIndex > 0 && (scope.purged.CreatedIndex <= global.FenceIndex || main.BeforeGeneration == allGenerations || v.isRemote(workspaceID)) {
		discard := v.getLostHistoryPurge(global)
		holders.HasUnknownExecutors, holders.HasLostHistory = global.ExecutorsConfirmedIndex <= global.FenceIndex, discard == nil
		if discard != nil {
			finishIndexes = append(finishIndexes, discard.FinishIndex)
		}
	}
	slices.Sort(finishIndexes)
	if holders.StorageIndex = slices.Max(finishIndexes); finishIndexes[0] == 0 {
		holders.StorageIndex = allGenerations
	}
	for name, value := range v.scan(makeKey(tableSession), nil) {
		if session := decodeRecord[pb.SessionRecord](value); !isRevokedOrRestored(session) && !hasErased(session.Erasure, finishIndexes, global) {
			holders.Executors = append(holders.Executors, string(name))
		}
	}
	return holders, nil
}

// listFinishIndexes returns the finish_index of each erasure that the purge waits for, or 0 for one that is pending or has not started.
func (v *View) listFinishIndexes(scope *purgeScope, main *pb.PurgeRecord) []uint64 {
	indexes, relatedIDs := []uint64{main.FinishIndex}, slices.Clone(main.BaseIds)
	isBeingRemoved := func(node *relative) bool {
		return node.workspace.GetStatus() == statusPurging && (scope.descendants[node] || scope.unknownOrigins[node])
	}
	if !scope.isCoveredBy(main, v.getGlobal()) || len(scope.graph.selectNodes(isBeingRemoved)) > 0 {
		indexes = append(indexes, 0)
	}
	for _, copied := range main.Copies {
		relatedIDs = append(relatedIDs, copied.WorkspaceId)
	}
	for _, relatedID := range relatedIDs {
		if record := v.getPurge(relatedID); record != nil {
			indexes = append(indexes, record.FinishIndex)
		} else if v.getWorkspace(relatedID).GetCopiesPurgedContent() {
			indexes = append(indexes, 0)
		}
	}
	for holder := range scope.holders {
		if record := v.getPurge(holder.id); record != nil {
			indexes = append(indexes, record.FinishIndex)
		}
	}
	return indexes
}

// hasErased reports whether progress, which may be nil, covers each of the sorted finishIndexes.
// A session without content at rest reports the largest index, which also covers a pending purge.
func hasErased(progress *pb.ErasureProgress, finishIndexes []uint64, global *pb.GlobalRecord) bool {
	isFinished := finishIndexes[0] != 0 || progress.GetCounter().GetPurgeIndex() == math.MaxUint64
	isAwaited := func(index uint64) bool { _, isFound := slices.BinarySearch(finishIndexes, index); return isFound }
	return isCurrentHistory(progress.GetCounter(), global) && isFinished &&
		finishIndexes[len(finishIndexes)-1] <= progress.GetCounter().GetPurgeIndex() && !slices.ContainsFunc(progress.PendingIndexes, isAwaited)
}

// listHoldingWorkspaces names a hidden workspace by the checkpoints that keep it. The forks that keep it are its descendants.
func (v *View) listHoldingWorkspaces(scope *purgeScope, record *pb.PurgeRecord) (holders ContentHolders) {
	if scope.hasUnknownSource {
		holders.UnknownOrigins = []string{record.Name}
	}
	for _, node := range scope.graph {
		switch workspace := node.workspace; {
		case workspace == nil || workspace.Status == statusPurging:
		case !scope.holders[node] && !v.keepsHiddenContent(workspace, record):
			if scope.unknownOrigins[node] {
				holders.UnknownOrigins = append(holders.UnknownOrigins, node.getName())
			}
		case workspace.Status != statusHidden:
			holders.Forks = append(holders.Forks, node.getName())
		default:
			for checkpointID := range v.scan(makeKey(tableCheckpoint, workspace.Id), nil) {
				holders.Checkpoints = append(holders.Checkpoints, id.Workspace(checkpointID).String())
			}
		}
	}
	for _, names := range []*[]string{&holders.Forks, &holders.UnknownOrigins, &holders.Checkpoints} {
		slices.Sort(*names)
		*names = slices.Compact(*names)
	}
	return holders
}

// keepsHiddenContent reports whether fork keeps a base of the purged workspace that no name leads to, and hides a file of that base.
// What a fork of such a base still shows is not purged content.
func (v *View) keepsHiddenContent(fork *pb.WorkspaceRecord, record *pb.PurgeRecord) bool {
	if record.BeforeGeneration != allGenerations {
		return bytes.Equal(fork.Id, record.WorkspaceId) && v.hidesPurgedRows(fork)
	}
	for index, base := range fork.Bases {
		if containsID(record.BaseIds, base.WorkspaceId) && v.hidesInheritedContent(fork, fork.Head, index) {
			return true
		}
	}
	return false
}

// hidesPurgedRows reports whether a fork's purged generations had content that stays in a base which only forks can read.
func (v *View) hidesPurgedRows(fork *pb.WorkspaceRecord) bool {
	// A base may have been hidden or purged since the purge of the fork.
	isUnreadable := func(reference *pb.BaseReference) bool {
		base := v.getWorkspace(reference.WorkspaceId)
		return base.GetStatus() == statusHidden || reference.Generation < base.GetPurgedBefore()
	}
	return fork.PurgedBefore <= fork.Head && slices.ContainsFunc(fork.Bases, isUnreadable) && v.hidesInheritedContent(fork, fork.PurgedBefore, 0)
}

// hidesInheritedContent reports whether a generation of fork lacks the content of a file in its base at baseIndex.
func (v *View) hidesInheritedContent(fork *pb.WorkspaceRecord, generation uint64, baseIndex int) bool {
	rows, baseRows := v.openRows(fork), v.openRows(&pb.WorkspaceRecord{Bases: fork.Bases[baseIndex:]})
	defer rows.close()
	defer baseRows.close()
	for path := range rows.scanUpperPaths(nil, 1+baseIndex) {
		own, _ := rows.advance(path, generation)
		if inherited := baseRows.findInherited(path).GetEntry().GetChunks(); len(inherited) > 0 && !bytes.Equal(inherited, own.GetEntry().GetChunks()) {
			return true
		}
	}
	return false
}
