package executor

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// This file has the calls that involve no mount.

type storageAPI = pbconnect.StorageServiceClient

func (s *service) Create(ctx context.Context, request *pb.CreateRequest) (*pb.CreateResponse, error) {
	if err := manifest.ValidateName("workspace", request.GetWorkspace()); err != nil {
		return nil, err
	}
	var capture writeback.CaptureFunc
	if len(request.GetSourceDirectory()) > 0 {
		var err error
		if capture, err = s.newSourceCapture(request.GetSourceDirectory()); err != nil {
			return nil, err
		}
	}
	create := &pb.CreateWorkspace{Name: request.GetWorkspace(), Author: s.getAuthor(ctx)}
	return s.writer.Import(ctx, create, request.GetRequestKey(), path.Clean(string(request.GetSourceDirectory())), capture)
}

func validateTTL(ttlNanos int64) error {
	if ttlNanos < 0 {
		return apierror.New(apierror.InvalidArgument, "the TTL is %v, and must not be negative", time.Duration(ttlNanos))
	}
	return nil
}

func (s *service) Fork(ctx context.Context, request *pb.ForkRequest) (*pb.CreateResponse, error) {
	if err := cmp.Or(manifest.ValidateName("workspace", request.GetSource()), manifest.ValidateName("workspace", request.GetWorkspace())); err != nil {
		return nil, err
	}
	if request.GetTtlNs() != 0 {
		if err := cmp.Or(validateTTL(request.GetTtlNs()), s.storage.RequireVersion(ctx, format.StateVersion2, "a fork with a TTL")); err != nil {
			return nil, err
		}
	}
	fork := &pb.ForkWorkspace{
		TtlNs:  request.GetTtlNs(),
		Source: request.GetSource(), Generation: request.GetGeneration(), Name: request.GetWorkspace(),
		WorkspaceId: id.New[id.Workspace]().Bytes(), Author: s.getAuthor(ctx),
	}
	result, err := s.storage.Submit(ctx, &pb.Command{
		RequestKey: request.GetRequestKey(), RequestDescription: writeback.DescribeFork(fork), Operation: &pb.Command_ForkWorkspace{ForkWorkspace: fork},
	})
	if apierror.HasCode(err, apierror.UploadExpired) {
		err = apierror.New(apierror.Unavailable, "the fork was interrupted: %w", err)
	}
	response := writeback.NewCreateResponse(result)
	response.ExpiresNs = result.GetWorkspace().GetExpiresNs()
	return response, err
}

func (s *service) Restore(ctx context.Context, request *pb.RestoreRequest) (*pb.GenerationResponse, error) {
	if request.GetGeneration() == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "the generation to restore must be at least 1")
	}
	return s.writer.Restore(ctx, request, s.getAuthor(ctx), s.pinRestoredTree)
}

// pinRestoredTree is a writeback.PinFunc.
func (s *service) pinRestoredTree(ctx context.Context, open *pb.OpenMount) (id.Mount, manifest.Tree, error) {
	p, err := s.openPin(ctx, open)
	if err != nil {
		return id.Mount{}, manifest.Tree{}, err
	}
	p.request.AcceptsOrphans = true
	tree, err := s.fetcher.ReadTree(ctx, p.request)
	if err != nil {
		s.session.CloseMount(p.mountID)
	}
	return p.mountID, tree, err
}

func (s *service) Tag(ctx context.Context, request *pb.TagRequest) (*pb.GenerationResponse, error) {
	result, err := s.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_SetTag{SetTag: &pb.SetTag{
		Workspace: request.GetWorkspace(), Name: request.GetName(), Generation: request.GetGeneration(), Delete: request.GetDelete(),
	}}})
	return &pb.GenerationResponse{Generation: result.GetGeneration().GetGeneration()}, err
}

func (s *service) Delete(ctx context.Context, request *pb.WorkspaceRequest) (*pb.WorkspaceInfo, error) {
	deletion := &pb.DeleteWorkspace{Workspace: request.GetWorkspace()}
	result, err := s.submitWhenUnpinned(ctx, &pb.Command{Operation: &pb.Command_DeleteWorkspace{DeleteWorkspace: deletion}})
	return result.GetWorkspace(), err
}

