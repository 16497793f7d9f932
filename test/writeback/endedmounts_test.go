package writeback

import (
	"context"
	"errors"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/holdlock"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestClientDistinguishesEndedMounts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: "copy"})

	t.Run("KeepRenewed neither renews nor holds a successor", func(t *testing.T) {
		w := newWorkspace(t, cluster, "")
		r := w.mount(0, "")
		require.NoError(t, r.client.Unmount(t.Context(), r.Path, client.UnmountOptions{}))
		_, err := r.client.Mount(t.Context(), w.name, r.Path, client.MountOptions{})
		require.NoError(t, err)
		renewingClient := newProxiedClient(t, cluster, func(response *http.Response) error {
			assert.Equal(t, http.StatusNotFound, response.StatusCode)
			return nil
		})
		r.TTLSeconds = 1 // It only sets the renewal interval.
		defer renewingClient.KeepRenewed(r.Mount)()
		testcluster.WaitUntil(t, "the lock on the path is released", func() bool { return t.Failed() || !holdlock.IsHeld(r.Path) })
	})

	t.Run("Cleanup lists a removed and a moved copy", func(t *testing.T) {
		w := newWorkspace(t, cluster, "echo 1 > a")
		options := client.MountOptions{Labels: map[string]string{"run": w.name}}
		removed, moved := w.mountWith(0, options), w.mountWith(0, options)
		require.NoError(t, os.RemoveAll(removed.Path))
		require.NoError(t, os.Rename(moved.Path, moved.Path+".moved"))
		result, err := w.getClient(0).Cleanup(t.Context(), client.CleanupOptions{Labels: options.Labels})
		require.NoError(t, err)
		keptCodes := map[string]client.Code{}
		for _, kept := range result.Kept {
			keptCodes[kept.Path] = kept.Code
		}
		require.Equal(t, map[string]client.Code{removed.Path: client.ErrNotFound, moved.Path: client.ErrNotFound}, keptCodes)
	})

	t.Run("Run omits a mount that another caller discarded", func(t *testing.T) {
		w := newWorkspace(t, cluster, "echo 1 > a")
		executor, options := w.getClient(0), client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Retries: 1}
		var firstPath string
		result, err := executor.Run(t.Context(), w.name, options, func(ctx context.Context, mount client.Mount) error {
			(&run{Mount: mount, t: t, client: executor}).execute("echo run > a")
			if firstPath != "" {
				return executor.Unmount(ctx, firstPath, client.UnmountOptions{Discard: true})
			}
			firstPath = mount.Path
			_, err := executor.Commit(ctx, w.mount(0, "echo concurrent > a").Path, client.CommitOptions{})
			return err
		})
		require.NoError(t, err)
		require.Equal(t, 2, result.Executions)
		require.Empty(t, result.KeptPath)
		require.Empty(t, result.LeftPaths)
	})

	t.Run("Run names a moved copy", func(t *testing.T) {
		w := newWorkspace(t, cluster, "")
		options := client.RunOptions{ScratchDirectory: cluster.NewDirectory()}
		var expectedPath string
		result, err := w.getClient(0).Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
			expectedPath = mount.Path
			return os.Rename(mount.Path, mount.Path+".moved")
		})
		require.ErrorIs(t, err, client.ErrNotFound)
		require.Equal(t, expectedPath, result.KeptPath)
	})

	t.Run("a failed Run names no mount that another caller discarded", func(t *testing.T) {
		w, runErr := newWorkspace(t, cluster, "echo 1 > a"), errors.New("the run's function failed")
		var firstPath string
		executor, options := w.getClient(0), client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Retries: 1}
		result, err := executor.Run(t.Context(), w.name, options, func(ctx context.Context, mount client.Mount) error {
			if firstPath != "" {
				require.NoError(t, executor.Unmount(ctx, firstPath, client.UnmountOptions{Discard: true}))
				return runErr
			}
			firstPath = mount.Path
			runShell(t, firstPath, "echo run > a")
			w.mount(0, "echo concurrent > a").commit(plain)
			return nil
		})
		require.ErrorIs(t, err, runErr)
		require.Empty(t, result.KeptPath)
	})
}
