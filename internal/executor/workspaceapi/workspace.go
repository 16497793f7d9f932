package workspaceapi

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

type storageAPI = pbconnect.StorageServiceClient

func (s *Service) Restore(ctx context.Context, request *pb.RestoreRequest) (*pb.GenerationResponse, error) {
	if request.GetGeneration() == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "the generation to restore must be at least 1")
	}
	return s.writer.Restore(ctx, request, s.getAuthor(ctx), s.pinRestoredTree)
}

// pinRestoredTree is a writeback.PinFunc.
func (s *Service) pinRestoredTree(ctx context.Context, open *pb.OpenMount) (id.Mount, manifest.Tree, error) {
	p, err := s.OpenPin(ctx, open)
	if err != nil {
		return id.Mount{}, manifest.Tree{}, err
	}
	p.Request.AcceptsOrphans = true
	tree, err := s.manifests.ReadTree(ctx, p.Request)
	if err != nil {
		s.session.CloseMount(p.MountID)
	}
	return p.MountID, tree, err
}

func (s *Service) Tag(ctx context.Context, request *pb.TagRequest) (*pb.GenerationResponse, error) {
	result, err := s.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_SetTag{SetTag: &pb.SetTag{
		Workspace: request.GetWorkspace(), Name: request.GetName(), Generation: request.GetGeneration(), Delete: request.GetDelete(),
	}}})
	return &pb.GenerationResponse{Generation: result.GetGeneration().GetGeneration()}, err
}

func (s *Service) Delete(ctx context.Context, request *pb.WorkspaceRequest) (*pb.WorkspaceInfo, error) {
	deletion := &pb.DeleteWorkspace{Workspace: request.GetWorkspace()}
	result, err := s.submitWhenUnpinned(ctx, &pb.Command{Operation: &pb.Command_DeleteWorkspace{DeleteWorkspace: deletion}})
	return result.GetWorkspace(), err
}

func (s *Service) Configure(ctx context.Context, request *pb.ConfigureRequest) (_ *pb.PathRules, err error) {
	var workspace *pb.WorkspaceInfo
	switch {
	case request.GetRules() != nil && request.MaxBytes != nil:
		return s.UpdateConfiguration(ctx, &pb.UpdateConfigurationRequest{
			Workspace: request.GetWorkspace(), Rules: request.GetRules(), MaxBytes: request.MaxBytes,
			ReplacedKinds: &pb.RuleKinds{Atomic: true, Regenerable: true, Exclude: true, Merge: true},
		})
	case request.GetRules() != nil:
		workspace, err = s.setRules(ctx, request.GetWorkspace(), request.GetRules(), nil)
	case request.MaxBytes != nil:
		workspace, err = s.setMaxBytes(ctx, request.GetWorkspace(), request.GetMaxBytes())
	default:
		workspace, err = s.GetWorkspace(ctx, request.GetWorkspace())
	}
	return describeRules(workspace), err
}

func (s *Service) UpdateConfiguration(ctx context.Context, request *pb.UpdateConfigurationRequest) (*pb.PathRules, error) {
	addedRules, err := pathrules.ExpandProfile(request.GetProfile())
	if err := cmp.Or(err, validateNewRules(request.GetRules())); err != nil {
		return nil, err
	}
	request.Profile, request.AddedRules = "", addedRules
	if err := s.storage.RequireVersion(ctx, format.StateVersion4, "this change of the configuration"); err != nil {
		return nil, err
	}
	result, err := s.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_UpdateConfiguration{UpdateConfiguration: request}})
	return describeRules(result.GetWorkspace()), err
}

func validateNewRules(rules *pb.PathRules) error {
	_, err := pathrules.New(rules)
	return cmp.Or(err, pathrules.ValidateNewExcludeRules(rules.GetExclude()), pathrules.ValidateTrackedGlobs(rules.GetTrackReads()))
}