func (s *service) Configure(ctx context.Context, request *pb.ConfigureRequest) (_ *pb.PathRules, err error) {
	var workspace *pb.WorkspaceInfo
	if request.GetRules() != nil {
		workspace, err = s.setRules(ctx, request.GetWorkspace(), request.GetRules(), nil)
	}
	if err == nil && request.MaxBytes != nil {
		workspace, err = s.setMaxBytes(ctx, request.GetWorkspace(), request.GetMaxBytes())
	}
	if err == nil && workspace == nil {
		workspace, err = s.getWorkspace(ctx, request.GetWorkspace())
	}
	return describeRules(workspace), err
}

func (s *service) UpdateRules(ctx context.Context, request *pb.UpdateRulesRequest) (*pb.PathRules, error) {
	// Version 1 would clear the kept kinds.
	if err := s.storage.RequireVersion(ctx, format.StateVersion2, "a change of some kinds of path rule"); err != nil {
		return nil, err
	}
	workspace, err := s.setRules(ctx, request.GetWorkspace(), cmp.Or(request.GetRules(), &pb.PathRules{}), request.GetKeptKinds())
	return describeRules(workspace), err
}

func describeRules(workspace *pb.WorkspaceInfo) *pb.PathRules {
	rules := cmp.Or(workspace.GetRules(), &pb.PathRules{})
	rules.MaxBytes = workspace.GetMaxBytes()
	return rules
}

func (s *service) setRules(ctx context.Context, workspace string, rules *pb.PathRules, keptKinds *pb.RuleKinds) (*pb.WorkspaceInfo, error) {
	if _, err := pathrules.New(rules); err != nil {
		return nil, err
	}
	if len(rules.GetMerge()) > 0 {
		if err := s.storage.RequireVersion(ctx, format.StateVersion2, "a merge rule"); err != nil {
			return nil, err
		}
	}
	rules.MaxBytes = 0
	update := &pb.SetRules{Workspace: workspace, Rules: rules, KeptKinds: keptKinds}
	result, err := s.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_SetRules{SetRules: update}})
	return result.GetWorkspace(), err
}

func (s *service) getWorkspace(ctx context.Context, name string) (*pb.WorkspaceInfo, error) {
	return s.getWorkspaceAt(ctx, name, 0)
}

// getWorkspaceAt reads from a replica that has applied minIndex. 0 makes the read linearizable.
func (s *service) getWorkspaceAt(ctx context.Context, name string, minIndex uint64) (*pb.WorkspaceInfo, error) {
	if err := manifest.ValidateName("workspace", name); err != nil {
		return nil, err
	}
	return writeback.Read(ctx, s.writer, storageAPI.GetWorkspace, &pb.GetWorkspaceRequest{Workspace: name, MinIndex: minIndex})
}

func (s *service) ListWorkspaces(ctx context.Context, request *pb.ListWorkspacesRequest) (*pb.ListWorkspacesResponse, error) {
	if request.GetDeleted() {
		if err := s.storage.RequireVersion(ctx, format.StateVersion2, "listing deleted workspaces"); err != nil {
			return nil, err
		}
	}
	return writeback.Read(ctx, s.writer, storageAPI.ListWorkspaces, request)
}

func (s *service) ReadLog(ctx context.Context, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	logPath, err := normalizePath(request.GetPath())
	if err != nil {
		return nil, err
	}
	request.Path = []byte(logPath)
	response, err := writeback.Read(ctx, s.writer, storageAPI.ReadLog, request)
	for _, info := range response.GetGenerations() {
		if len(info.GetKeyedDigest()) > 0 {
			info.Digest = info.GetKeyedDigest() // Clients show digest.
		}
	}
	return response, err
}

func (s *service) ListOpenMounts(ctx context.Context, request *pb.ListOpenMountsRequest) (*pb.ListOpenMountsResponse, error) {
	return writeback.Read(ctx, s.writer, storageAPI.ListOpenMounts, request)
}

func (s *service) ListContendedPaths(ctx context.Context, request *pb.ListContendedPathsRequest) (*pb.ListContendedPathsResponse, error) {
	return storageclient.CallLeader(ctx, s.storage, func(ctx context.Context, leader storageAPI) (*pb.ListContendedPathsResponse, error) {
		return leader.ListContendedPaths(ctx, request)
	})
}

