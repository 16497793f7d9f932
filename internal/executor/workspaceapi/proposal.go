package workspaceapi

import (
	"cmp"
	"context"
	"log/slog"
	"math"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/gitpatch"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// This file reads and merges checkpoints without a mount.

const (
	// checkpointGeneration is the generation of a request that reads a checkpoint. A server that ignores the checkpoint finds no such generation.
	checkpointGeneration = math.MaxUint64
	listedPageLength     = 1024
)

// A pinnedCheckpoint is closed by the call that opened it.
type pinnedCheckpoint struct {
	*writeback.Proposal
	id    id.Workspace
	pin   *Pin
	close func()
}

// openCheckpoint pins the checkpoint's base and commits, as a mount that resumes it does.
func (s *Service) openCheckpoint(ctx context.Context, workspace, checkpoint string, generation uint64) (*pinnedCheckpoint, error) {
	if generation != 0 && generation != checkpointGeneration {
		return nil, apierror.New(apierror.InvalidArgument, "a checkpoint has its own generation, so the request cannot have generation %d", generation)
	} else if getScope(ctx).MountID != "" {
		return nil, apierror.New(apierror.PermissionDenied, "a mount socket reads no checkpoint, which may be another run's uncommitted work")
	}
	checkpointID, err := ParseCheckpointID(checkpoint)
	if err != nil {
		return nil, err
	}
	c := &pinnedCheckpoint{id: checkpointID}
	if c.pin, err = s.OpenPin(ctx, &pb.OpenMount{Workspace: workspace, CheckpointId: checkpointID.Bytes(), WorkspacePrefix: access.GetPrefix(ctx)}); err != nil {
		return nil, err
	}
	base, err := s.manifests.ReadTree(ctx, c.pin.Request)
	if err == nil {
		c.Proposal, err = s.writer.OpenCheckpoint(ctx, c.pin.MountID, c.pin.Result, base, checkpointID)
	}
	if err != nil {
		s.session.CloseMount(c.pin.MountID)
		return nil, err
	}
	c.close = func() { c.Close(); s.session.CloseMount(c.pin.MountID) }
	return c, nil
}

// findEntry takes the path as the user wrote it. The root is a directory.
func (c *pinnedCheckpoint) findEntry(ctx context.Context, requestedPath []byte) (tree manifest.Tree, entry manifest.Entry, err error) {
	path, err := normalizePath(requestedPath)
	if err == nil {
		tree, err = c.GetVisibleTree(ctx)
	}
	if err != nil || path == "" {
		return tree, manifest.Entry{Kind: manifest.Directory}, err
	}
	if entry = tree.Get(path); !entry.Exists() {
		err = apierror.New(apierror.NotFound, "checkpoint %s has no path %q", c.id, path)
	}
	return tree, entry, err
}

// listCheckpointFiles gives the checkpoint's base as the generation, without its ID: a put on that base would not contain the listed changes.
func (s *Service) listCheckpointFiles(ctx context.Context, request *pb.ListFilesRequest, stream *connect.ServerStream[pb.ListFilesResponse]) error {
	c, err := s.openCheckpoint(ctx, request.GetWorkspace(), request.GetCheckpoint(), request.GetGeneration())
	if err != nil {
		return err
	}
	defer c.close()
	tree, listed, err := c.findEntry(ctx, request.GetPath())
	if err != nil {
		return err
	}
	entries := tree.Children(listed.Path)
	if listed.Kind != manifest.Directory {
		entries = func(yield func(manifest.Entry) bool) { yield(listed) }
	} else if request.GetRecursive() {
		entries = tree.Descendants(listed.Path)
	}
	response := &pb.ListFilesResponse{Generation: c.GetBaseGeneration(), WorkspaceId: c.pin.Request.WorkspaceID.Bytes()}
	for entry := range entries {
		if len(response.Entries) == listedPageLength {
			if err := stream.Send(response); err != nil {
				return err
			}
			response.Entries = nil
		}
		response.Entries = append(response.Entries, describeEntry(entry.ToProto(), c.pin.Result.GetGeneration().GetTimeNs()))
	}
	return stream.Send(response)
}

func (s *Service) readCheckpointFile(ctx context.Context, request *pb.ReadFileRequest, stream *connect.ServerStream[pb.ReadFileResponse]) error {
	windows, err := s.exports.admitExport(ctx)
	if err != nil {
		return err
	}
	defer windows.close()
	c, err := s.openCheckpoint(ctx, request.GetWorkspace(), request.GetCheckpoint(), request.GetGeneration())
	if err != nil {
		return err
	}
	defer c.close()
	_, entry, err := c.findEntry(ctx, request.GetPath())
	if err != nil {
		return err
	}
	file := fileRange{workspaceID: c.pin.Request.WorkspaceID, generation: c.GetBaseGeneration(), read: c.ReadChunks}
	if file.storedRange, err = selectRange(entry.ToProto(), request); err != nil {
		return err
	}
	return sendFileRange(ctx, file, stream)
}

func (s *Service) exportCheckpoint(
	ctx context.Context, request *pb.ExportRequest, windows *exportWindows, stream *connect.ServerStream[pb.ExportResponse],
) error {
	c, err := s.openCheckpoint(ctx, request.GetWorkspace(), request.GetCheckpoint(), request.GetGeneration())
	if err != nil {
		return err
	}
	defer c.close()
	tree, err := c.GetVisibleTree(ctx)
	if err != nil {
		return err
	}
	return sendArchive(ctx, request, exportSource{tree, c.ReadChunks, c.pin.Result.GetGeneration().GetTimeNs()}, windows, stream)
}

func (s *Service) openComparedCheckpoint(ctx context.Context, request *pb.DiffRequest) (*pinnedCheckpoint, error) {
	return s.openCheckpoint(ctx, request.GetWorkspace(), request.GetCheckpoint(), cmp.Or(request.GetFromGeneration(), request.GetToGeneration()))
}

func (s *Service) diffCheckpoint(ctx context.Context, request *pb.DiffRequest) (*pb.DiffResponse, error) {
	c, err := s.openComparedCheckpoint(ctx, request)
	if err != nil {
		return nil, err
	}
	defer c.close()
	changes, touches, err := c.ListChanges(ctx)
	if err != nil {
		return nil, err
	}
	response := &pb.DiffResponse{}
	for _, sides := range changes {
		response.Changes = append(response.Changes, manifest.NewPathChange([]byte(sides[1].Path), sides[0].Exists(), sides[1].Exists()))
	}
	response.Changes = writeback.AddTouches(response.GetChanges(), touches)
	return response, nil
}

func (s *Service) readCheckpointPatch(ctx context.Context, request *pb.DiffRequest, stream *connect.ServerStream[pb.ReadPatchResponse]) error {
	c, err := s.openComparedCheckpoint(ctx, request)
	if err != nil {
		return err
	}
	defer c.close()
	entries, _, err := c.ListChanges(ctx)
	if err != nil {
		return err
	}
	changes := make([]gitpatch.Change, len(entries))
	for index, sides := range entries {
		changes[index] = gitpatch.Change{Before: gitpatch.Side{Entry: sides[0]}, After: gitpatch.Side{Entry: sides[1]}}
	}
	return s.sendPatch(ctx, changes, c.ReadChunks, stream)
}

func (s *Service) Merge(ctx context.Context, request *pb.MergeRequest) (*pb.CommitResponse, error) {
	request.Options = cmp.Or(request.GetOptions(), &pb.CommitRequest{})
	progress.From(ctx).Describe(slog.String("workspace", request.GetWorkspace()), slog.String("request_key", request.GetOptions().GetRequestKey()))
	if err := validateMerge(request); err != nil {
		return nil, err
	}
	if err := s.storage.RequireVersion(ctx, format.StateVersion4, "a merge of a checkpoint or a fork"); err != nil {
		return nil, err
	}
	request.Options.Author = cmp.Or(request.GetOptions().GetAuthor(), s.getAuthor(ctx))
	merge := s.mergeFork
	if request.GetFork() == "" {
		checkpointID, err := ParseCheckpointID(request.GetCheckpoint())
		if err != nil {
			return nil, err
		}
		merge, request.Checkpoint = s.mergeCheckpoint, checkpointID.String()
	}
	response, err := merge(ctx, request)
	if apierror.HasCode(err, apierror.NotFound) || apierror.HasCode(err, apierror.BaseExpired) {
		response, err = s.writer.ResolveMissingProposal(ctx, request, err)
	}
	if err != nil {
		return nil, err
	}
	return FinishCommitReport(ctx, response), nil
}

// mergeCheckpoint removes a proposal after its commit. If that fails, a second merge is superseded, so nothing is applied twice.
func (s *Service) mergeCheckpoint(ctx context.Context, request *pb.MergeRequest) (*pb.CommitResponse, error) {
	c, err := s.openCheckpoint(ctx, request.GetWorkspace(), request.GetCheckpoint(), 0)
	if err != nil {
		return nil, err
	}
	defer c.close()
	response, err := s.mergeProposal(ctx, request, c.Proposal)
	if err == nil && c.IsRemovedByMerge(response) && !request.GetDryRun() && len(request.GetOptions().GetPaths()) == 0 {
		deletion := &pb.DeleteCheckpointRequest{Checkpoint: request.GetCheckpoint()}
		if _, err := s.DeleteCheckpoint(ctx, deletion); err != nil && !apierror.HasCode(err, apierror.NotFound) {
			slog.Warn("a merged proposal stays until it is deleted", "checkpoint", request.GetCheckpoint(), "error", err)
		}
	}
	return response, err
}

func (s *Service) mergeProposal(ctx context.Context, request *pb.MergeRequest, proposal *writeback.Proposal) (*pb.CommitResponse, error) {
	files, err := s.openSpool(ctx)
	if err != nil {
		return nil, err
	}
	defer files.Close()
	return proposal.Merge(ctx, request, files)
}

// validateMerge also normalizes the paths of the request's options.
func validateMerge(request *pb.MergeRequest) error {
	switch options := request.GetOptions(); {
	case (request.GetCheckpoint() == "") == (request.GetFork() == ""):
		return apierror.New(apierror.InvalidArgument, "checkpoint is %.80q and fork is %.80q, expected exactly one", request.GetCheckpoint(), request.GetFork())
	case request.GetFork() != "" && (len(options.GetPaths()) > 0 || options.GetAcceptSuperseded() || options.GetAcceptTornFiles()):
		return apierror.New(apierror.InvalidArgument, "a fork is merged as a whole and has no fence, so it takes no paths, accept_superseded or accept_torn_files")
	case len(options.GetDirectory()) > 0 || options.GetToFork() != "" || options.GetAllowOpenFiles() || len(options.GetReservationId()) > 0:
		return apierror.New(apierror.InvalidArgument, "a merge has no mount, so it takes no directory, to_fork, allow_open_files or reservation")
	case request.GetDryRun() && options.GetRequestKey() != "":
		return apierror.New(apierror.InvalidArgument, "a dry run records no result, so it takes no request ID")
	}
	return cmp.Or(manifest.ValidateName("workspace", request.GetWorkspace()), ValidateCommit(request.GetOptions()))
}