func (s *Service) UpdateRules(ctx context.Context, request *pb.UpdateRulesRequest) (*pb.PathRules, error) {
	workspace, err := s.setRules(ctx, request.GetWorkspace(), cmp.Or(request.GetRules(), &pb.PathRules{}), request.GetKeptKinds())
	return describeRules(workspace), err
}

func describeRules(workspace *pb.WorkspaceInfo) *pb.PathRules {
	rules := cmp.Or(workspace.GetRules(), &pb.PathRules{})
	rules.MaxBytes, rules.Labels = workspace.GetMaxBytes(), workspace.GetLabels()
	return rules
}

func (s *Service) setRules(ctx context.Context, workspace string, rules *pb.PathRules, keptKinds *pb.RuleKinds) (*pb.WorkspaceInfo, error) {
	if err := validateNewRules(rules); err != nil {
		return nil, err
	}
	for _, rule := range rules.GetMerge() {
		// An executor of an earlier version cannot mount a workspace that has this mode.
		if pathrules.MergeMode(rule.GetMode()) == pathrules.MergeUnorderedJSON {
			if err := s.storage.RequireVersion(ctx, format.StateVersion4, "the merge mode json-unordered"); err != nil {
				return nil, err
			}
		}
	}
	rules = &pb.PathRules{Atomic: rules.GetAtomic(), Regenerable: rules.GetRegenerable(), Exclude: rules.GetExclude(), Merge: rules.GetMerge()}
	update := &pb.SetRules{Workspace: workspace, Rules: rules, KeptKinds: keptKinds}
	result, err := s.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_SetRules{SetRules: update}})
	return result.GetWorkspace(), err
}

func (s *Service) GetWorkspace(ctx context.Context, name string) (*pb.WorkspaceInfo, error) {
	return s.getWorkspaceAt(ctx, name, 0)
}

// getWorkspaceAt reads from a replica that has applied minIndex. 0 makes the read linearizable.
func (s *Service) getWorkspaceAt(ctx context.Context, name string, minIndex uint64) (*pb.WorkspaceInfo, error) {
	if err := manifest.ValidateName("workspace", name); err != nil {
		return nil, err
	}
	return writeback.Read(ctx, s.writer, storageAPI.GetWorkspace, &pb.GetWorkspaceRequest{Workspace: name, MinIndex: minIndex})
}

func (s *Service) ListWorkspaces(ctx context.Context, request *pb.ListWorkspacesRequest) (*pb.ListWorkspacesResponse, error) {
	failpoint.Reach("executor.list-workspaces")
	return writeback.Read(ctx, s.writer, storageAPI.ListWorkspaces, request)
}

func (s *Service) ReadLog(ctx context.Context, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	logPath, err := normalizePath(request.GetPath())
	if err != nil {
		return nil, err
	}
	request.Path = []byte(logPath)
	response, err := writeback.Read(ctx, s.writer, storageAPI.ReadLog, request)
	for _, generation := range response.GetGenerations() {
		generation.GenerationId = writeback.ComputeGenerationID(generation)
	}
	for _, info := range response.GetGenerations() {
		if len(info.GetKeyedDigest()) > 0 {
			info.Digest = info.GetKeyedDigest() // Clients show digest.
		}
	}
	return response, err
}

func validateDiff(request *pb.DiffRequest) error {
	if request.GetCheckpoint() == "" && (request.GetFromGeneration() == 0 || request.GetToGeneration() == 0) {
		return apierror.New(apierror.InvalidArgument, "generations start at 1, and the request has %d and %d", request.GetFromGeneration(), request.GetToGeneration())
	}
	return nil
}

