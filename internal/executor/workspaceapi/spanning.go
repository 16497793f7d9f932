package workspaceapi

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// This file has the listings, and the calls that can name workspaces of two cells.

// listCells returns the page of list from each cell that can have a name with this prefix. It fails unless all of them answer.
func listCells[Request, Page any](
	ctx context.Context, r *Router, prefix string, request Request, list func(*Service, context.Context, Request) (Page, error),
) ([]Page, error) {
	return cellclient.CallCurrent(ctx, r.cells, prefix, manifest.GetNamespace(prefix) == "", func(ctx context.Context, cell *cellclient.Cell) (Page, error) {
		return list(r.GetService(cell.Index), ctx, request)
	})
}

// MergePages joins one page of each cell. getItems returns a page's sorted items and, if it ended before its last one, the last key that it read.
// The result has every item up to the lowest key at which a page with more ends. That key is nil if no page has more.
func MergePages[Page interface{ GetMore() bool }, Item any](
	pages []Page, getItems func(Page) (items []Item, lastKey string), getKey func(Item) []byte,
) (items []Item, lastKey []byte) {
	for _, page := range pages {
		pageItems, pageKey := getItems(page)
		if items = append(items, pageItems...); !page.GetMore() {
			continue
		}
		if pageKey == "" {
			pageKey = string(getKey(pageItems[len(pageItems)-1]))
		}
		if lastKey == nil || pageKey < string(lastKey) {
			lastKey = []byte(pageKey)
		}
	}
	items = slices.DeleteFunc(items, func(item Item) bool { return lastKey != nil && bytes.Compare(getKey(item), lastKey) > 0 })
	slices.SortFunc(items, func(a, b Item) int { return bytes.Compare(getKey(a), getKey(b)) })
	return items, lastKey
}

func (r *Router) ListWorkspaces(ctx context.Context, request *pb.ListWorkspacesRequest) (*pb.ListWorkspacesResponse, error) {
	if request.GetDeleted() && (len(request.GetLabels()) > 0 || request.GetLimit() != 0 || request.GetAfter() != "") {
		return nil, apierror.New(apierror.InvalidArgument, "a listing of deleted workspaces takes only prefix and after_id, and no labels, limit or after")
	}
	pages, err := listCells(ctx, r, request.GetPrefix(), request, (*Service).ListWorkspaces)
	if err != nil {
		return nil, err
	} else if len(pages) == 1 {
		return pages[0], nil
	}
	getKey := func(info *pb.WorkspaceInfo) []byte { return []byte(info.GetName()) }
	if request.GetDeleted() {
		getKey = (*pb.WorkspaceInfo).GetId
	}
	workspaces, lastKey := MergePages(pages, func(page *pb.ListWorkspacesResponse) ([]*pb.WorkspaceInfo, string) {
		return page.GetWorkspaces(), page.GetNextAfter()
	}, getKey)
	if limit := int(request.GetLimit()); limit != 0 && len(workspaces) > limit {
		workspaces, lastKey = workspaces[:limit], getKey(workspaces[limit-1])
	}
	response := &pb.ListWorkspacesResponse{Workspaces: workspaces, More: lastKey != nil}
	if !request.GetDeleted() {
		response.NextAfter = string(lastKey)
	}
	return response, nil
}

func (r *Router) ListUsage(ctx context.Context, request *pb.ListUsageRequest) (*pb.ListUsageResponse, error) {
	if request.GetWorkspace() != "" {
		return routeUnary(ctx, r, request, (*Service).ListUsage)
	}
	pages, err := listCells(ctx, r, request.GetPrefix(), request, (*Service).ListUsage)
	workspaces, lastKey := MergePages(pages, func(page *pb.ListUsageResponse) ([]*pb.WorkspaceUsage, string) { return page.GetWorkspaces(), "" },
		func(usage *pb.WorkspaceUsage) []byte { return []byte(usage.GetWorkspace()) })
	return &pb.ListUsageResponse{Workspaces: workspaces, More: lastKey != nil}, err
}

func (r *Router) ListQuotas(ctx context.Context, request *pb.ListQuotasRequest) (*pb.ListQuotasResponse, error) {
	pages, err := listCells(ctx, r, request.GetPrefix(), request, (*Service).ListQuotas)
	quotas, lastKey := MergePages(pages, func(page *pb.ListQuotasResponse) ([]*pb.Quota, string) { return page.GetQuotas(), "" },
		func(quota *pb.Quota) []byte { return []byte(quota.GetPrefix()) })
	return &pb.ListQuotasResponse{Quotas: quotas, More: lastKey != nil}, err
}

