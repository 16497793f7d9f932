package client

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/socketpath"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// fakeExecutor records the mounts that exist, and answers each commit with the next of commitErrors.
type fakeExecutor struct {
	pbconnect.UnimplementedExecutorServiceHandler
	onList       func(context.Context) error
	mountErrors  []error
	commitErrors []error
	// hasChanges holds each mount by path.
	hasChanges map[string]bool
	commits    []*pb.CommitRequest
}

func takeFirst(queue *[]error) error {
	if len(*queue) == 0 {
		return nil
	}
	first := (*queue)[0]
	*queue = (*queue)[1:]
	return first
}

func (f *fakeExecutor) ListMounts(ctx context.Context, _ *pb.ListMountsRequest) (*pb.ListMountsResponse, error) {
	return &pb.ListMountsResponse{}, f.onList(ctx)
}

func (f *fakeExecutor) GetProgress(context.Context, *pb.GetProgressRequest) (*pb.Progress, error) {
	return &pb.Progress{Phase: "upload", DoneBytes: 1, TotalBytes: 2}, nil
}

func (f *fakeExecutor) Delete(context.Context, *pb.WorkspaceRequest) (*pb.WorkspaceInfo, error) {
	panic(http.ErrAbortHandler)
}

func (f *fakeExecutor) Mount(_ context.Context, request *pb.MountRequest) (*pb.MountInfo, error) {
	if err := takeFirst(&f.mountErrors); err != nil {
		return nil, err
	}
	f.hasChanges[string(request.GetDirectory())] = true
	return &pb.MountInfo{Directory: request.GetDirectory(), Generation: 1}, nil
}

func (f *fakeExecutor) Commit(_ context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	f.commits = append(f.commits, request)
	err := takeFirst(&f.commitErrors)
	f.hasChanges[string(request.GetDirectory())] = err != nil
	return &pb.CommitResponse{Generation: 2, Changed: true, Attempts: 1}, err
}

func (f *fakeExecutor) Unmount(_ context.Context, request *pb.UnmountRequest) (*pb.UnmountResponse, error) {
	if f.hasChanges[string(request.GetDirectory())] && !request.GetDiscard() {
		return nil, apierror.New(apierror.UncommittedChanges, "the mount has changes")
	}
	delete(f.hasChanges, string(request.GetDirectory()))
	return &pb.UnmountResponse{}, nil
}

const maxRequestBytes = 1 << 16

// startExecutor serves on a path that is too long for sockaddr_un.
func startExecutor(t *testing.T, executor pbconnect.ExecutorServiceHandler, options ...connect.HandlerOption) (*Client, *http.Server) {
	directory := filepath.Join(t.TempDir(), strings.Repeat("d", 120))
	require.NoError(t, os.Mkdir(directory, 0o700))
	socketPath := filepath.Join(directory, "socket")
	return New(socketPath), serveExecutor(t, executor, socketPath, options...)
}

func serveExecutor(t *testing.T, executor pbconnect.ExecutorServiceHandler, socketPath string, options ...connect.HandlerOption) *http.Server {
	path, release, err := socketpath.Shorten(socketPath)
	require.NoError(t, err)
	t.Cleanup(release)
	listener, err := net.Listen("unix", path)
	require.NoError(t, err)
	_, handler := pbconnect.NewExecutorServiceHandler(executor,
		apierror.WithInterceptor(), connect.WithReadMaxBytes(maxRequestBytes), connect.WithHandlerOptions(options...))
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return server
}

func TestLostReplyIsOutcomeUnknownOnlyForSentMutation(t *testing.T) {
	executor := &fakeExecutor{onList: func(context.Context) error { panic(http.ErrAbortHandler) }, hasChanges: map[string]bool{}}
	client, server := startExecutor(t, executor)
	_, err := client.Delete(t.Context(), "ws")
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	_, err = client.ListMounts(t.Context())
	require.ErrorIs(t, err, ErrUnavailable)

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = client.Delete(cancelled, "ws")
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorIs(t, err, context.Canceled)
	_, err = client.Delete(t.Context(), "\xff")
	require.ErrorIs(t, err, ErrInvalidArgument)

	// The pooled connection is dead, so the write fails.
	require.NoError(t, client.Unmount(t.Context(), "/mount", UnmountOptions{}))
	require.NoError(t, server.Close())
	_, err = client.Delete(t.Context(), "ws")
	require.Equal(t, ErrUnavailable, GetCode(err))
}

func TestOversizedRequestIsRefusedWithCertainty(t *testing.T) {
	executor := &fakeExecutor{}
	client, _ := startExecutor(t, executor)
	_, err := client.Commit(t.Context(), "/mount", CommitOptions{Message: strings.Repeat("m", maxRequestBytes)})
	require.Equal(t, ErrLimitExceeded, GetCode(err), err)
	require.Empty(t, executor.commits)
}