func (s *Service) Diff(ctx context.Context, request *pb.DiffRequest) (*pb.DiffResponse, error) {
	if err := validateDiff(request); err != nil {
		return nil, err
	} else if request.GetCheckpoint() != "" {
		return s.diffCheckpoint(ctx, request)
	}
	workspace, err := s.GetWorkspace(ctx, request.GetWorkspace())
	if err != nil {
		return nil, err
	}
	read := &pb.ReadManifestRequest{
		WorkspaceId: workspace.GetId(), FromGeneration: request.GetFromGeneration(), ToGeneration: request.GetToGeneration(), IgnoresTimes: true, ListsTouches: true,
	}
	pages, release, err := readList(ctx, s.lists, func(retain retainFunc) ([][]*pb.PathChange, error) {
		return storageclient.ConvertManifest(ctx, s.storage, read, func(page *pb.ManifestPage) ([]*pb.PathChange, error) {
			if !retain(estimatePageBytes(page, len(page.GetEntries()))) {
				return nil, nil
			}
			return listPathChanges(page)
		})
	})
	context.AfterFunc(ctx, release) // The response is written after this call.
	return &pb.DiffResponse{Changes: slices.Concat(pages...)}, err
}

func listPathChanges(page *pb.ManifestPage) (changes []*pb.PathChange, _ error) {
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
}

func (s *Service) LookupCommit(ctx context.Context, request *pb.LookupCommitRequest) (*pb.LookupCommitResponse, error) {
	if err := NormalizePreconditions(request.GetRequireUnchanged()); err != nil {
		return nil, err
	}
	result, err := s.writer.LookupCommit(ctx, request)
	info := result.GetGeneration()
	return &pb.LookupCommitResponse{
		Generation: info.GetGeneration(), BaseGeneration: info.GetBaseGeneration(), IsUnchanged: result.GetOmissions().GetIsComplete(),
		GenerationId: writeback.ComputeGenerationID(info),
	}, err
}

// Create makes an empty workspace. It serves the gateway, whose guard has denied a source_directory.
func (r *Router) Create(ctx context.Context, request *pb.CreateRequest) (*pb.CreateResponse, error) {
	return r.Import(ctx, request, nil)
}

// Import creates a workspace with the content that capture returns, or an empty one if capture is nil.
func (r *Router) Import(ctx context.Context, request *pb.CreateRequest, capture writeback.CaptureFunc) (*pb.CreateResponse, error) {
	if err := manifest.ValidateName("workspace", request.GetWorkspace()); err != nil {
		return nil, err
	}
	return r.importContent(ctx, request, path.Clean(string(request.GetSourceDirectory())), capture)
}

// A creationRequest is a CreateRequest or a CreateFromTarRequest.
type creationRequest interface {
	GetWorkspace() string
	GetRequestKey() string
	GetProfile() string
}

// importContent takes source as writeback.Writer.Import does.
func (r *Router) importContent(ctx context.Context, request creationRequest, source string, capture writeback.CaptureFunc) (*pb.CreateResponse, error) {
	rules, err := pathrules.ExpandProfile(request.GetProfile())
	if err != nil {
		return nil, err
	}
	return routeNew(ctx, r, request.GetWorkspace(), func(s *Service) (*pb.CreateResponse, error) {
		if rules != nil {
			if err := s.storage.RequireVersion(ctx, format.StateVersion4, "a profile"); err != nil {
				return nil, err
			}
			source += "\x00profile " + request.GetProfile() // A repeat must name it too.
		}
		create := &pb.CreateWorkspace{Name: request.GetWorkspace(), Author: r.getAuthor(ctx), Subject: access.GetSubject(ctx), Rules: rules}
		response, err := s.writer.Import(ctx, create, request.GetRequestKey(), source, capture)
		if err == nil {
			response.Profile = request.GetProfile()
		}
		return response, err
	})
}

// GetWorkspaceHint resolves name on one replica, without a round of the quorum, unless that replica does not know it.
// The replica has applied at least this process's last deletion.
func (s *Service) GetWorkspaceHint(ctx context.Context, name string) (*pb.WorkspaceInfo, error) {
	workspace, err := s.getWorkspaceAt(ctx, name, max(s.deletionIndex.Load(), 1))
	if apierror.HasCode(err, apierror.NotFound) {
		return s.GetWorkspace(ctx, name)
	}
	return workspace, err
}
