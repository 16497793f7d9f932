package state

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A fork into another cell brings the AncestryRecords of all of its ancestors, which that cell keeps like those of its erased workspaces.
// A purge is then repeated in every cell, under the same ID, and finds its holders there by the usual rules.
// A cell without a descendant erases too, because a fork that it refused is in its log and has no record.
// The log indexes in a record are those of the cell that its ID names. Since version 4.

// maxCopiedAncestors bounds the work of one such fork (I4).
const maxCopiedAncestors = 4096

func isSameCell(a, b *relative) bool { return id.GetCell(a.id) == id.GetCell(b.id) }

func (s *store) isRemote(workspaceID []byte) bool { return s.checkWorkspaceCell(workspaceID) != nil }

// ListAncestors returns the records that a fork of source brings into another cell.
func (v *View) ListAncestors(source *pb.CreationSource) (_ *pb.ListAncestorsResponse, err error) {
	defer catchFailure(&err)
	global := v.getGlobal()
	if err := requireVersion4(global); err != nil {
		return nil, err
	}
	response, isListed := &pb.ListAncestorsResponse{}, map[string]bool{}
	for pendingIDs := [][]byte{source.GetWorkspaceId()}; len(pendingIDs) > 0; pendingIDs = pendingIDs[1:] {
		workspaceID := pendingIDs[0]
		record := v.getAncestry(workspaceID)
		if record == nil && len(isListed) == 0 {
			record = newUnrecordedAncestry(source, global.Index)
		}
		if record == nil || isListed[string(workspaceID)] {
			continue
		}
		isListed[string(workspaceID)], record.Name = true, cmp.Or(v.getWorkspace(workspaceID).GetName(), record.Name)
		response.Ancestors = append(response.Ancestors, &pb.Ancestor{WorkspaceId: workspaceID, Record: record})
		for _, parent := range record.Parents {
			pendingIDs = append(pendingIDs, parent.WorkspaceId)
		}
	}
	return response, checkLimit("the number of ancestors of a fork into another cell", len(response.Ancestors), maxCopiedAncestors)
}

func validateAncestors(ancestors ...*pb.Ancestor) error {
	err := checkLimit("the number of ancestors", len(ancestors), maxCopiedAncestors)
	for _, ancestor := range ancestors {
		parents := ancestor.GetRecord().GetParents()
		err = cmp.Or(err, validateID("the ID of an ancestor", ancestor.GetWorkspaceId()), checkLimit("the number of sources", len(parents), maxParentCount))
		for _, parent := range parents {
			err = cmp.Or(err, validateID("the workspace_id of a parent", parent.WorkspaceId))
		}
	}
	return err
}

// saveAncestors replaces no record of this cell's own workspaces.
func (t *transaction) saveAncestors(ancestors ...*pb.Ancestor) {
	for _, ancestor := range ancestors {
		stored := t.getAncestry(ancestor.WorkspaceId)
		if ancestor.Record != nil && (stored == nil || t.isRemote(ancestor.WorkspaceId) && !proto.Equal(stored, ancestor.Record)) {
			t.saveRemovedAncestry(ancestor.WorkspaceId, ancestor.Record)
		}
	}
}

// recordRemoteFork keeps fork like the record of an erased workspace. After a loss in its cell, a purge finds it by its name.
func (t *transaction) recordRemoteFork(fork *pb.Ancestor) (*pb.Result, error) {
	if !t.isActive(format.StateVersion5) {
		return nil, newUnknownOperationError()
	} else if err := cmp.Or(validateAncestors(fork), manifest.ValidateName("workspace", fork.GetRecord().GetName())); err != nil {
		return nil, err
	} else if !t.isRemote(fork.WorkspaceId) {
		return nil, apierror.New(apierror.InvalidArgument, "ID %.16x is not that of another cell's workspace", fork.WorkspaceId)
	}
	t.saveAncestors(fork)
	return &pb.Result{}, nil
}

// PlanRemotePurge is PlanPurge for a purge that another cell has applied.
func (v *View) PlanRemotePurge(purge *pb.RemotePurge) (_ *pb.PurgePlan, err error) {
	defer catchFailure(&err)
	graph, err := v.readAncestryGraph()
	if err := cmp.Or(err, validateAncestors(purge.GetSubject())); err != nil {
		return nil, err
	}
	workspaceID, global := purge.Subject.WorkspaceId, v.getGlobal()
	if purge.Subject.Record != nil {
		graph.setRecord(workspaceID, purge.Subject.Record)
	}
	record := v.getPurge(workspaceID)
	before := max(purge.BeforeGeneration, record.GetBeforeGeneration()) // The subject's cell may have lost an earlier purge.
	scope := newPurgeScope(graph, v.newPurgeSubject(workspaceID, purge.Name, before, purge.ClusterEpoch), record)
	minIndexes := make([]uint64, len(purge.UploadSourceIds))
	copy(minIndexes, purge.MinUploadIndexes)
	for position, sourceID := range purge.UploadSourceIds {
		scope.uploadSources.add(graph.getOrAdd(sourceID), minIndexes[position])
	}
	scope.hasExpiredAncestor = global.FormatVersion >= format.StateVersion5 && slices.ContainsFunc(purge.AncestorIds, func(ancestorID []byte) bool {
		ancestor := v.getWorkspace(ancestorID)
		return !v.isRemote(ancestorID) && (ancestor == nil || ancestor.Status == statusPurging)
	})
	plan := &pb.PurgePlan{WorkspaceId: workspaceID}
	if plan.Operation = v.planPurgeOperation(scope, purge.Name, before, record); plan.Operation != nil {
		plan.Operation.RemoteSubject = purge.Subject
	}
	return plan, nil
}

// openRemoteSubject returns the stand-in for a workspace that another cell has purged.
func (t *transaction) openRemoteSubject(purge *pb.PurgeWorkspace) (*pb.WorkspaceRecord, error) {
	if err := cmp.Or(validateAncestors(purge.RemoteSubject), manifest.ValidateName("workspace", purge.Name)); err != nil {
		return nil, err
	} else if !bytes.Equal(purge.RemoteSubject.WorkspaceId, purge.WorkspaceId) || t.getWorkspace(purge.WorkspaceId) != nil {
		return nil, apierror.New(apierror.InvalidArgument, "ID %.16x is not that of another cell's workspace", purge.WorkspaceId)
	}
	t.saveAncestors(purge.RemoteSubject)
	before := max(purge.BeforeGeneration, t.getPurge(purge.WorkspaceId).GetBeforeGeneration())
	return &pb.WorkspaceRecord{Id: purge.WorkspaceId, Name: purge.Name, Head: allGenerations, PurgedBefore: before}, nil
}