func TestExecutorDeadlinePrecedesCallers(t *testing.T) {
	timeouts := make(chan time.Duration, 1)
	client, _ := startExecutor(t, &fakeExecutor{onList: func(ctx context.Context) error {
		deadline, _ := ctx.Deadline()
		timeouts <- time.Until(deadline)
		return nil
	}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	_, err := client.ListMounts(ctx)
	require.NoError(t, err)
	timeout := <-timeouts
	require.GreaterOrEqual(t, timeout, time.Hour-time.Minute)
	require.LessOrEqual(t, timeout, time.Hour-time.Second)
}

func TestSlowCallReportsProgress(t *testing.T) {
	reported, finish := context.WithCancel(t.Context())
	client, _ := startExecutor(t, &fakeExecutor{onList: func(context.Context) error { <-reported.Done(); return nil }})
	var progress Progress
	_, err := client.ListMounts(WithProgress(t.Context(), func(report Progress) { progress = report; finish() }))
	require.NoError(t, err)
	require.Equal(t, Progress{"upload", 1, 2}, progress)
}

func TestRunKeepsExactlyTheNewestUnsavedWork(t *testing.T) {
	conflict := &apierror.Error{Code: apierror.Conflict, Message: "refused", Conflicts: []*pb.Conflict{{Path: []byte("file")}}}
	unavailable, unknown := apierror.New(apierror.Unavailable, "no quorum"), apierror.New(apierror.OutcomeUnknown, "no reply")
	for name, test := range map[string]struct {
		mountErrors, commitErrors []error
		workErr                   error
		expectedCode              Code
		// keptExecution counts from 1. 0 means that no mount remains.
		expectedExecutions, keptExecution int
	}{
		"saved":              {expectedExecutions: 1},
		"saved by the rerun": {commitErrors: []error{conflict}, expectedExecutions: 2},
		"retries exhausted":  {commitErrors: []error{conflict, conflict}, expectedCode: ErrConflict, expectedExecutions: 2, keptExecution: 2},
		"rerun cannot mount": {mountErrors: []error{nil, unavailable}, commitErrors: []error{conflict},
			expectedCode: ErrUnavailable, expectedExecutions: 1, keptExecution: 1},
		"commit is pending":      {commitErrors: []error{conflict, unknown}, expectedCode: ErrOutcomeUnknown, expectedExecutions: 2, keptExecution: 2},
		"mount reply is lost":    {mountErrors: []error{unknown}, expectedCode: ErrUnavailable},
		"work fails":             {workErr: errors.New("failed"), expectedCode: ErrInternal, expectedExecutions: 1, keptExecution: 1},
		"work's call is refused": {workErr: &Error{Code: ErrConflict}, expectedCode: ErrConflict, expectedExecutions: 1, keptExecution: 1},
	} {
		t.Run(name, func(t *testing.T) {
			executor := &fakeExecutor{mountErrors: test.mountErrors, commitErrors: test.commitErrors, hasChanges: map[string]bool{}}
			client, _ := startExecutor(t, executor)
			paths := []string{""}
			result, err := client.Run(t.Context(), "ws", RunOptions{Retries: 1}, func(_ context.Context, mount Mount) error {
				paths = append(paths, mount.Path)
				return test.workErr
			})
			require.Equal(t, test.expectedCode, GetCode(err))
			require.Equal(t, test.expectedExecutions, result.Executions)
			require.Equal(t, paths[test.keptExecution], result.KeptPath)
			require.Len(t, executor.hasChanges, min(test.keptExecution, 1))
			for index, commit := range executor.commits {
				require.Equal(t, index == 0, commit.GetProvisional())
			}
		})
	}
}

func TestCallsReuseAConnectionAndOutliveIt(t *testing.T) {
	var addresses []net.Addr
	executor := &fakeExecutor{onList: func(ctx context.Context) error {
		addresses = append(addresses, ctx.Value(http.LocalAddrContextKey).(net.Addr))
		return nil
	}}
	client, server := startExecutor(t, executor)
	for range 2 {
		_, err := client.ListMounts(t.Context())
		require.NoError(t, err)
	}
	require.Same(t, addresses[0], addresses[1])

	require.NoError(t, server.Close())
	serveExecutor(t, executor, getSocketPath(t, client))
	_, err := client.ListMounts(t.Context())
	require.NoError(t, err)
	require.NotSame(t, addresses[0], addresses[2])
}

// poolConnection returns once client has an idle connection. net/http discards one whose writing goroutine is 50 ms late.
func poolConnection(t *testing.T, client *Client) {
	var isPooled atomic.Bool
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for !isPooled.Load() {
		_, err := client.ListMounts(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{PutIdleConn: func(err error) { isPooled.Store(err == nil) }}))
		require.NoError(t, err)
	}
}

func TestCallReplacesAConnectionThatEndsBeforeItsFirstWrite(t *testing.T) {
	executor := &fakeExecutor{onList: func(context.Context) error { return nil }}
	client, server := startExecutor(t, executor)
	poolConnection(t, client)

	restartCount := 0
	_, err := client.ListMounts(httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if info.Reused {
			restartCount++
			require.NoError(t, server.Close())
			serveExecutor(t, executor, getSocketPath(t, client))
			require.Eventually(t, func() bool { return info.Conn.SetDeadline(time.Time{}) != nil }, time.Minute, time.Millisecond)
		}
	}}))
	require.NoError(t, err)
	require.Equal(t, 1, restartCount)
}

