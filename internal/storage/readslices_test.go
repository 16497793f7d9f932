package storage

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestOnlyLongReadsNeedASlotOfTheirNamespace(t *testing.T) {
	c, slots := statetest.New(t), scanSlots{keyedsemaphore.NewShared(2, 1), keyedsemaphore.NewShared(2, 1)}
	paths := make([][]byte, 3000)
	for index := range paths {
		paths[index] = fmt.Append(nil, "file", index)
	}
	busyID, otherID := c.Create("busy/w", "a=1"), c.Create("other/w", "a=1")
	release, err := slots.slices.Acquire(t.Context(), "busy/", 1)
	require.NoError(t, err)
	readEntries := func(ctx context.Context, workspaceID []byte, paths [][]byte) error {
		view := c.GetView()
		defer sliceReads(ctx, slots, view)()
		_, err := view.ReadEntries(&pb.ReadEntriesRequest{WorkspaceId: workspaceID, Paths: paths})
		return err
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, readEntries(ended, busyID, paths[:100]))
	err = readEntries(ended, busyID, paths)
	require.True(t, apierror.HasCode(err, apierror.Unavailable), err)
	require.NoError(t, readEntries(t.Context(), otherID, paths))

	view, result := c.GetView(), make(chan error, 1)
	var names []string
	view.SliceReads(func(name string) error { names = append(names, name); return nil })
	_, err = view.ReadEntries(&pb.ReadEntriesRequest{WorkspaceId: busyID, Paths: paths})
	require.NoError(t, err)
	require.Contains(t, names, "busy/w")
	go func() { result <- readEntries(t.Context(), busyID, paths) }()
	release()
	require.NoError(t, <-result)

	releaseSlots := sliceReads(t.Context(), slots, view)
	for range minQueuedSliceCount {
		_, err = view.ReadEntries(&pb.ReadEntriesRequest{WorkspaceId: busyID, Paths: paths})
		require.NoError(t, err)
	}
	require.Equal(t, 1, slots.reads.CountKeys())
	releaseSlots()
	require.Zero(t, slots.slices.CountKeys()+slots.reads.CountKeys())
}
