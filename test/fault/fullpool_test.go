package fault

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func (f *diskFixture) purgeNewWorkspace(name string) {
	f.Create(name, "")
	testcluster.WaitUntil(f.t, "the purge has ended", func() bool {
		result, err := f.executor.Client.DeleteAndPurge(f.t.Context(), name)
		return err == nil && len(result.Remaining) == 0
	})
}

// discardRun makes a run that leaves freed blocks in the pool.
func (f *diskFixture) discardRun() {
	path := f.mountOnDisk("ended")
	f.runScript(path, "head -c 20M /dev/zero >output; sync output")
	testcluster.WaitUntil(f.t, "the run is unmounted", func() bool {
		return f.executor.Client.Unmount(f.t.Context(), path, client.UnmountOptions{Discard: true}) == nil
	})
}

const pageWriterCount, writtenPageCount, writtenPageBytes = 3, 64, 4096

// pageWriters are runs that each overwrite, sync and read the pages of a file in turn, without pause.
type pageWriters struct {
	*diskFixture
	paths                       [pageWriterCount]string
	syncedCounts, attemptCounts [pageWriterCount]atomic.Int64
	isStopped                   atomic.Bool
	group                       sync.WaitGroup
}

func formatPage(run int, version int64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%d%015d", run, version), writtenPageBytes/16)
}

// startPageWriters starts runs that repeat a write which fails for lack of space while isFull is set.
func startPageWriters(f *diskFixture, isFull *atomic.Bool) *pageWriters {
	w := &pageWriters{diskFixture: f}
	f.t.Cleanup(w.stop)
	for run := range w.paths {
		w.paths[run] = f.mountOnDisk(fmt.Sprint("run", run)) + "/database"
		file, err := os.Create(w.paths[run])
		require.NoError(f.t, err)
		w.group.Go(func() {
			defer file.Close()
			for actual := make([]byte, writtenPageBytes); !w.isStopped.Load(); w.attemptCounts[run].Add(1) {
				version, mayFail := w.syncedCounts[run].Load(), isFull.Load()
				page, offset := formatPage(run, version), version%writtenPageCount*writtenPageBytes
				_, err := file.WriteAt(page, offset)
				if isSpaceError(err) && (mayFail || isFull.Load()) {
					continue
				}
				err = errors.Join(err, file.Sync())
				_, readErr := file.ReadAt(actual, offset)
				if !assert.NoError(f.t, errors.Join(err, readErr)) || !assert.Equal(f.t, page, actual) {
					w.isStopped.Store(true)
					return
				}
				w.syncedCounts[run].Add(1)
			}
		})
	}
	w.waitForAttempts()
	return w
}

// waitForAttempts returns once each run has begun and ended another write.
func (w *pageWriters) waitForAttempts() {
	for run := range w.paths {
		count := w.attemptCounts[run].Load()
		testcluster.WaitUntil(w.t, "the run has written", func() bool { return w.isStopped.Load() || w.attemptCounts[run].Load() > count+1 })
	}
}

func (w *pageWriters) stop() {
	w.isStopped.Store(true)
	w.group.Wait()
}

func (w *pageWriters) checkAfterPowerLoss() {
	w.stop()
	w.cutPower()
	w.reboot()
	for run, path := range w.paths {
		content, err := os.ReadFile(path)
		require.NoError(w.t, err)
		syncedCount := w.syncedCounts[run].Load()
		for version := max(syncedCount-writtenPageCount, 0); version < syncedCount; version++ {
			require.True(w.t, bytes.HasPrefix(content[version%writtenPageCount*writtenPageBytes:], formatPage(run, version)), "version %d of run %d", version, run)
		}
	}
}

func TestRunsKeepTheirSyncedWritesThroughPurgesAndAPowerLoss(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			f := newDiskFixture(t, testcluster.Overlay, fileSystem)
			writers := startPageWriters(f, new(atomic.Bool))
			for index := range 3 {
				f.discardRun()
				f.purgeNewWorkspace(fmt.Sprint("unrelated", index))
			}
			writers.checkAfterPowerLoss()
		})
	}
}

// Only a write that meets the full pool may fail, and then with an error of space.
func TestRunsKeepTheirSyncedWritesThroughAFullDiskAndAShrink(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			f := newDiskFixture(t, unlimitedOverlay, fileSystem)
			var isFull atomic.Bool
			writers := startPageWriters(f, &isFull)
			filling := f.mountOnDisk("filling")
			isFull.Store(true)
			fillFile(t, filling+"/large")
			freeDisk, fullBytes := f.disk.fillUp(), f.getPoolBytes()
			writers.waitForAttempts()
			freeDisk()
			testcluster.WaitUntil(t, "the run is unmounted", func() bool {
				return f.executor.Client.Unmount(t.Context(), filling, client.UnmountOptions{Discard: true}) == nil
			})
			testcluster.WaitUntil(t, "the pool has shrunk", func() bool { return f.getPoolBytes() < fullBytes })
			writers.waitForAttempts()
			isFull.Store(false)
			f.purgeNewWorkspace("unrelated")
			writers.waitForAttempts()
			writers.checkAfterPowerLoss()
		})
	}
}

func (f *diskFixture) getPoolBytes() (byteCount int64) {
	paths, err := filepath.Glob(filepath.Join(f.executor.DataDirectory, "mounts/overlay/pool/*"))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths)
	for _, path := range paths {
		var stat unix.Stat_t
		require.NoError(f.t, unix.Stat(path, &stat))
		byteCount += stat.Blocks * 512
	}
	return byteCount
}

func TestPurgeKeepsALargePoolAllocatedOnXFS(t *testing.T) {
	f := newDiskFixture(t, unlimitedOverlay, "xfs")
	live := f.mountOnDisk("live")
	f.discardRun()
	f.executor.Stop() // It gives the pool all of the disk but the reserve.
	f.runScript(live, "head -c 560M /dev/zero >large; sync large")
	f.executor.Restart()
	f.purgeNewWorkspace("unrelated")
	f.mountOnDisk("next")
	defer f.disk.fillUp()()
	requireFilled(t, live+"/rest", fillFile(t, live+"/rest"))
}

func TestFullPoolRecoversItsMountsAfterAReboot(t *testing.T) {
	cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
	idle, filling := cluster.Mount(executor, "ws", client.MountOptions{}), cluster.Mount(executor, "ws", client.MountOptions{SizeLimit: 1 << 30})
	require.NoError(t, os.WriteFile(idle.Path+"/note", fillBlock, 0o644))
	executor.Stop() // It gives the pool all of the disk but the reserve.
	fillFile(t, filling.Path+"/large")
	var err error
	for index := 0; err == nil; index++ {
		err = os.Symlink(strings.Repeat("t", 4000), fmt.Sprint(filling.Path, "/link", index))
	}
	require.True(t, isSpaceError(err), err)
	require.NoError(t, errors.Join(unix.Unmount(idle.Path, unix.MNT_DETACH), unix.Unmount(filling.Path, unix.MNT_DETACH)))
	d.restorePower()
	executor.Restart()
	for _, mount := range []client.Mount{idle, filling} {
		_, err := executor.Client.GetStatus(t.Context(), mount.Path)
		require.NoError(t, err)
	}
	requireCommit(t, executor, idle)
}
