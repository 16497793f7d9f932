package state

import (
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// maxUsagePageLength keeps a page of the longest names below maxPageBytes.
const maxUsagePageLength = 3000

func (t *transaction) setMaxBytes(update *pb.SetMaxBytes) (*pb.Result, error) {
	workspace, err := t.findWorkspace(update.Workspace)
	if err != nil {
		return nil, err
	}
	if update.MaxBytes < 0 {
		return nil, apierror.New(apierror.InvalidArgument, "max_bytes is %d, expected 0 or more", update.MaxBytes)
	}
	workspace.MaxBytes = update.MaxBytes
	t.saveWorkspace(workspace)
	return &pb.Result{Workspace: t.describeWithLabels(workspace)}, nil
}

// checkMaxBytes judges the totals of the next generation against the head, so concurrent commits cannot pass the limit together.
func checkMaxBytes(workspace *pb.WorkspaceRecord, next *pb.Totals) error {
	if current := workspace.Totals.GetTotalBytes(); workspace.MaxBytes > 0 && next.TotalBytes > max(workspace.MaxBytes, current) {
		return apierror.New(apierror.LimitExceeded, "the commit would grow workspace %q from %d to %d bytes, and its max_bytes is %d",
			workspace.Name, current, next.TotalBytes, workspace.MaxBytes)
	}
	return nil
}

// measureStoredBytes reads what WorkspaceRecord.stored_bytes counts.
func (s *store) measureStoredBytes(workspaceID []byte) (byteCount int64) {
	for packID := range s.scan(makeKey(tablePackReference, workspaceID), nil) {
		byteCount += s.getPack(packID).Pack.Size
	}
	for _, value := range s.scan(makeKey(tableInlineChunk, workspaceID), nil) {
		byteCount += int64(len(value[8:]))
	}
	return byteCount
}

func (s *store) describeUsage(workspace *pb.WorkspaceRecord) *pb.WorkspaceUsage {
	usage := &pb.WorkspaceUsage{
		Workspace: workspace.Name, EntryCount: workspace.Totals.GetEntryCount(), LogicalBytes: workspace.Totals.GetTotalBytes(), StoredBytes: workspace.StoredBytes,
		CheckpointBytes: s.getCheckpointBytes(workspace.Id), MetadataBytes: sumMetadataBytes(workspace),
	}
	if !workspace.HasKeyedSum {
		usage.StoredBytes = s.measureStoredBytes(workspace.Id)
	}
	return usage
}

// ListUsage returns one page of the live workspaces by name, or the requested one.
func (v *View) ListUsage(request *pb.ListUsageRequest) (_ *pb.ListUsageResponse, err error) {
	defer catchFailure(&err)
	response := &pb.ListUsageResponse{}
	if request.GetWorkspace() != "" {
		workspace, err := v.findWorkspace(request.Workspace)
		if err != nil {
			return nil, err
		}
		response.Workspaces = append(response.Workspaces, v.describeUsage(workspace))
		return response, nil
	}
	for _, workspaceID := range v.scanNames(tableName, request.GetPrefix(), request.GetAfter()) {
		if response.More = len(response.Workspaces) == maxUsagePageLength; response.More {
			break
		}
		response.Workspaces = append(response.Workspaces, v.describeUsage(v.getWorkspace(workspaceID)))
	}
	return response, nil
}
