package state

import (
	"cmp"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// A mount and the mounts that resume its checkpoints form a copy group. tableChangeSet has a row for each commit of a group,
// and since version 4 a commit is refused if its sender lacks one of those. So only the copy that commits first can go on.

func (s *store) listSupersededGroups(workspaceID []byte, groupIDs [][]byte, epoch uint64) (supersededIDs [][]byte, _ error) {
	if err := checkLimit("the number of copy groups", len(groupIDs), MaxListLength); err != nil {
		return nil, err
	}
	for _, groupID := range groupIDs {
		if err := validateID("the ID of a copy group", groupID); err != nil {
			return nil, err
		}
		for range s.scan(makeKey(tableChangeSet, workspaceID, groupID), encodeNumber(epoch+1)) {
			supersededIDs = append(supersededIDs, slices.Clone(groupID))
			break
		}
	}
	return supersededIDs, nil
}

// checkCopyEpoch runs in every log entry of a commit, so also in the one that publishes it.
func (t *transaction) checkCopyEpoch(workspace *pb.WorkspaceRecord, commit *pb.Commit) error {
	if commit.CopyEpoch == 0 || !t.isActive(format.StateVersion4) {
		return nil
	}
	supersededIDs, err := t.listSupersededGroups(workspace.Id, commit.ChangeSetIds, commit.CopyEpoch)
	if len(supersededIDs) > 0 {
		return apierror.New(apierror.Superseded, "copy group %x has a commit after generation %d", supersededIDs[0], commit.CopyEpoch)
	}
	return err
}

// CheckCopyGroups is checkCopyEpoch for a rebase. The mount may have lost its pin, so collection may have removed the rows.
func (v *View) CheckCopyGroups(request *pb.CheckCopyGroupsRequest) (_ *pb.CheckCopyGroupsResponse, err error) {
	defer catchFailure(&err)
	workspace, workspaceErr := v.findWorkspaceByID(request.GetWorkspaceId())
	supersededIDs, err := v.listSupersededGroups(workspace.GetId(), request.GetCopyGroupIds(), request.GetCopyEpoch())
	if err := cmp.Or(workspaceErr, err); err != nil {
		return nil, err
	}
	return &pb.CheckCopyGroupsResponse{
		SupersededIds: supersededIDs, IsHistoryCollected: request.GetCopyEpoch() < v.findOldestGeneration(workspace), HeadGeneration: workspace.Head,
	}, nil
}

func (s *store) findOldestGeneration(workspace *pb.WorkspaceRecord) uint64 {
	for suffix := range s.scan(makeKey(tableGeneration, workspace.Id), nil) {
		return decodeNumber(suffix)
	}
	return 0
}