// SetQuota assigns the prefix's namespace, because a quota is stored with the workspaces that it counts.
func (r *Router) SetQuota(ctx context.Context, request *pb.SetQuotaRequest) (*pb.Quota, error) {
	return routeNew(ctx, r, request.GetPrefix(), func(s *Service) (*pb.Quota, error) { return s.SetQuota(ctx, request) })
}

func (r *Router) CreateNamespace(ctx context.Context, request *pb.CreateNamespaceRequest) (*pb.Namespace, error) {
	cell, err := r.cells.CreateNamespace(ctx, &pb.AssignNamespace{Name: request.GetName(), Cell: request.Cell})
	if err != nil {
		return nil, err
	} else if request.Cell != nil && int(request.GetCell()) != cell.Index {
		return nil, apierror.New(apierror.AlreadyExists, "namespace %q is in cell %d, and a namespace never moves", request.GetName(), cell.Index)
	}
	return &pb.Namespace{Name: request.GetName(), Cell: uint32(cell.Index)}, nil
}

func (r *Router) ListNamespaces(ctx context.Context, request *pb.ListNamespacesRequest) (*pb.ListNamespacesResponse, error) {
	if err := r.cells.GetFirst().Storage.RequireVersion(ctx, format.StateVersion4, "a list of namespaces"); err != nil {
		return nil, err
	}
	return cellclient.Read(ctx, r.cells.GetFirst(), storageAPI.ListNamespaces, request)
}

func (r *Router) DeleteCheckpoint(ctx context.Context, request *pb.DeleteCheckpointRequest) (*pb.CheckpointInfo, error) {
	checkpointID, err := ParseCheckpointID(request.GetCheckpoint())
	if err != nil {
		return nil, err
	}
	cell, err := r.cells.FindCurrentByID(ctx, checkpointID.Bytes())
	if err != nil {
		return nil, err
	}
	return r.GetService(cmp.Or(cell, r.cells.GetFirst()).Index).DeleteCheckpoint(ctx, request)
}

func (r *Router) LookupCommit(ctx context.Context, request *pb.LookupCommitRequest) (*pb.LookupCommitResponse, error) {
	return Route(ctx, r, cmp.Or(request.GetToFork(), request.GetWorkspace()), func(s *Service) (*pb.LookupCommitResponse, error) {
		return s.LookupCommit(ctx, request)
	})
}

func (r *Router) Undelete(ctx context.Context, request *pb.UndeleteRequest) (workspace *pb.WorkspaceInfo, _ error) {
	renamed := cellclient.Operand{Name: cmp.Or(request.GetNewName(), request.GetWorkspace()), IsNew: request.GetNewName() != "", PrefersFirst: true}
	err := r.cells.RouteAll(ctx, []cellclient.Operand{{Name: request.GetWorkspace()}, renamed}, func(cells []*cellclient.Cell) (err error) {
		if cells[0] != cells[1] {
			return apierror.New(apierror.InvalidArgument, "workspace %q is in cell %d, and the new name in cell %d: undelete it in its own cell, and then fork it",
				request.GetWorkspace(), cells[0].Index, cells[1].Index)
		}
		workspace, err = r.GetService(cells[0].Index).Undelete(ctx, request)
		return err
	})
	return workspace, err
}

func (r *Router) Merge(ctx context.Context, request *pb.MergeRequest) (*pb.CommitResponse, error) {
	if request.GetFork() != "" && manifest.GetNamespace(request.GetFork()) != manifest.GetNamespace(request.GetWorkspace()) {
		fork, forkErr := r.GetWorkspace(ctx, request.GetFork())
		source, err := r.GetWorkspace(ctx, request.GetWorkspace())
		if err := cmp.Or(forkErr, err); err != nil {
			return nil, err
		} else if id.GetCell(fork.GetId()) != id.GetCell(source.GetId()) {
			return nil, apierror.New(apierror.InvalidArgument, "workspace %q is in cell %d and workspace %q in cell %d, and a merge needs both in one: "+
				"copy the changes, as with `snapws diff --patch`", fork.GetName(), id.GetCell(fork.GetId()), source.GetName(), id.GetCell(source.GetId()))
		}
	}
	return routeUnary(ctx, r, request, (*Service).Merge)
}
