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

func TestTokensWaitForVersion4(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{Binary: testcluster.BuildCommit(t, releaseCommit), StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy}
	f := &fixture{Cluster: testcluster.Start(t, config), t: t}
	f.Create("other/plan", "")
	keyPath, keySetPath, executor := f.NewPath(), f.NewPath(), f.Executors[0]
	binary := testcluster.GetBinary(t)
	testcluster.RunTool(t, binary, "token", "create-key", "--signing-key-file", keyPath, "--jwks-file", keySetPath)
	token := testcluster.RunTool(t, binary, "token", "issue", "--signing-key-file", keyPath, "--subject=a", "--prefix=acme/", "--allow=read", "--ttl=1h")
	executor.SetFlag("--jwks-file", keySetPath)
	f.Upgrade(executor)
	ctx := client.WithToken(t.Context(), token)
	_, err := executor.Client.ListUsage(ctx, "")
	require.ErrorIs(t, err, client.ErrUnavailable)
	_, err = executor.Client.ListMounts(ctx)
	require.NoError(t, err)
	f.Upgrade(f.Storage[0])
	testcluster.WaitUntil(t, "the token's listing is confined", func() bool {
		usages, err := executor.Client.ListUsage(ctx, "")
		require.Empty(t, usages)
		return err == nil
	})
}
