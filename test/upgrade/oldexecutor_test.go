package upgrade

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

func TestOptionsThatTheReleaseIgnoresAreRefused(t *testing.T) {
	t.Parallel()
	f := startRelease(t)
	executor, ctx := f.Executors[0].Client, t.Context()
	_, err := executor.UndeleteWithOptions(ctx, "deleted", client.UndeleteOptions{NewName: "recovered"})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = executor.Mount(ctx, "base", f.NewPath(), client.MountOptions{Socket: f.NewPath()})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = executor.Rebase(ctx, f.Mount(f.Executors[0], "base", client.MountOptions{}).Path, client.RebaseOptions{Live: true})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorIs(t, executor.Export(ctx, "base", 0, io.Discard), client.ErrInvalidArgument)
	require.NoError(t, executor.ExportWithOptions(ctx, "base", io.Discard, client.ExportOptions{PreserveSetuid: true}))
}

func TestUnmountDoesNotApplyACommitThroughStorageOfTheRelease(t *testing.T) {
	t.Parallel()
	f := startRelease(t)
	executor := f.Executors[0]
	executor.Stop()
	f.startBinary(executor, f.currentBinary)
	executor.WaitReady()
	path := f.Mount(executor, "base", client.MountOptions{}).Path
	require.NoError(t, os.WriteFile(filepath.Join(path, "discarded"), nil, 0o644))
	before, err := executor.Client.ReadLog(t.Context(), "base", client.LogOptions{})
	require.NoError(t, err)
	for _, n := range f.Storage {
		n.Pause()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = executor.Client.Commit(ctx, path, client.CommitOptions{})
	require.Error(t, err)
	for _, n := range f.Storage {
		n.Kill()
	}
	f.StartAll()
	t.Logf("unmount: %v", executor.Client.Unmount(t.Context(), path, client.UnmountOptions{Discard: true}))
	after, err := executor.Client.ReadLog(t.Context(), "base", client.LogOptions{})
	require.NoError(t, err)
	require.Len(t, after, len(before))
}
