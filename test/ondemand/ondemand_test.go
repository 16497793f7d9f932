//go:build integration

package ondemand

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

var onlyOnDemand = []injection{withoutBackgroundDownloads}

func TestMountCompletesAndThenNeedsNoNetwork(t *testing.T) {
	forEachAttachment(t, nil, nil, func(f *fixture) {
		mount := f.Mount(f.executor, workspace, f.onDemand)
		testcluster.WaitUntil(f, "the mount is complete", func() bool { return f.describe(mount).Complete })
		warm := f.Mount(f.executor, workspace, f.onDemand)
		require.True(f, warm.Complete)
		require.Zero(f, warm.MissingBytes)
		f.forEachStorageNode((*testcluster.Node).Kill)
		f.executor.Kill()
		require.NoError(f, tree.Compare(f.source, mount.Path))
		f.executor.KillDeviceServer()
		require.NoError(f, tree.Compare(f.source, warm.Path), "a mount that began complete needs no device server")
	})
}

func TestReadFetchesOnlyItsChunks(t *testing.T) {
	forEachAttachment(t, onlyOnDemand, nil, func(f *fixture) {
		mount, path := f.mountIncomplete(), f.spec.GetFile(f.spec.FileCount/2).Path
		testcluster.RunTool(f, "cmp", filepath.Join(f.source, path), filepath.Join(mount.Path, path))
		require.NoError(f, os.Rename(filepath.Join(mount.Path, f.getLargePath(0)), filepath.Join(mount.Path, "moved")))
		require.NoError(f, f.commitFile(mount, client.CommitOptions{}))
		require.Less(f, f.executor.ReadMetric("snapws_fetch_bytes_total"), 1e6)
	})
}

func TestReadsWaitThroughRestartsAndOutages(t *testing.T) {
	forEachAttachment(t, onlyOnDemand, nil, func(f *fixture) {
		mount := f.mountIncomplete()
		f.forEachStorageNode((*testcluster.Node).Pause)
		result := f.startComparison(mount)
		f.executor.Kill()
		f.forEachStorageNode((*testcluster.Node).Resume)
		require.Empty(f, result)
		for range 3 {
			f.executor.Restart()
		}
		require.NoError(f, <-result)
		require.Empty(f, f.describe(mount).Problem)
		require.NoError(f, f.commitFile(mount, client.CommitOptions{}))

		require.NoError(f, f.executor.Client.Unmount(f.Context(), mount.Path, client.UnmountOptions{}))
		f.executor.Stop()
		testcluster.WaitUntil(f, "the device server has ended", func() bool { return f.executor.FindDeviceServer() == 0 })
	})
}

func TestFailedReadKeepsItsMountFromCommitting(t *testing.T) {
	forEachAttachment(t, onlyOnDemand, []string{"--read-timeout", "1s"}, func(f *fixture) {
		mount := f.mountIncomplete()
		f.executor.Pause()
		_, err := os.ReadFile(filepath.Join(mount.Path, f.getLargePath(0)))
		require.ErrorIs(f, err, unix.EIO)
		require.ErrorIs(f, os.Truncate(filepath.Join(mount.Path, f.getLargePath(0)), 1000), unix.EIO, "a failed copy-up leaves no partial file")
		f.executor.Kill()
		f.executor.Restart()

		require.Contains(f, f.describe(mount).Problem, "read of its base failed")
		require.ErrorIs(f, f.commitFile(mount, client.CommitOptions{}), client.ErrBaseReadFailed)
		_, err = f.executor.Client.Rebase(f.Context(), mount.Path, client.RebaseOptions{})
		require.NoError(f, err)
		require.ErrorIs(f, f.commitFile(mount, client.CommitOptions{}), client.ErrBaseReadFailed, "a rebase does not hide the failure")
		require.NoError(f, f.commitFile(mount, client.CommitOptions{ToFork: "saved"}))

		later := f.mountIncomplete()
		require.NoError(f, f.commitFile(later, client.CommitOptions{}))
	})
}

func TestLostDeviceServerKeepsItsMountsFromCommitting(t *testing.T) {
	forEachAttachment(t, onlyOnDemand, nil, func(f *fixture) {
		for _, isExecutorDown := range []bool{false, true} {
			mount := f.mountIncomplete()
			if isExecutorDown {
				f.executor.Kill()
			}
			require.True(f, f.executor.KillDeviceServer())
			_, err := os.ReadFile(filepath.Join(mount.Path, f.getLargePath(0)))
			require.Error(f, err)
			if isExecutorDown {
				f.executor.Restart()
			}
			require.ErrorIs(f, f.commitFile(mount, client.CommitOptions{}), client.ErrBaseReadFailed)
		}
		later := f.mountIncomplete()
		require.NoError(f, tree.Compare(f.source, later.Path))
		require.NoError(f, f.commitFile(later, client.CommitOptions{}))
	})
}

// The kernel waits for the killed reader's requests when it destroys the mount. That must not happen in the executor, which could then not exit.
func TestKilledReaderBlocksNeitherUnmountNorRestart(t *testing.T) {
	forEachAttachment(t, onlyOnDemand, nil, func(f *fixture) {
		mount := f.mountIncomplete()
		f.forEachStorageNode((*testcluster.Node).Pause)
		reader := exec.Command("cat", filepath.Join(mount.Path, f.getLargePath(0)))
		require.NoError(f, testcommand.LogErrors(f, reader).Start())
		time.Sleep(500 * time.Millisecond)
		require.NoError(f, reader.Process.Kill())
		require.Error(f, reader.Wait())
		require.NoError(f, f.executor.Client.Unmount(f.Context(), mount.Path, client.UnmountOptions{}))
		f.executor.Stop()
		f.forEachStorageNode((*testcluster.Node).Resume)
		f.executor.Restart()
		require.NoError(f, tree.Compare(f.source, f.mountIncomplete().Path))
	})
}
