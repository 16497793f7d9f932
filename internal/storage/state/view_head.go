package state

import (
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// ReadHead describes the newest generation of an open mount's workspace as OpenMount would, and pins nothing.
func (v *View) ReadHead(request *pb.ReadHeadRequest) (_ *pb.Result, err error) {
	defer catchFailure(&err)
	if err := validateID("mount_id", request.GetMountId()); err != nil {
		return nil, err
	}
	t := &transaction{store: v.store, global: v.getGlobal()}
	mount := t.getMount(request.GetMountId())
	if mount == nil || t.isFenced(mount.Session, mount.Id) {
		return nil, apierror.New(apierror.BaseExpired, "mount %x no longer pins its base: its lease expired, or storage recovered from a loss", request.GetMountId())
	}
	workspace := t.getWorkspace(mount.WorkspaceId)
	result := t.describeMount(workspace, t.getGeneration(workspace, workspace.Head))
	result.Index = t.global.Index
	return result, nil
}

// getMountBase returns the newest generation that the mount has seen in full: the one that it pins, or that of its last live rebase.
func (e *editor) getMountBase() uint64 { return max(e.mount.GetGeneration(), e.rebasedGeneration) }

// ReadHeadTotals costs one read for each workspace.
func (v *View) ReadHeadTotals(request *pb.ReadHeadTotalsRequest) (_ *pb.ReadHeadTotalsResponse, err error) {
	const maxWorkspaceCount = 1024
	defer catchFailure(&err)
	if count := len(request.GetWorkspaceIds()); count > maxWorkspaceCount {
		return nil, apierror.New(apierror.InvalidArgument, "workspace_ids has %d elements, and the limit is %d", count, maxWorkspaceCount)
	}
	response := &pb.ReadHeadTotalsResponse{}
	for _, workspaceID := range request.GetWorkspaceIds() {
		if workspace := v.getWorkspace(workspaceID); workspace != nil {
			response.Heads = append(response.Heads, &pb.HeadTotals{
				WorkspaceId: workspaceID, Generation: workspace.GetHead(),
				TotalBytes: workspace.GetTotals().GetTotalBytes(), ChangeCount: workspace.GetTotals().GetChangeCount(),
			})
		}
	}
	return response, nil
}