func TestCancellationReachesTheExecutor(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	isEnded := make(chan struct{})
	client, _ := startExecutor(t, &fakeExecutor{onList: func(ctx context.Context) error {
		defer close(isEnded)
		cancel()
		<-ctx.Done()
		return nil
	}})
	_, err := client.ListMounts(ctx)
	require.ErrorIs(t, err, context.Canceled)
	<-isEnded
}

// unmountRefuser refuses every unmount but a discard. Only a mount's commit gives it changes.
type unmountRefuser struct{ *fakeExecutor }

func (u unmountRefuser) Unmount(ctx context.Context, request *pb.UnmountRequest) (*pb.UnmountResponse, error) {
	if !request.GetDiscard() {
		return nil, apierror.New(apierror.Busy, "a process uses the mount")
	}
	return u.fakeExecutor.Unmount(ctx, request)
}

func (unmountRefuser) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return &pb.GetStatusResponse{}, nil
}

func TestFailedRerunWithoutChangesKeepsTheFirstExecution(t *testing.T) {
	conflict := &apierror.Error{Code: apierror.Conflict, Conflicts: []*pb.Conflict{{Path: []byte("file")}}}
	executor := &fakeExecutor{commitErrors: []error{conflict}, hasChanges: map[string]bool{}}
	client, _ := startExecutor(t, unmountRefuser{executor})
	var paths []string
	failure := errors.New("failed")
	result, err := client.Run(t.Context(), "ws", RunOptions{Retries: 1}, func(_ context.Context, mount Mount) error {
		if paths = append(paths, mount.Path); len(paths) == 2 {
			return failure
		}
		return nil
	})
	require.ErrorIs(t, err, failure)
	require.ErrorContains(t, err, paths[1])
	require.Equal(t, paths[0], result.KeptPath)
	require.Contains(t, executor.hasChanges, paths[0])
}

func TestRunNamesAMountWhoseReplyWasLost(t *testing.T) {
	client, _ := startExecutor(t, unmountRefuser{&fakeExecutor{mountErrors: []error{apierror.New(apierror.OutcomeUnknown, "no reply")}}})
	result, err := client.Run(t.Context(), "ws", RunOptions{}, nil)
	require.ErrorIs(t, err, ErrUnavailable)
	require.NotEmpty(t, result.KeptPath)
}

func TestKeptMountHasItsRawPath(t *testing.T) {
	encoded, err := json.Marshal(KeptMount{Path: "run-\xff"})
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"path_base64":"cnVuLf8="`)
}

func TestCommitResultHasItsRawMergedPaths(t *testing.T) {
	encoded, err := json.Marshal(CommitResult{Generation: 2, MergedPaths: []string{"valid", "run-\xff"}})
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"generation":2,`)
	require.Contains(t, string(encoded), `"merged_paths_base64":["cnVuLf8="]`)
}

// stalledExecutor answers neither a reservation nor a probe.
type stalledExecutor struct{ *fakeExecutor }

func (stalledExecutor) HoldReservation(ctx context.Context, _ *pb.HoldReservationRequest, _ *connect.ServerStream[pb.HoldReservationResponse]) error {
	<-ctx.Done()
	return ctx.Err()
}

func (stalledExecutor) GetProgress(ctx context.Context, _ *pb.GetProgressRequest) (*pb.Progress, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestWaitForAReservationEndsIfTheExecutorStalls(t *testing.T) {
	client, _ := startExecutor(t, stalledExecutor{&fakeExecutor{}})
	r := &run{client: client, options: RunOptions{Timeout: 10 * time.Millisecond}}
	require.Nil(t, r.reservePaths(t.Context(), []string{"file"}))
}

func getSocketPath(t *testing.T, client *Client) string {
	path, err := strconv.Unquote(strings.TrimPrefix(client.server, "executor "))
	require.NoError(t, err)
	return path
}
