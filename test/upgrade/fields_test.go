//go:build integration

package upgrade

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestOptionsAreHonoredOrRefused(t *testing.T) {
	t.Parallel()
	runOnEachRelease(t, func(t *testing.T, commit string) {
		config := testcluster.Config{Binary: testcluster.BuildCommit(t, commit), StorageCount: 1, ExecutorCount: 2, Backend: testcluster.Copy}
		f := &fixture{Cluster: testcluster.Start(t, config), t: t}
		ctx, released, upgraded := t.Context(), f.Executors[0], f.Executors[1]
		f.Upgrade(f.Storage[0])
		f.Upgrade(upgraded)
		f.Executors = []*node{upgraded, released}
		f.waitForNewestFormatVersion()
		checkResult := func(err error) (isHonored bool) {
			t.Helper()
			if commit != releaseCommit {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, client.ErrInvalidArgument)
				require.ErrorContains(t, err, "upgrade it")
			}
			return err == nil
		}
		f.runRelease(upgraded, 0, "create", "ws")
		f.runRelease(upgraded, 0, "config", "ws", "--exclude", "*.log")

		options := client.RunOptions{ScratchDirectory: f.NewDirectory(), Commit: client.CommitOptions{Save: []string{"result.log"}}}
		result, err := released.Client.Run(ctx, "ws", options, func(_ context.Context, mount client.Mount) error {
			return os.WriteFile(filepath.Join(mount.Path, "result.log"), nil, 0o644)
		})
		socket := f.NewPath()
		mount := f.Mount(released, "ws", client.MountOptions{Socket: socket})
		if checkResult(err) {
			require.FileExists(t, filepath.Join(mount.Path, "result.log"))
		} else {
			require.Zero(t, result.Executions)
		}
		for _, api := range []*client.Client{released.Client, client.New(socket)} {
			_, err = api.Rebase(ctx, mount.Path, client.RebaseOptions{Deletions: client.DeletionsRestore})
			checkResult(err)
		}

		options = client.RunOptions{ScratchDirectory: f.NewDirectory(), Propose: true, Commit: client.CommitOptions{RequireHead: true}}
		result, err = upgraded.Client.Run(ctx, "ws", options, func(_ context.Context, mount client.Mount) error {
			return os.WriteFile(filepath.Join(mount.Path, "invoice"), nil, 0o644)
		})
		require.NoError(t, err)
		f.runRelease(upgraded, 0, "restore", "ws", "1")
		mount, err = released.Client.Mount(ctx, "ws", f.NewPath(), client.MountOptions{Checkpoint: result.Checkpoint})
		if checkResult(err) {
			_, err = released.Client.Commit(ctx, mount.Path, client.CommitOptions{})
			require.ErrorIs(t, err, client.ErrConflict)
		}
	})
}
