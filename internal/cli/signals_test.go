package cli

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/runner"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

func TestFlushSignalsCancelsTheContext(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for range 10 {
		ctx := newSignalContext()
		flushSignals(ctx)
		require.NoError(t, ctx.Err())
		// The handler of a signal to the calling thread runs before Tgkill returns, whatever the load.
		require.NoError(t, unix.Tgkill(unix.Getpid(), unix.Gettid(), unix.SIGTERM))
		flushSignals(ctx)
		require.Equal(t, runner.Interrupt{Signal: unix.SIGTERM}, context.Cause(ctx))
	}
}

// uploadExecutor accepts each upload that has its last message.
type uploadExecutor struct {
	pbconnect.UnimplementedExecutorServiceHandler
}

func receiveLastMessage(stream *connect.ClientStream[pb.UploadRequest]) error {
	for stream.Receive() {
		if stream.Msg().GetIsLast() {
			return nil
		}
	}
	return io.ErrUnexpectedEOF
}

func (uploadExecutor) Put(_ context.Context, stream *connect.ClientStream[pb.UploadRequest]) (*pb.CommitResponse, error) {
	return &pb.CommitResponse{}, receiveLastMessage(stream)
}

func (uploadExecutor) CreateFromTar(_ context.Context, stream *connect.ClientStream[pb.UploadRequest]) (*pb.CreateResponse, error) {
	return &pb.CreateResponse{}, receiveLastMessage(stream)
}

func TestPendingSignalAtEOFAbortsTheUpload(t *testing.T) {
	t.Chdir(t.TempDir()) // An absolute socket path could exceed 107 bytes.
	listener, err := net.Listen("unix", "socket")
	require.NoError(t, err)
	_, handler := pbconnect.NewExecutorServiceHandler(uploadExecutor{})
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, Protocols: new(http.Protocols)}}
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	defer func(original *os.File) { os.Stdin = original }(os.Stdin)

	for _, arguments := range [][]string{{"put", "ws", "file", "--accept-pipe", "--base-generation=1", "--generation-id=00"}, {"create", "ws", "--from-tar=-"}} {
		for _, isSignalPending := range []bool{false, true} {
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			_, err = writer.WriteString("prefix")
			require.NoError(t, err)
			require.NoError(t, writer.Close())
			os.Stdin = reader

			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			root := (&app{stdout: boundedOutput{file: os.Stdout}, stderr: boundedOutput{file: os.Stderr}}).newRootCommand()
			root.SetArgs(append(arguments, "--socket=socket"))
			err = root.ExecuteContext(context.WithValue(ctx, flushSignalsKey{}, func() {
				if isSignalPending {
					cancel()
				}
			}))
			if isSignalPending {
				require.ErrorIs(t, err, client.ErrUnavailable, arguments)
			} else {
				require.NoError(t, err, arguments)
			}
		}
	}
}
