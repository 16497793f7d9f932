package writeback

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func waitForReservations(t *testing.T, cluster *testcluster.Cluster, count float64) {
	testcluster.WaitUntil(t, fmt.Sprint(count, " reservations are held or queued"), func() bool {
		return cluster.WaitForLeader().ReadMetric("snapws_reservations") == count
	})
}

func TestQueuedMergeDelaysNoOtherPath(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	w := newWorkspace(t, cluster, "touch hot log")
	queued, direct, merging := w.mount(0, "echo 1 | tee hot log"), w.mount(0, "echo 2 > log"), w.mount(1, "echo 3 > log")
	w.change("echo 0 > hot")
	held, err := w.getClient(0).Reserve(t.Context(), w.name, []string{"hot"})
	require.NoError(t, err)
	defer held.Release()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	var group errgroup.Group
	group.Go(func() error {
		_, err := queued.client.Commit(ctx, queued.Path, union)
		return err
	})
	waitForReservations(t, cluster, 2)
	_, err = direct.client.Commit(ctx, direct.Path, plain)
	require.NoError(t, err)
	_, err = merging.client.Commit(ctx, merging.Path, union)
	require.NoError(t, err)
	held.Release()
	require.NoError(t, group.Wait())
	require.Len(t, w.readHead()["log"], len("1\n2\n3\n"))
}

func TestRestoreEndsBesideStagedCommits(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	w := newWorkspace(t, testcluster.GetShared(t, ""), "mkdir d 0; seq -f d/%g 6000 | xargs touch; seq -f 0/%g 520 | xargs touch")
	w.change("rm -r d")
	writer := w.mount(1, "")
	var isDone atomic.Bool
	var group errgroup.Group
	group.Go(func() error {
		for count := 0; !isDone.Load(); count++ {
			if err := os.Rename(filepath.Join(writer.Path, fmt.Sprint(count)), filepath.Join(writer.Path, fmt.Sprint(count+1))); err != nil {
				return err
			}
			if _, err := writer.client.Commit(t.Context(), writer.Path, plain); errors.Is(err, client.ErrConflict) {
				return nil // The restore has undone the renames.
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	testcluster.WaitUntil(t, "the writer has committed", func() bool { return len(w.readLog()) > 2 })
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	restored, err := w.getClient(0).Restore(ctx, w.name, 1, client.RestoreOptions{})
	isDone.Store(true)
	require.NoError(t, errors.Join(err, group.Wait()))
	require.Len(t, w.mountWith(0, client.MountOptions{Generation: restored}).readFiles(), 6520)
}

func TestTimeoutOfACallDoesNotEndTheWaitOfARerun(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	const timeout = 30 * time.Second
	cluster := testcluster.GetShared(t, "")
	w := newWorkspace(t, cluster, "touch hot")
	var isReleased atomic.Bool
	var group errgroup.Group
	options := client.RunOptions{Retries: 1, Timeout: timeout, ScratchDirectory: cluster.NewDirectory()}
	_, err := w.getClient(0).Run(t.Context(), w.name, options, func(ctx context.Context, mount client.Mount) error {
		if runShell(t, mount.Path, "echo 1 > hot"); mount.Generation > 1 {
			require.True(t, isReleased.Load(), "the rerun started without its reservation")
			return nil
		}
		w.change("echo 0 > hot")
		held, err := w.getClient(1).Reserve(ctx, w.name, []string{"hot"})
		group.Go(func() error {
			time.Sleep(timeout + 5*time.Second)
			isReleased.Store(true)
			held.Release()
			return nil
		})
		return err
	})
	require.NoError(t, errors.Join(err, group.Wait()))
}

func TestRerunCommitsFromInsideItsWork(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	w := newWorkspace(t, cluster, "touch hot log")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	c, options := w.getClient(0), client.RunOptions{Retries: 1, ScratchDirectory: cluster.NewDirectory()}
	result, err := c.Run(ctx, w.name, options, func(ctx context.Context, mount client.Mount) error {
		if runShell(t, mount.Path, "echo 1 > hot"); mount.Generation == 1 {
			w.change("echo 0 > hot")
			return nil
		}
		if _, err := c.Commit(ctx, mount.Path, plain); err != nil {
			return err
		}
		w.change("echo 0 > log")
		runShell(t, mount.Path, "echo 2 | tee hot log")
		_, err := c.Commit(ctx, mount.Path, union)
		return err
	})
	require.NoError(t, err)
	require.Equal(t, 2, result.Executions)
	require.Equal(t, files{"hot": "2\n", "log": "0\n2\n"}, w.readHead())
}
