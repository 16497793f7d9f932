package workspaceapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/spool"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// This file has the reader of a client's stream, and create from a tar archive.

// uploadReader reads the data of a client's stream, from the message that was received last.
type uploadReader struct {
	stream *connect.ClientStream[pb.UploadRequest]
}

func (r uploadReader) receive() error {
	if r.stream.Receive() {
		return nil
	}
	if rejection, ok := errors.AsType[*apierror.Error](r.stream.Err()); ok {
		return rejection
	}
	switch connect.CodeOf(r.stream.Err()) {
	case connect.CodeInvalidArgument:
		return apierror.New(apierror.InvalidArgument, "%w", r.stream.Err())
	case connect.CodeResourceExhausted:
		return apierror.New(apierror.LimitExceeded, "%w", r.stream.Err())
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

// openSpool returns the spool of the call's upload, which counts against the limit of its token.
func (s *shared) openSpool(ctx context.Context) (*spool.Spool, error) {
	files, err := s.newSpool()
	if err == nil && access.GetGrant(ctx) != nil {
		files.LimitSize(func(byteCount int64) error { return access.GrowUpload(ctx, byteCount) })
	}
	return files, err
}

func (r *Router) CreateFromTar(ctx context.Context, stream *connect.ClientStream[pb.UploadRequest]) (*pb.CreateResponse, error) {
	input := uploadReader{stream}
	defer input.drain()
	if err := input.receive(); err != nil {
		return nil, err
	}
	request := stream.Msg().GetCreate()
	if err := manifest.ValidateName("workspace", request.GetWorkspace()); err != nil {
		return nil, err
	}
	files, err := r.openSpool(ctx)
	if err != nil {
		return nil, err
	}
	defer files.Close()
	charge := &archiveCharge{memory: r.archives}
	defer charge.release()
	files.LimitMemory(func(byteCount int64) error { return charge.growTo(ctx, byteCount) })
	// The import starts again if a cell refuses the namespace.
	readArchive := sync.OnceValues(func() (*snapshot.Capture, error) {
		capture, err := files.ReadTar(input)
		if err == nil {
			_, err = io.Copy(io.Discard, input) // A client that has not sent its last message reports that nothing was changed.
		}
		return capture, err
	})
	return r.importContent(ctx, request, "archive", func(context.Context) (*snapshot.Capture, error) {
		return readArchive()
	})
}

// FinishCommitReport returns a copy of response with the call's timings. The mount's state may hold the original.
func FinishCommitReport(ctx context.Context, response *pb.CommitResponse) *pb.CommitResponse {
	tracker := progress.From(ctx)
	tracker.Describe(slog.Uint64("generation", response.GetGeneration()),
		slog.Bool("changed", response.GetChanged()), slog.Any("attempts", response.GetAttempts()))
	response = proto.CloneOf(response)
	response.Timings = tracker.GetTimings()
	return response
}
