package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// NewPurgeCounter accepts a nil global.
func NewPurgeCounter(global *pb.GlobalRecord) *pb.PurgeCounter {
	return &pb.PurgeCounter{PurgeIndex: global.GetPurgeIndex(), FenceIndex: global.GetFenceIndex(), ClusterEpoch: global.GetClusterEpoch()}
}

func isCurrentHistory(counter *pb.PurgeCounter, global *pb.GlobalRecord) bool {
	return counter != nil && counter.FenceIndex == global.FenceIndex && bytes.Equal(counter.ClusterEpoch, global.ClusterEpoch)
}

// ListCachePurges tells an executor which parts of its cache each purge concerns.
func (v *View) ListCachePurges(request *pb.ListCachePurgesRequest) (_ *pb.ListCachePurgesResponse, err error) {
	defer catchFailure(&err)
	global := v.getGlobal()
	if !isCurrentHistory(request.GetCounter(), global) {
		return nil, apierror.New(apierror.Conflict, "the purge counter predates a loss or restore of storage")
	}
	page, err := v.ListPurges(request.AfterIndex)
	if err := cmp.Or(err, requireVersion4(global)); err != nil {
		return nil, err
	}
	response := &pb.ListCachePurgesResponse{LastIndex: min(page.LastIndex, request.Counter.PurgeIndex)}
	isCached, removedIDs := map[string]bool{}, map[string][][]byte{}
	for _, cacheID := range request.CacheIds {
		isCached[string(cacheID)] = true
		if v.getWorkspace(cacheID) != nil { // If it is a holder, its removal starts the purge again.
			continue
		}
		ancestorIDs, isComplete := v.listAncestorIDs(cacheID)
		if !isComplete {
			response.UnknownCacheIds = append(response.UnknownCacheIds, cacheID)
		}
		delete(ancestorIDs, string(cacheID))
		for ancestorID := range ancestorIDs {
			removedIDs[ancestorID] = append(removedIDs[ancestorID], cacheID)
		}
	}
	if page.IsIncomplete {
		response.Purges = []*pb.CachePurge{{CacheIds: request.CacheIds}}
	}
	var budget pageBudget
	for _, record := range page.Purges {
		purge := &pb.CachePurge{FinishIndex: record.FinishIndex, CacheIds: request.CacheIds}
		if !record.CoversAll {
			purge.CacheIds = slices.DeleteFunc(slices.Concat([][]byte{record.WorkspaceId, record.RootId}, removedIDs[string(record.WorkspaceId)]),
				func(cacheID []byte) bool { return !isCached[string(cacheID)] })
		}
		if record.BeforeGeneration == allGenerations && global.FenceIndex > 0 && record.RequestedIndex > global.FenceIndex {
			purge.LostName = record.Name
		}
		if record.FinishIndex > response.LastIndex || !budget.add(purge, maxPageLength) {
			response.LastIndex = min(response.LastIndex, record.FinishIndex-1)
			break
		}
		response.Purges = append(response.Purges, purge)
	}
	return response, nil
}

// listAncestorIDs returns a set that includes workspaceID. It is nil, and isComplete is false, if the origin of any of them is unknown.
func (v *View) listAncestorIDs(workspaceID []byte) (ancestorIDs map[string]bool, isComplete bool) {
	ancestorIDs = map[string]bool{string(workspaceID): true}
	for pendingIDs := [][]byte{workspaceID}; len(pendingIDs) > 0; pendingIDs = pendingIDs[1:] {
		record := v.getAncestry(pendingIDs[0])
		if record == nil || record.UnknownBeforeIndex > 0 {
			return nil, false
		}
		for _, parent := range record.Parents {
			if !ancestorIDs[string(parent.WorkspaceId)] {
				ancestorIDs[string(parent.WorkspaceId)], pendingIDs = true, append(pendingIDs, parent.WorkspaceId)
			}
		}
	}
	return ancestorIDs, true
}

// CheckGenerations tells an executor which of its cached generations it may keep.
func (v *View) CheckGenerations(request *pb.CheckGenerationsRequest) (_ *pb.CheckGenerationsResponse, err error) {
	defer catchFailure(&err)
	global, response := v.getGlobal(), &pb.CheckGenerationsResponse{}
	if err := cmp.Or(requireVersion4(global), checkLimit("the number of generations", len(request.GetGenerations()), MaxListLength)); err != nil {
		return nil, err
	}
	for _, cached := range request.GetGenerations() {
		response.Statuses = append(response.Statuses, v.getGenerationStatus(global, cached))
	}
	return response, nil
}

// getGenerationStatus cannot distinguish a lost generation from a collected one that had its number, and takes both for lost.
func (v *View) getGenerationStatus(global *pb.GlobalRecord, cached *pb.CachedGeneration) pb.GenerationStatus {
	workspace, _ := v.findWorkspaceByID(cached.GetWorkspaceId()) // It is nil unless the workspace is readable.
	if workspace != nil {
		record, err := v.findGeneration(workspace, cached.Generation)
		if err == nil && (len(cached.Digest) == 0 || bytes.Equal(record.Info.Digest, cached.Digest)) {
			return pb.GenerationStatus_GENERATION_STATUS_RETAINED
		}
	}
	switch ancestry := v.getAncestry(cached.GetWorkspaceId()); {
	case global.FenceIndex == 0 || v.getLostHistoryPurge(global) != nil || v.getPurge(cached.GetWorkspaceId()).GetRequestedIndex() > global.FenceIndex:
		return pb.GenerationStatus_GENERATION_STATUS_DROPPED
	case workspace == nil && (ancestry == nil || ancestry.IsUnrecorded):
		return pb.GenerationStatus_GENERATION_STATUS_WORKSPACE_LOST
	case workspace == nil || cached.Generation < workspace.PurgedBefore || ancestry.GetCreatedIndex() > global.FenceIndex:
		return pb.GenerationStatus_GENERATION_STATUS_DROPPED
	default:
		return pb.GenerationStatus_GENERATION_STATUS_LOST
	}
}
