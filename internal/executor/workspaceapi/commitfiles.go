package workspaceapi

import (
	"cmp"
	"context"
	"io"
	"log/slog"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxFileChanges bounds one CommitFiles. Each change can become a precondition, and storage bounds those.
	maxFileChanges = 4096
	maxFileMode    = 0o777
)

// CommitFiles uploads content as it arrives, and holds no pin while it waits for the client.
func (r *Router) CommitFiles(ctx context.Context, stream *connect.ClientStream[pb.UploadRequest]) (*pb.CommitResponse, error) {
	input := uploadReader{stream}
	defer input.drain()
	if err := input.receive(); err != nil {
		return nil, err
	}
	return r.commitFiles(ctx, stream.Msg().GetCommitFiles(), input)
}

// Put is CommitFiles for a request that has its one change in itself.
func (r *Router) Put(ctx context.Context, stream *connect.ClientStream[pb.UploadRequest]) (*pb.CommitResponse, error) {
	input := uploadReader{stream}
	defer input.drain()
	if err := input.receive(); err != nil {
		return nil, err
	}
	put := stream.Msg().GetPut()
	stream.Msg().File = &pb.FileChange{Path: put.GetPath(), Delete: put.GetDelete()}
	return r.commitFiles(ctx, &pb.CommitFilesRequest{
		Workspace: put.GetWorkspace(), BaseGeneration: put.GetBaseGeneration(), GenerationId: put.GetGenerationId(), WorkspaceId: put.GetWorkspaceId(),
		Message: put.GetMessage(), Author: put.GetAuthor(), RequestKey: put.GetRequestKey(),
	}, input)
}

func (r *Router) commitFiles(ctx context.Context, request *pb.CommitFilesRequest, input uploadReader) (_ *pb.CommitResponse, err error) {
	progress.From(ctx).Describe(slog.String("workspace", request.GetWorkspace()), slog.String("request_key", request.GetRequestKey()))
	if err := validateCommitFiles(request); err != nil {
		return nil, err
	}
	request.Author = cmp.Or(request.GetAuthor(), r.getAuthor(ctx))
	files := writeback.FileCommit{Request: request}
	if files.Spool, err = r.openSpool(ctx); err != nil {
		return nil, err
	}
	defer files.Spool.Close()
	files.Stream = upload.NewStream(ctx, func(ctx context.Context) (*upload.Uploader, error) {
		return Route(ctx, r, request.GetWorkspace(), func(s *Service) (*upload.Uploader, error) { return s.newStreamUploader(ctx, request) })
	})
	defer files.Stream.Close()
	files.Spool.ReportParts(upload.StreamPartBytes, files.Stream.AddPart)
	progress.From(ctx).Enter(progress.PhaseReceive)
	if err := receiveChanges(&files, input); err != nil {
		return nil, err
	}
	response, err := Route(ctx, r, request.GetWorkspace(), func(s *Service) (*pb.CommitResponse, error) { return s.commitReceivedFiles(ctx, files) })
	if err != nil {
		return nil, err
	}
	return FinishCommitReport(ctx, response), nil
}

// newStreamUploader pins the base only while it reads which chunks that has.
func (s *Service) newStreamUploader(ctx context.Context, request *pb.CommitFilesRequest) (*upload.Uploader, error) {
	p, err := s.OpenPin(ctx, &pb.OpenMount{Workspace: request.GetWorkspace(), Generation: request.GetBaseGeneration()})
	if err != nil {
		return nil, err
	}
	defer p.Close()
	base, err := s.manifests.ReadTree(ctx, p.Request)
	if err != nil {
		return nil, err
	}
	return s.writer.NewStreamUploader(p.Request.WorkspaceID, p.Request.Generation, base), nil
}

func (s *Service) commitReceivedFiles(ctx context.Context, files writeback.FileCommit) (*pb.CommitResponse, error) {
	p, err := s.OpenPin(ctx, &pb.OpenMount{Workspace: files.Request.GetWorkspace(), Generation: files.Request.GetBaseGeneration()})
	if apierror.HasCode(err, apierror.NotFound) {
		return s.writer.ResolveMissingBase(ctx, files, err)
	} else if err != nil {
		return nil, err
	}
	defer s.session.CloseMount(p.MountID)
	if err := writeback.CheckWorkspaceID(p.Result.GetWorkspace(), files.Request.GetWorkspaceId()); err != nil {
		return nil, err
	}
	if files.Base, err = s.manifests.ReadTree(ctx, p.Request); err != nil {
		return nil, err
	}
	return s.writer.CommitFiles(ctx, p.MountID, p.Result, files)
}

