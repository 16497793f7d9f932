package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// DeletedWorkspace is a workspace that can be recovered.
type DeletedWorkspace struct {
	Name string `json:"workspace"`
	// ID distinguishes the workspaces that had one name.
	ID          string    `json:"id"`
	Generation  uint64    `json:"generation"`
	DeletedTime time.Time `json:"deleted_time"`
}

// ListDeletedWorkspaces returns the workspaces that were deleted within the retention, sorted by name and then oldest first.
func (c *Client) ListDeletedWorkspaces(ctx context.Context) ([]DeletedWorkspace, error) {
	return c.ListDeletedWorkspacesWithPrefix(ctx, "")
}

// ListDeletedWorkspacesWithPrefix is ListDeletedWorkspaces for the names that start with prefix. One with a slash needs only its namespace's cell.
func (c *Client) ListDeletedWorkspacesWithPrefix(ctx context.Context, prefix string) ([]DeletedWorkspace, error) {
	workspaces := []DeletedWorkspace{}
	for request, hasMore := (&pb.ListWorkspacesRequest{Deleted: true, Prefix: prefix}), true; hasMore; {
		response, err := query(ctx, c, c.service.ListWorkspaces, request)
		if err != nil {
			return nil, err
		}
		for _, info := range response.GetWorkspaces() {
			request.AfterId = info.GetId()
			workspaces = append(workspaces, DeletedWorkspace{
				info.GetName(), hex.EncodeToString(info.GetId()), info.GetGeneration(), time.Unix(0, info.GetDeletedNs()).UTC(),
			})
		}
		hasMore = response.GetMore()
	}
	// An earlier release may ignore the prefix.
	workspaces = slices.DeleteFunc(workspaces, func(w DeletedWorkspace) bool { return !strings.HasPrefix(w.Name, prefix) })
	slices.SortFunc(workspaces, func(a, b DeletedWorkspace) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), a.DeletedTime.Compare(b.DeletedTime))
	})
	return workspaces, nil
}

// parseWorkspaceID returns nil for an empty text.
func parseWorkspaceID(text string) ([]byte, error) {
	if text == "" {
		return nil, nil
	}
	workspaceID, err := id.Parse[id.Workspace](text)
	if err != nil {
		return nil, newError(ErrInvalidArgument, "workspace ID is %q, expected %d hexadecimal digits", text, 2*id.Size)
	}
	return workspaceID.Bytes(), nil
}

// UndeleteOptions configures UndeleteWithOptions.
type UndeleteOptions struct {
	// ID is that of a DeletedWorkspace. The default is the workspace of that name that was deleted last.
	ID string
	// NewName defaults to the name that the workspace had.
	NewName string
}

// Undelete recovers the workspace of this name that was deleted last.
func (c *Client) Undelete(ctx context.Context, workspace string) (Workspace, error) {
	return c.UndeleteWithOptions(ctx, workspace, UndeleteOptions{})
}

// UndeleteWithOptions recovers a deleted workspace, also if its name was reused.
func (c *Client) UndeleteWithOptions(ctx context.Context, workspace string, options UndeleteOptions) (Workspace, error) {
	workspaceID, err := parseWorkspaceID(options.ID)
	if err != nil {
		return Workspace{}, err
	}
	request := &pb.UndeleteRequest{Workspace: workspace, NewName: options.NewName, WorkspaceId: workspaceID}
	info, err := mutate(ctx, c, c.service.Undelete, request)
	return convertWorkspace(info), err
}
