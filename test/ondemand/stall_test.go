//go:build integration

package ondemand

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

var mountCount = flag.Int("mounts", 150, "incomplete mounts whose readers wait at once")

// A copy-up that held the upper file system's rename lock while it waited would stop every mount on that file system.
func TestWaitingRunsBlockNoOtherMount(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		stalled, other, running := f.mountIncomplete(), f.Mount(f.Executors[0], workspace, client.MountOptions{Complete: true}), f.Executors[0].Client
		getPath := func(rank int) string { return filepath.Join(stalled.Path, f.getLargePath(rank)) }
		f.executor.Pause()
		testcluster.RunTool(f, "chmod", "755", getPath(1), getPath(2), filepath.Dir(getPath(3)))
		waiting := []*process{
			f.startProcess("truncate", "--size=+1", getPath(0)),
			f.startProcess("truncate", "--size=+1", getPath(1)), // Its metadata was copied up before.
		}
		executable := f.startProcess("sh", "-c", `"$0"; true`, getPath(2))
		f.waitUntilBlockedIn("ovl_copy_up", waiting...)

		ctx, cancel := context.WithTimeout(f.Context(), testcluster.WaitTimeout)
		defer cancel()
		for _, mount := range []client.Mount{other, stalled} {
			script := `cd "$0" && mkdir new && mv "$1" new/ && chmod 700 dir1 && mv dir1/dir9 new/`
			f.requireExit([]*process{f.startProcess("sh", "-c", script, mount.Path, f.getLargePath(3))}, 0)
		}
		_, err := running.Commit(ctx, other.Path, client.CommitOptions{})
		require.NoError(f, err)
		_, err = running.Rebase(ctx, other.Path, client.RebaseOptions{})
		require.NoError(f, err)
		require.NoError(f, running.Unmount(ctx, other.Path, client.UnmountOptions{}))
		f.waitUntilBlockedIn("ovl_copy_up", waiting...)
		require.True(f, executable.isRunning())
		f.executor.Resume()
		f.requireExit(append(waiting, executable), 0)
	})
}

func countThreads(t testing.TB, processID int) int {
	process, err := procfs.NewProc(processID)
	require.NoError(t, err)
	status, err := process.Stat()
	require.NoError(t, err)
	return status.NumThreads
}

// Each mount's reader waits for another file, which is more requests than a loop device holds.
func TestManyMountsWithWaitingReaders(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), tree.NewSpec(1, 2**mountCount, 8_000_000), func(f *fixture) {
		paths := make([]string, *mountCount)
		forEachMount := func(action func(path string) error) {
			var group errgroup.Group
			group.SetLimit(8)
			for _, path := range paths {
				group.Go(func() error { return action(path) })
			}
			require.NoError(f, group.Wait())
		}
		for index := range paths {
			paths[index] = f.NewPath()
		}
		forEachMount(func(path string) error {
			_, err := f.executor.Client.Mount(f.Context(), workspace, path, f.onDemand)
			return err
		})
		f.Storage[0].Pause()
		var readers []*process
		for index, path := range paths {
			readers = append(readers, f.startProcess("cmp", filepath.Join(f.source, f.getLargePath(index)), filepath.Join(path, f.getLargePath(index))))
		}
		f.waitUntilBlocked(readers[0])
		f.executor.Restart()
		require.Less(f, countThreads(f, f.requireDeviceServer()), 100)
		f.Storage[0].Resume()
		f.requireExit(readers, 0)
		forEachMount(func(path string) error { return f.executor.Client.Unmount(f.Context(), path, client.UnmountOptions{}) })
		f.executor.Stop()
		testcluster.WaitUntil(f, "the device server has ended", func() bool { return f.executor.FindDeviceServer() == 0 })
		entries, err := os.ReadDir(filepath.Join(f.executor.DataDirectory, "mounts", "overlay", "mounts"))
		require.NoError(f, err)
		require.Empty(f, entries)
	})
}
