package fault

import (
	"bytes"
	"errors"
	"fmt"
	"os"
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

func TestRunsKeepTheirSyncedWritesThroughPurgesAndAPowerLoss(t *testing.T) {
	const runCount, pageCount, pageBytes = 3, 64, 4096
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			f := newDiskFixture(t, testcluster.Overlay, fileSystem)
			getPage := func(run, version int) []byte {
				return bytes.Repeat(fmt.Appendf(nil, "%d%015d", run, version), pageBytes/16)
			}
			var paths [runCount]string
			var syncedCounts [runCount]int
			var isStopped atomic.Bool
			var runs sync.WaitGroup
			stopRuns := func() { isStopped.Store(true); runs.Wait() }
			defer stopRuns()
			for run := range paths {
				paths[run] = f.mountOnDisk(fmt.Sprint("run", run)) + "/database"
				file, err := os.Create(paths[run])
				require.NoError(t, err)
				runs.Go(func() {
					defer file.Close()
					for version := 0; version == 0 || !isStopped.Load(); version++ {
						_, err := file.WriteAt(getPage(run, version), int64(version%pageCount*pageBytes))
						if !assert.NoError(t, errors.Join(err, file.Sync())) {
							return
						}
						syncedCounts[run]++
					}
				})
			}
			for index := range 3 {
				f.discardRun()
				f.purgeNewWorkspace(fmt.Sprint("unrelated", index))
			}
			stopRuns()
			f.cutPower()
			f.reboot()
			for run, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				for version := max(syncedCounts[run]-pageCount, 0); version < syncedCounts[run]; version++ {
					require.True(t, bytes.HasPrefix(content[version%pageCount*pageBytes:], getPage(run, version)), "version %d of run %d", version, run)
				}
			}
		})
	}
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
