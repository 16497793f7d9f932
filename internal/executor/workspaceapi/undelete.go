package workspaceapi

import (
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *Service) Undelete(ctx context.Context, request *pb.UndeleteRequest) (*pb.WorkspaceInfo, error) {
	undeletion := &pb.UndeleteWorkspace{Workspace: request.GetWorkspace(), WorkspaceId: request.GetWorkspaceId(), NewName: request.GetNewName()}
	command := &pb.Command{Operation: &pb.Command_UndeleteWorkspace{UndeleteWorkspace: undeletion}}
	result, err := s.storage.Submit(ctx, command)
	// Storage finds by name only the workspace that was deleted last, and that one may have been recovered under another name.
	if apierror.HasCode(err, apierror.NotFound) && len(undeletion.GetWorkspaceId()) == 0 {
		if newest, listErr := s.findLastDeleted(ctx, request.GetWorkspace()); listErr != nil {
			return nil, listErr
		} else if newest != nil {
			undeletion.WorkspaceId = newest.GetId()
			result, err = s.storage.Submit(ctx, command)
		}
	}
	if err == nil && undeletion.GetNewName() != "" {
		s.writer.RecordCachedName(result.GetWorkspace())
	}
	return result.GetWorkspace(), err
}

// findLastDeleted returns nil if no workspace of that name can be recovered.
func (s *Service) findLastDeleted(ctx context.Context, name string) (newest *pb.WorkspaceInfo, _ error) {
	for request := (&pb.ListWorkspacesRequest{Deleted: true, Prefix: name}); ; {
		page, err := s.ListWorkspaces(ctx, request)
		for _, info := range page.GetWorkspaces() {
			if request.AfterId = info.GetId(); info.GetName() == name && (newest == nil || info.GetDeletedNs() > newest.GetDeletedNs()) {
				newest = info
			}
		}
		if !page.GetMore() {
			return newest, err
		}
	}
}
