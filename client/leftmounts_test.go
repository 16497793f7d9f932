package client

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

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