// validateCommitFiles also normalizes the request's preconditions.
func validateCommitFiles(request *pb.CommitFilesRequest) error {
	if err := cmp.Or(
		manifest.ValidateName("workspace", request.GetWorkspace()), writeback.ValidateGenerationID(request.GetBaseGeneration(), request.GetGenerationId()),
		ValidateMessage(request.GetMessage()), NormalizePreconditions(request.GetRequireUnchanged()),
	); err != nil {
		return err
	}
	if request.GetBaseGeneration() == 0 {
		return apierror.New(apierror.InvalidArgument, "the base generation is 0, expected the generation that the change was made to")
	} else if _, isKnown := pb.MergeMode_name[int32(request.GetMerge())]; !isKnown {
		return apierror.New(apierror.InvalidArgument, "merge mode %d is unknown", request.GetMerge())
	}
	return nil
}

// validateFileChange also normalizes the change's path.
func validateFileChange(change *pb.FileChange) error {
	path, err := normalizePath(change.GetPath())
	switch {
	case err != nil:
		return err
	case path == "" || change.Path[len(change.Path)-1] == '/' && !change.GetRecursive():
		return apierror.New(apierror.InvalidArgument, "path %q names a directory, expected a file", change.GetPath())
	case change.GetRecursive() && !change.GetDelete():
		return apierror.New(apierror.InvalidArgument, "the change of %q is recursive, which only a deletion can be", path)
	case change.GetMode() > maxFileMode || change.Mode != nil && change.GetDelete():
		return apierror.New(apierror.InvalidArgument, "the mode of %q is %#o, expected at most %#o, and none for a deletion", path, change.GetMode(), maxFileMode)
	}
	change.Path = []byte(path)
	return nil
}

// receiveChanges reads the stream, from its current message to its last, into the changes and the spool of files.
func receiveChanges(files *writeback.FileCommit, input uploadReader) error {
	if count, err := (contentReader{input}).Read(make([]byte, 1)); count > 0 {
		return apierror.New(apierror.InvalidArgument, "the stream has data before its first file")
	} else if err != io.EOF { //nolint:errorlint // A wrapped EOF is a failure of the stream.
		return err
	}
	for totalBytes := int64(0); input.stream.Msg().GetFile() != nil; {
		change := writeback.FileChange{FileChange: input.stream.Msg().GetFile()}
		input.stream.Msg().File = nil
		if len(files.Changes) == maxFileChanges {
			return apierror.New(apierror.LimitExceeded, "the request has more than %d changes; commit them from a mount, or in several requests", maxFileChanges)
		}
		err := validateFileChange(change.FileChange)
		if err == nil {
			err = files.Spool.CountEntry(string(change.GetPath()), "")
		}
		if err == nil {
			change.File, err = files.Spool.AddFile(manifest.Entry{Path: string(change.GetPath()), Kind: manifest.File}, contentReader{input})
		}
		totalBytes += change.File.Size
		if err := cmp.Or(err, manifest.ValidateTotals(0, totalBytes)); err != nil {
			return err
		} else if change.GetDelete() && change.File.Size > 0 {
			return apierror.New(apierror.InvalidArgument, "a deletion takes no content, and that of %q has %d bytes", change.GetPath(), change.File.Size)
		}
		files.Changes = append(files.Changes, change)
	}
	if len(files.Changes) == 0 {
		return apierror.New(apierror.InvalidArgument, "the request has no change")
	}
	return files.Spool.Flush()
}

// contentReader ends at the message that starts the next change, or after the last one.
type contentReader struct{ input uploadReader }

func (r contentReader) Read(buffer []byte) (int, error) {
	for {
		switch message := r.input.stream.Msg(); {
		case message.GetFile() != nil:
			return 0, io.EOF
		case len(message.GetData()) > 0 || message.GetIsLast():
			return r.input.Read(buffer)
		}
		if err := r.input.receive(); err != nil {
			return 0, err
		}
	}
}
