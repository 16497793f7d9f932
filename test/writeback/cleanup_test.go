package writeback

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCleanupSparesAMountThatReplacedTheListedOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	w := newWorkspace(t, cluster, "echo 1 > a")
	r, replaced := w.mount(0, ""), make(chan error, 1)
	var isReplaced atomic.Bool
	replacingClient := newProxiedClient(t, cluster, func(response *http.Response) error {
		if strings.HasSuffix(response.Request.URL.Path, "/ListMounts") && !isReplaced.Swap(true) {
			unmountErr := r.client.Unmount(t.Context(), r.Path, client.UnmountOptions{})
			_, mountErr := r.client.Mount(t.Context(), w.name, r.Path, client.MountOptions{})
			replaced <- errors.Join(unmountErr, mountErr)
		}
		return nil
	})
	result, err := replacingClient.Cleanup(t.Context(), client.CleanupOptions{})
	require.NoError(t, errors.Join(err, <-replaced))
	require.Empty(t, result.Unmounted)
	require.Empty(t, result.Kept)
	require.Equal(t, files{"a": "1\n"}, r.readFiles())
}

func TestCleanupExits76AfterALostReply(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w := newWorkspace(t, cluster, "")
	paths := []string{w.mount(0, "").Path, w.mount(0, "").Path}
	var unmountCount atomic.Int32
	socket := startProxy(t, cluster, func(response *http.Response) error {
		if strings.HasSuffix(response.Request.URL.Path, "/Unmount") && unmountCount.Add(1) == 2 {
			return http.ErrAbortHandler
		}
		return nil
	})
	report := runJSON[struct {
		client.CleanupResult
		Error struct{ Message string }
	}](t, cluster, 76, "cleanup", "--older-than=0s", "--socket", socket)
	require.Equal(t, []string{min(paths[0], paths[1])}, report.Unmounted)
	require.Empty(t, report.Kept)
	require.Contains(t, report.Error.Message, max(paths[0], paths[1]))
}

func TestCleanupSparesALiveRun(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	w := newWorkspace(t, cluster, "")
	options := client.RunOptions{ScratchDirectory: cluster.NewDirectory()}
	_, err := w.getClient(0).Run(t.Context(), w.name, options, func(ctx context.Context, _ client.Mount) error {
		result, err := w.getClient(0).Cleanup(ctx, client.CleanupOptions{})
		require.Len(t, result.Kept, 1)
		return err
	})
	require.NoError(t, err)
}

func TestExpiryDoesNotRelyOnADeletedCheckpoint(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	w := newWorkspace(t, cluster, "")
	r := w.mount(0, "echo 1 > a")
	// A renewal revives the mount during its expiry's checkpoint.
	expiry := cluster.Executors[0].BlockAt("expiry.before-checkpoint")
	mount, err := r.client.SetTTL(t.Context(), r.Path, time.Second)
	require.NoError(t, err)
	expiry.WaitForHits(1)
	_, err = r.client.Renew(t.Context(), r.Path)
	require.NoError(t, err)
	stopRenewals := r.client.KeepRenewed(mount)
	expiry.Disable()
	_, err = r.client.SetTTL(t.Context(), r.Path, time.Hour)
	stopRenewals()
	require.NoError(t, err)
	checkpoints, err := r.client.ListCheckpoints(t.Context(), w.name)
	require.NoError(t, err)
	require.NotEmpty(t, checkpoints)
	for _, checkpoint := range checkpoints {
		_, err := r.client.DeleteCheckpoint(t.Context(), checkpoint.ID)
		require.NoError(t, err)
	}
	_, err = r.client.SetTTL(t.Context(), r.Path, time.Millisecond)
	require.NoError(t, err)
	w.waitUntilUnmounted()
	checkpoints, err = r.client.ListCheckpoints(t.Context(), w.name)
	require.NoError(t, err)
	require.NotEmpty(t, checkpoints)
}
