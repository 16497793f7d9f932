package client

import (
	"context"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// unmountFaultExecutor answers each Unmount with unmountErr. It calls onMount, if set, before each Mount.
type unmountFaultExecutor struct {
	fakeExecutor
	onMount    func()
	unmountErr error
}

func (f *unmountFaultExecutor) Mount(ctx context.Context, request *pb.MountRequest) (*pb.MountInfo, error) {
	if f.onMount != nil {
		f.onMount()
	}
	return f.fakeExecutor.Mount(ctx, request)
}

func (f *unmountFaultExecutor) Unmount(context.Context, *pb.UnmountRequest) (*pb.UnmountResponse, error) {
	return &pb.UnmountResponse{}, f.unmountErr
}

func TestSuccessfulRunNamesEveryRemainingMount(t *testing.T) {
	executor := &unmountFaultExecutor{
		fakeExecutor: fakeExecutor{hasChanges: map[string]bool{}, commitErrors: []error{apierror.New(apierror.Conflict, "injected conflict")}},
		unmountErr:   apierror.New(apierror.Internal, "injected failure of Unmount"),
	}
	client, _ := startExecutor(t, executor)
	result, err := client.Run(t.Context(), "ws", RunOptions{ScratchDirectory: t.TempDir(), Retries: 1}, func(context.Context, Mount) error { return nil })
	require.NoError(t, err)
	require.Len(t, executor.hasChanges, 2)
	require.ElementsMatch(t, slices.Collect(maps.Keys(executor.hasChanges)), append(result.LeftPaths, result.KeptPath))
}

func TestCanceledRunNamesARemainingMountOnce(t *testing.T) {
	for expectedCount, unmountErr := range []error{nil, apierror.New(apierror.Internal, "injected failure of Unmount")} {
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		client, _ := startExecutor(t, &unmountFaultExecutor{unmountErr: unmountErr, onMount: func() { cancel(); panic(http.ErrAbortHandler) }})
		_, err := client.Run(ctx, "ws", RunOptions{ScratchDirectory: t.TempDir()}, nil)
		require.ErrorIs(t, err, ErrUnavailable)
		require.Equal(t, expectedCount, strings.Count(err.Error(), "is left in place"), err)
	}
}

// lateUnmountExecutor loses the response of its first Unmount, and answers later ones with repeatErr. Renew fails with renewErr.
type lateUnmountExecutor struct {
	fakeExecutor
	renewErr, repeatErr error
	hasUnmount          atomic.Bool
}

func (f *lateUnmountExecutor) Unmount(context.Context, *pb.UnmountRequest) (*pb.UnmountResponse, error) {
	if !f.hasUnmount.Swap(true) {
		panic(http.ErrAbortHandler)
	}
	return &pb.UnmountResponse{}, f.repeatErr
}

func (f *lateUnmountExecutor) Renew(context.Context, *pb.RenewRequest) (*pb.MountInfo, error) {
	return &pb.MountInfo{}, f.renewErr
}

func TestRunPromisesNoMountWhoseUnmountIsPending(t *testing.T) {
	failRun := func(renewErr, repeatErr error) RunResult {
		client, _ := startExecutor(t, &lateUnmountExecutor{fakeExecutor: fakeExecutor{hasChanges: map[string]bool{}}, renewErr: renewErr, repeatErr: repeatErr})
		result, err := client.Run(t.Context(), "ws", RunOptions{ScratchDirectory: t.TempDir()}, func(context.Context, Mount) error { return io.EOF })
		require.ErrorIs(t, err, io.EOF)
		return result
	}
	result := failRun(apierror.New(apierror.Unavailable, "injected failure of Renew"), nil)
	require.NotEmpty(t, result.KeptPath)
	require.NotZero(t, result.KeptUntil)
	require.False(t, result.KeptUntil.After(time.Now()), "the mount can end at once")

	result = failRun(nil, nil)
	require.Empty(t, result.KeptPath, "the removal of the TTL has overtaken the unmount")

	result = failRun(nil, apierror.New(apierror.UncommittedChanges, "injected rejection"))
	require.NotEmpty(t, result.KeptPath)
	require.Zero(t, result.KeptUntil)
}
