package client

import (
	"cmp"
	"context"
	"iter"
	"math"
	"strings"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// Workspace is a workspace and its newest generation.
type Workspace struct {
	Name       string `json:"workspace"`
	Generation uint64 `json:"generation"`
	// ExpiresTime is zero unless the workspace is a fork with a TTL.
	ExpiresTime time.Time `json:"expires_time,omitzero"`
	// Source and SourceGeneration are what Fork made the workspace from, since format version 4. Source is the name at that time.
	Source           string `json:"source,omitempty"`
	SourceGeneration uint64 `json:"source_generation,omitempty"`
	// Only a listing sets the remaining fields. CreatedTime is zero if generation 1 was collected before format version 4.
	Labels      map[string]string `json:"labels,omitzero"`
	CreatedTime time.Time         `json:"created_time,omitzero"`
	CommitTime  time.Time         `json:"commit_time,omitzero"`
}

// convertOptionalTime returns the zero time for 0.
func convertOptionalTime(nanoseconds int64) time.Time {
	if nanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, nanoseconds).UTC()
}

func convertWorkspace(info *pb.WorkspaceInfo) Workspace {
	return Workspace{
		Name: info.GetName(), Generation: info.GetGeneration(), ExpiresTime: convertOptionalTime(info.GetExpiresNs()),
		CreatedTime: convertOptionalTime(info.GetCreatedNs()), CommitTime: convertOptionalTime(info.GetCommittedNs()),
		Source: info.GetForkSource().GetWorkspace(), SourceGeneration: info.GetForkSource().GetGeneration(),
	}
}

// WorkspaceFilter selects workspaces. The zero value selects all.
type WorkspaceFilter struct {
	Prefix string
	// Labels must all match. An empty value matches a workspace without that key.
	Labels map[string]string
	// After selects the names that sort after it, such as the last one of a previous listing.
	After string
	// Limit is 0 for no limit.
	Limit int
}

// matches repeats storage's filter, which older releases ignore.
func (o WorkspaceFilter) matches(info *pb.WorkspaceInfo) bool {
	for key, value := range o.Labels {
		if info.GetLabels()[key] != value {
			return false
		}
	}
	return strings.HasPrefix(info.GetName(), o.Prefix)
}

// IterateWorkspaces yields the selected workspaces, sorted by name, and holds one page at a time. An error is the last element.
// Each page is current when it is read, so a workspace that exists throughout is yielded exactly once.
func (c *Client) IterateWorkspaces(ctx context.Context, options WorkspaceFilter) iter.Seq2[Workspace, error] {
	return func(yield func(Workspace, error) bool) {
		if options.Limit < 0 {
			yield(Workspace{}, newError(ErrInvalidArgument, "limit is %d, expected 0 or more", options.Limit))
			return
		}
		request := &pb.ListWorkspacesRequest{Prefix: options.Prefix, Labels: options.Labels, After: options.After}
		for remaining, hasMore := cmp.Or(options.Limit, math.MaxInt), true; hasMore; {
			request.Limit = uint32(min(remaining, math.MaxInt32))
			response, err := query(ctx, c, c.service.ListWorkspaces, request)
			if err != nil {
				yield(Workspace{}, err)
				return
			}
			for _, info := range response.GetWorkspaces() {
				if request.After = info.GetName(); !options.matches(info) {
					continue
				}
				workspace := convertWorkspace(info)
				workspace.Labels = convertLabels(info.GetLabels())
				if remaining--; !yield(workspace, nil) || remaining == 0 {
					return
				}
			}
			request.After, hasMore = cmp.Or(response.GetNextAfter(), request.After), response.GetMore()
		}
	}
}

// ListWorkspaces returns the cluster's workspaces, sorted by name.
func (c *Client) ListWorkspaces(ctx context.Context) ([]Workspace, error) {
	return c.ListWorkspacesWithPrefix(ctx, "")
}

// ListWorkspacesWithPrefix is ListWorkspaces for the names that start with prefix.
func (c *Client) ListWorkspacesWithPrefix(ctx context.Context, prefix string) ([]Workspace, error) {
	workspaces := []Workspace{}
	for workspace, err := range c.IterateWorkspaces(ctx, WorkspaceFilter{Prefix: prefix}) {
		if err != nil {
			return nil, err
		}
		workspaces = append(workspaces, workspace)
	}
	return workspaces, nil
}

// UpdateLabels sets the given labels of a workspace in one step, and keeps its others. An empty value removes its key.
// It returns the workspace's configuration, as GetRules does.
func (c *Client) UpdateLabels(ctx context.Context, workspace string, labels map[string]string) (PathRules, error) {
	stored, err := mutate(ctx, c, c.service.UpdateLabels, &pb.UpdateLabelsRequest{Workspace: workspace, Labels: labels})
	return convertRules(stored), err
}
