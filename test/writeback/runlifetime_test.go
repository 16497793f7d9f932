package writeback

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRunLifetime(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		executor := cluster.Executors[0].Client

		t.Run("cleanup keeps a live run without a TTL", func(t *testing.T) {
			w := newWorkspace(t, cluster, "")
			selection, errWork := client.CleanupOptions{Labels: map[string]string{"run": w.name}, Discard: true}, errors.New("the work failed")
			options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Mount: client.MountOptions{TTL: client.NoTTL, Labels: selection.Labels}}
			result, err := executor.Run(t.Context(), w.name, options, func(ctx context.Context, mount client.Mount) error {
				cleanup, err := executor.Cleanup(ctx, selection)
				require.NoError(t, err)
				require.Empty(t, cleanup.Unmounted)
				(&run{Mount: mount, t: t, client: executor}).execute("echo 1 > a").rebase(client.RebaseOptions{})
				return errWork
			})
			require.ErrorIs(t, err, errWork)
			cleanup, err := executor.Cleanup(t.Context(), selection)
			require.NoError(t, err)
			require.Equal(t, []string{result.KeptPath}, cleanup.Unmounted)
		})

		t.Run("a shorter TTL does not end a mount that is being renewed", func(t *testing.T) {
			w := newWorkspace(t, cluster, "")
			options := client.MountOptions{TTL: time.Hour, OnExpiry: client.ExpiryDiscard}
			renewed, abandoned := w.mountWith(0, options), w.mountWith(0, options)
			stopRenewals := executor.KeepRenewed(renewed.Mount)
			defer stopRenewals()
			hasEnded := func(r *run) bool {
				return !slices.ContainsFunc(w.listMounts(), func(mount client.Mount) bool { return mount.ID == r.ID })
			}
			for index, r := range []*run{renewed, abandoned} {
				_, err := executor.SetTTL(t.Context(), r.Path, time.Millisecond+time.Duration(index)*time.Second)
				require.NoError(t, err)
			}
			testcluster.WaitUntil(t, "the abandoned mount has expired", func() bool { return hasEnded(abandoned) })
			require.False(t, hasEnded(renewed))
			stopRenewals()
			testcluster.WaitUntil(t, "the other mount has expired", func() bool { return hasEnded(renewed) })
		})

		t.Run("a read-only run of a checkpoint keeps no mount", func(t *testing.T) {
			w := newWorkspace(t, cluster, "")
			checkpoint, err := executor.Checkpoint(t.Context(), w.mount(0, "echo 1 > a").Path, client.CheckpointOptions{})
			require.NoError(t, err)
			options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Mount: client.MountOptions{ReadOnly: true, Checkpoint: checkpoint.ID}}
			result, err := executor.Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
				require.FileExists(t, filepath.Join(mount.Path, "a"))
				return nil
			})
			require.NoError(t, err)
			require.Empty(t, result.KeptPath)
		})

		t.Run("a later commit without changes reports the last generation", func(t *testing.T) {
			r := newWorkspace(t, cluster, "").mount(0, "echo 1 > a").commitWithoutReply(newClientWithoutReplies(t, cluster), plain)
			require.EqualValues(t, 2, r.commit(client.CommitOptions{RequestID: "later"}).Generation)
			require.Nil(t, r.unmountWithResult(client.UnmountOptions{}))
		})

		t.Run("a repeat after the mount's parent was moved", func(t *testing.T) {
			w, parent := newWorkspace(t, cluster, ""), cluster.NewDirectory()
			mount, err := executor.Mount(t.Context(), w.name, filepath.Join(parent, "mount"), client.MountOptions{})
			require.NoError(t, err)
			r := (&run{Mount: mount, t: t, client: executor}).execute("echo 1 > a").commitWithoutReply(newClientWithoutReplies(t, cluster), plain)
			require.NoError(t, os.Rename(parent, parent+"-moved"))
			result, err := executor.Commit(t.Context(), r.Path, plain)
			require.NoError(t, os.Rename(parent+"-moved", parent))
			require.NoError(t, err)
			require.Equal(t, []any{uint64(2), true}, []any{result.Generation, result.Changed})
			r.unmount()
		})
	})
}