func (s *service) GetClusterStatus(ctx context.Context, _ *pb.GetClusterStatusRequest) (*pb.ClusterStatus, error) {
	return s.storage.GetClusterStatus(ctx)
}

func validateDiff(request *pb.DiffRequest) error {
	if request.GetFromGeneration() == 0 || request.GetToGeneration() == 0 {
		return apierror.New(apierror.InvalidArgument, "generations start at 1, and the request has %d and %d", request.GetFromGeneration(), request.GetToGeneration())
	}
	return nil
}

func (s *service) Diff(ctx context.Context, request *pb.DiffRequest) (*pb.DiffResponse, error) {
	if err := validateDiff(request); err != nil {
		return nil, err
	}
	workspace, err := s.getWorkspace(ctx, request.GetWorkspace())
	if err != nil {
		return nil, err
	}
	read := &pb.ReadManifestRequest{
		WorkspaceId: workspace.GetId(), FromGeneration: request.GetFromGeneration(), ToGeneration: request.GetToGeneration(), IgnoresTimes: true, ListsTouches: true,
	}
	pages, err := storageclient.ConvertManifest(ctx, s.storage, read, func(page *pb.ManifestPage) (changes []*pb.PathChange, err error) {
		if len(page.GetExisted()) != len(page.GetEntries()) {
			return nil, errors.New("storage sent a difference whose lists have different lengths")
		}
		for index, entry := range page.GetEntries() {
			changes = append(changes, manifest.NewPathChange(entry.GetPath(), page.GetExisted()[index], entry.GetKind() != pb.EntryKind_ENTRY_KIND_ABSENT))
			if index < len(page.GetIsTouched()) && page.GetIsTouched()[index] {
				changes[index].Kind = manifest.TouchedKind
			}
		}
		return changes, nil
	})
	return &pb.DiffResponse{Changes: slices.Concat(pages...)}, err
}

func (s *service) Collect(ctx context.Context, request *pb.CollectRequest) (*pb.CollectResponse, error) {
	if err := s.session.WaitForCloses(ctx, session.MaxCloseDelay); err != nil {
		return nil, writeback.MarkUnapplied(err)
	}
	return storageclient.CallLeader(ctx, s.storage, func(ctx context.Context, api storageAPI) (*pb.CollectResponse, error) {
		return api.Collect(ctx, request)
	})
}

func (s *service) Verify(ctx context.Context, request *pb.VerifyRequest) (*pb.VerifyResponse, error) {
	return storageclient.CallLeader(ctx, s.storage, func(ctx context.Context, api storageAPI) (*pb.VerifyResponse, error) { return api.Verify(ctx, request) })
}

func (s *service) Prefetch(ctx context.Context, request *pb.WorkspaceRequest) (*pb.GenerationResponse, error) {
	p, err := s.openPin(ctx, &pb.OpenMount{Workspace: request.GetWorkspace()})
	if err != nil {
		return nil, err
	}
	defer s.session.CloseMount(p.mountID)
	view, err := s.fetcher.OpenView(ctx, p.request)
	if err != nil {
		return nil, err
	}
	view.Release()
	return &pb.GenerationResponse{Generation: uint64(p.request.Generation)}, nil
}

// Locate precedes every run, and its answer is a hint. So a replica resolves the name without a round of the
// quorum, unless it does not know the name. It has applied at least this executor's last deletion.
func (s *service) Locate(ctx context.Context, request *pb.WorkspaceRequest) (*pb.LocateResponse, error) {
	workspace, err := s.getWorkspaceAt(ctx, request.GetWorkspace(), max(s.deletionIndex.Load(), 1))
	if apierror.HasCode(err, apierror.NotFound) {
		workspace, err = s.getWorkspace(ctx, request.GetWorkspace())
	}
	if err != nil {
		return nil, err
	}
	workspaceID, err := id.FromBytes[id.Workspace](workspace.GetId())
	if err != nil {
		return nil, err
	}
	executors, err := s.fetcher.Locate(ctx, workspaceID, getRootID(workspace))
	return &pb.LocateResponse{Executors: executors}, err
}
