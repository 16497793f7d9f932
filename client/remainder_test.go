package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// savingExecutor passes the content of each complete Put to saved. A base generation of 1 conflicts.
type savingExecutor struct {
	pbconnect.UnimplementedExecutorServiceHandler
	saved chan string
}

func (e savingExecutor) Put(_ context.Context, stream *connect.ClientStream[pb.UploadRequest]) (*pb.CommitResponse, error) {
	var content []byte
	for isStale := false; stream.Receive(); {
		content, isStale = append(content, stream.Msg().GetData()...), isStale || stream.Msg().GetPut().GetBaseGeneration() == 1
		if stream.Msg().GetIsLast() && isStale {
			return nil, apierror.New(apierror.Conflict, "injected conflict")
		} else if stream.Msg().GetIsLast() {
			e.saved <- string(content)
			return &pb.CommitResponse{}, nil
		}
	}
	return nil, io.ErrUnexpectedEOF
}

// cancelingReader calls cancel in its first read after the first message of an upload, and returns nothing from that read.
type cancelingReader struct {
	content   io.Reader
	byteCount int
	cancel    context.CancelFunc
}

func (r *cancelingReader) Read(buffer []byte) (int, error) {
	if r.byteCount >= uploadMessageBytes {
		r.cancel()
		return 0, nil
	}
	count, err := r.content.Read(buffer)
	r.byteCount += count
	return count, err
}

func TestRepeatOfAPutWithANewWrapperIsRejected(t *testing.T) {
	executor := savingExecutor{saved: make(chan string, 1)}
	client, _ := startExecutor(t, executor, connect.WithReadMaxBytes(2*uploadMessageBytes))
	var text bytes.Buffer
	for index := range uploadMessageBytes / 2 {
		fmt.Fprintln(&text, index)
	}
	whole := text.String()
	putFile := func(ctx context.Context, path string, base uint64, content io.Reader) error {
		_, err := client.Put(ctx, "ws", path, io.LimitReader(content, math.MaxInt64), PutOptions{BaseGeneration: base, GenerationID: "00"})
		return err
	}
	requireSaved := func(path, content string) {
		require.NoError(t, putFile(t.Context(), path, 2, strings.NewReader(content)))
		require.Equal(t, content, <-executor.saved)
	}
	interruptPut := func() io.Reader {
		ctx, cancel := context.WithCancel(t.Context())
		source := strings.NewReader(whole)
		require.ErrorIs(t, putFile(ctx, "file", 2, &cancelingReader{content: source, cancel: cancel}), ErrUnavailable)
		return source
	}

	source := io.Reader(strings.NewReader("content"))
	require.ErrorIs(t, putFile(t.Context(), "file", 1, source), ErrConflict)
	requireSaved("other", "")
	for range 2 {
		require.ErrorIs(t, putFile(t.Context(), "file", 2, source), ErrInvalidArgument)
	}
	requireSaved("file", "resolved")
	requireSaved("file", "")

	source = interruptPut()
	require.ErrorContains(t, putFile(t.Context(), "file", 2, source), "may be the remainder")
	require.ErrorIs(t, putFile(t.Context(), "file", 2, source), ErrInvalidArgument)
	requireSaved("file", whole)

	interruptPut()
	requireSaved("file", whole)

	interruptPut()
	require.ErrorIs(t, putFile(t.Context(), "file", 2, strings.NewReader("new")), ErrUnavailable)
	requireSaved("file", "new")
}
