package cells

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The failpoint holds each checkpoint, as a stopped cell does.
func TestPendingExpiriesOfOneCellDelayNoOther(t *testing.T) {
	const workerCount = 16
	testcluster.RequireIntegration(t)
	f := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1})
	executor := f.Executors[0]
	f.Create("zero/ws", "")
	f.Create("one/ws", "")
	point := executor.BlockAt("expiry.before-checkpoint")
	defer point.Disable()
	for range workerCount {
		f.runJSON(0, nil, "renew", f.mountChanged(executor, "zero/ws", "work"), "--ttl", "1s")
	}
	point.WaitForHits(workerCount)
	mount, err := f.api.Mount(t.Context(), "one/ws", f.NewPath(), client.MountOptions{TTL: time.Second})
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the mount of the other cell has expired", func() bool {
		_, err := os.Lstat(mount.Path)
		return os.IsNotExist(err)
	})
}

func TestReadOnlyMountMakesNoCheckpoint(t *testing.T) {
	f, ctx := startCells(t, testcluster.Config{CellCount: 1, ExecutorCount: 1}), t.Context()
	f.Create("zero/ws", "")
	directory := f.mountChanged(f.Executors[0], "zero/ws", "work")
	checkpoint, err := f.api.Checkpoint(ctx, directory, client.CheckpointOptions{})
	require.NoError(t, err)
	f.runJSON(0, nil, "unmount", directory, "--discard")
	mount := f.Mount(f.Executors[0], "zero/ws", client.MountOptions{ReadOnly: true, Checkpoint: checkpoint.ID})
	f.runJSON(0, nil, "drain", "--checkpoint")
	f.runJSON(0, nil, "renew", mount.Path, "--ttl", "1s")
	testcluster.WaitUntil(t, "the mount has expired", func() bool {
		mounts, err := f.api.ListMounts(ctx)
		return err == nil && len(mounts) == 0
	})
	checkpoints, err := f.api.ListCheckpoints(ctx, "zero/ws")
	require.NoError(t, err)
	require.Len(t, checkpoints, 1)
}
