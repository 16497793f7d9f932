package executor

import (
	"cmp"
	"context"
	"io"
	"log/slog"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/spool"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// This file has the calls whose content arrives as a stream: put, and create from a tar archive.

// uploadReader reads the data of a client's stream, from the message that was received last.
type uploadReader struct {
	stream *connect.ClientStream[pb.UploadRequest]
}

func (r uploadReader) receive() error {
	if r.stream.Receive() {
		return nil
	}
	if connect.CodeOf(r.stream.Err()) == connect.CodeInvalidArgument {
		return apierror.New(apierror.InvalidArgument, "%w", r.stream.Err())
	}
	return apierror.New(apierror.Unavailable, "the request ended before its last message, and nothing was changed: %v", cmp.Or(r.stream.Err(), io.EOF))
}

func (r uploadReader) Read(buffer []byte) (int, error) {
	for len(r.stream.Msg().GetData()) == 0 {
		if r.stream.Msg().GetIsLast() {
			return 0, io.EOF
		} else if err := r.receive(); err != nil {
			return 0, err
		}
	}
	message := r.stream.Msg()
	count := copy(buffer, message.Data)
	message.Data = message.Data[count:]
	return count, nil
}

// drain precedes every response. An HTTP/1.1 client that is still sending would see a broken connection instead.
func (r uploadReader) drain() {
	if r.stream.Err() == nil {
		_, _ = io.CopyN(io.Discard, r, manifest.MaxWorkspaceBytes) // The response does not depend on the rest.
	}
}

func (s *service) newSpool() (*spool.Spool, error) {
	return spool.New(s.dataDirectory, func(byteCount int64, write func() error) error {
		if err := s.store.CheckSpace(int(byteCount)); err != nil {
			return err
		}
		return s.backend.GuardAllocation(byteCount, write)
	})
}

func (s *service) CreateFromTar(ctx context.Context, stream *connect.ClientStream[pb.UploadRequest]) (*pb.CreateResponse, error) {
	input := uploadReader{stream}
	defer input.drain()
	if err := input.receive(); err != nil {
		return nil, err
	}
	request := stream.Msg().GetCreate()
	if err := manifest.ValidateName("workspace", request.GetWorkspace()); err != nil {
		return nil, err
	}
	files, err := s.newSpool()
	if err != nil {
		return nil, err
	}
	defer files.Close()
	create := &pb.CreateWorkspace{Name: request.GetWorkspace(), Author: s.getAuthor(ctx)}
	return s.writer.Import(ctx, create, request.GetRequestKey(), "archive", func(context.Context) (*snapshot.Capture, error) {
		capture, err := files.ReadTar(input)
		if err == nil {
			_, err = io.Copy(io.Discard, input) // A client that has not sent its last message reports that nothing was changed.
		}
		return capture, err
	})
}

// Put pins the base only once it has all of the content, so a slow client holds no pin.
func (s *service) Put(ctx context.Context, stream *connect.ClientStream[pb.UploadRequest]) (*pb.CommitResponse, error) {
	input := uploadReader{stream}
	defer input.drain()
	if err := input.receive(); err != nil {
		return nil, err
	}
	request := stream.Msg().GetPut()
	progress.From(ctx).Describe(slog.String("workspace", request.GetWorkspace()), slog.String("request_key", request.GetRequestKey()))
	response, err := s.putFile(ctx, request, input)
	if err != nil {
		return nil, err
	}
	return finishCommitReport(ctx, response), nil
}

func (s *service) putFile(ctx context.Context, request *pb.PutRequest, input io.Reader) (*pb.CommitResponse, error) {
	if err := validatePut(request); err != nil {
		return nil, err
	}
	request.Author = cmp.Or(request.GetAuthor(), s.getAuthor(ctx))
	files, err := s.newSpool()
	if err != nil {
		return nil, err
	}
	defer files.Close()
	progress.From(ctx).Enter(progress.PhaseReceive)
	put := writeback.Put{Request: request, Spool: files}
	put.File, err = files.AddFile(manifest.Entry{Path: string(request.GetPath()), Kind: manifest.File}, input)
	if err := cmp.Or(err, files.Flush()); err != nil {
		return nil, err
	}
	if request.GetDelete() && put.File.Size > 0 {
		return nil, apierror.New(apierror.InvalidArgument, "a deletion takes no content, and the request has %d bytes", put.File.Size)
	}
	p, err := s.openPin(ctx, &pb.OpenMount{Workspace: request.GetWorkspace(), Generation: request.GetBaseGeneration()})
	if apierror.HasCode(err, apierror.NotFound) {
		return s.writer.ResolveMissingBase(ctx, request, err)
	} else if err != nil {
		return nil, err
	}
	defer s.session.CloseMount(p.mountID)
	if err := writeback.CheckWorkspaceID(p.result.GetWorkspace(), request.GetWorkspaceId()); err != nil {
		return nil, err
	}
	if put.Base, err = s.fetcher.ReadTree(ctx, p.request); err != nil {
		return nil, err
	}
	return s.writer.Put(ctx, p.mountID, p.result, put)
}

// validatePut also normalizes the request's path.
func validatePut(request *pb.PutRequest) error {
	path, err := normalizePath(request.GetPath())
	switch err = cmp.Or(manifest.ValidateName("workspace", request.GetWorkspace()), writeback.ValidateGenerationID(request.GetGenerationId()), err); {
	case err != nil:
		return err
	case path == "" || request.Path[len(request.Path)-1] == '/':
		return apierror.New(apierror.InvalidArgument, "path %q names a directory, expected a file", request.GetPath())
	case request.GetBaseGeneration() == 0:
		return apierror.New(apierror.InvalidArgument, "the base generation is 0, expected the generation that the change was made to")
	}
	request.Path = []byte(path)
	return validateCommit(&pb.CommitRequest{Message: request.GetMessage()})
}
