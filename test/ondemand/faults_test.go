//go:build integration

package ondemand

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/test/testcluster"
)

var (
	seed      = flag.Uint64("seed", 1, "seed of the times of kills")
	killCount = flag.Int("kills", 10, "executor kills under running readers, in each of the four variants")
)

// smallSpec is above cache.MinPlannedBytes.
var smallSpec = tree.NewSpec(1, 200, 8_000_000)

func newSmallConfig(storageFlags ...string) testcluster.Config {
	return testcluster.Config{StorageCount: 1, StorageFlags: storageFlags, ExecutorFlags: []string{"--no-peer-sharing"}}
}

// mountNewWorkspace imports the source again, so that nothing of it is cached.
func (f *fixture) mountNewWorkspace() client.Mount {
	name := "ws-" + filepath.Base(f.NewPath())
	f.Create(name, f.source)
	return f.Mount(f.executor, name, f.onDemand)
}

func (f *fixture) discardMount(mount client.Mount) {
	require.NoError(f, f.executor.Client.Unmount(f.Context(), mount.Path, client.UnmountOptions{Discard: true}))
}

// requireIntact requires that the readers got every byte, and that their copy-ups changed nothing.
func (f *fixture) requireIntact(mount client.Mount, readers []*process) {
	f.Helper()
	f.requireExit(readers, 0)
	status, err := f.executor.Client.GetStatus(f.Context(), mount.Path)
	require.NoError(f, err)
	require.Empty(f, status.Changes)
	require.Empty(f, f.describe(mount).Problem)
	require.NoError(f, f.commitFile(mount, client.CommitOptions{}))
}

// A kill meets the executor while it downloads, serves misses, completes a segment or recovers.
func TestReadsSurviveExecutorKills(t *testing.T) {
	t.Parallel()
	for name, injections := range map[string][]injection{"background": nil, "misses": onlyOnDemand} {
		t.Run(name, func(t *testing.T) {
			forEachAttachmentWithConfig(t, injections, newSmallConfig(), smallSpec, func(f *fixture) {
				random, count, mountCount := rand.New(rand.NewPCG(*seed, 0)), 0, 0
				for ; count < *killCount; mountCount++ {
					mount := f.mountNewWorkspace()
					readers := f.startReaders(mount)
					for maxDelay := 20 * time.Millisecond; ; maxDelay += 20 * time.Millisecond {
						time.Sleep(time.Duration(random.Int64N(int64(maxDelay))))
						if count >= *killCount || !slices.ContainsFunc(readers, (*process).isRunning) {
							break
						}
						f.executor.Kill()
						f.executor.Start()
						if count++; random.IntN(2) == 0 {
							f.executor.WaitReady()
						}
					}
					f.executor.WaitReady()
					f.requireIntact(mount, readers)
					f.discardMount(mount)
					_, err := f.executor.Client.Delete(f.Context(), mount.Workspace)
					require.NoError(f, err)
				}
				f.Logf("%d kills under %d mounts", count, mountCount)
			})
		})
	}
}

func TestReadsWaitForEachOutage(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		signalServer := func(signal unix.Signal) func() {
			return func() { require.NoError(f, unix.Kill(f.requireDeviceServer(), signal)) }
		}
		storage := f.Storage[0]
		for _, outage := range []struct{ begin, end func() }{
			{storage.Pause, storage.Resume},
			{storage.Kill, storage.Restart},
			{f.executor.Pause, f.executor.Resume},
			{f.executor.Stop, f.executor.Restart},
			{func() { storage.Pause(); f.executor.Restart() }, storage.Resume},
			{signalServer(unix.SIGSTOP), signalServer(unix.SIGCONT)},
		} {
			mount := f.mountNewWorkspace()
			outage.begin()
			readers := f.startReaders(mount)
			f.waitUntilBlocked(readers...)
			outage.end()
			f.requireIntact(mount, readers)
		}
	})
}

func (f *fixture) requireDeviceServer() int {
	processID := f.executor.FindDeviceServer()
	require.NotZero(f, processID, "a device server runs")
	return processID
}

func TestKilledDeviceServerGivesNoWrongBytes(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		random := rand.New(rand.NewPCG(*seed, 0))
		for range 5 {
			mount := f.mountNewWorkspace()
			f.executor.Pause()
			readers := f.startReaders(mount)
			f.waitUntilBlocked(readers...)
			f.executor.Resume()
			time.Sleep(time.Duration(random.Int64N(int64(100 * time.Millisecond))))
			require.True(f, f.executor.KillDeviceServer())
			f.requireExit(readers, 0, exitReadFailed)
			f.requireExit(f.startReaders(mount), 0, exitReadFailed) // No failed read has left a page or a partial copy.
			require.ErrorIs(f, f.commitFile(mount, client.CommitOptions{}), client.ErrBaseReadFailed)
			later := f.Mount(f.executor, mount.Workspace, f.onDemand)
			f.requireIntact(later, f.startReaders(later))
			f.discardMount(mount)
		}
	})
}

// Mounts share the image's pages, so a page that a killed reader left half read would reach another run.
func TestKilledReadersGiveOthersNoWrongBytes(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		mount, other := f.mountIncomplete(), f.mountIncomplete()
		for round := range 4 {
			f.executor.Pause()
			killed := f.startReaders(other)
			if round == 0 {
				f.waitUntilBlocked(killed...)
			}
			f.executor.Resume()
			time.Sleep(time.Duration(round) * 20 * time.Millisecond)
			for _, reader := range killed {
				_ = reader.Process.Kill() // It may have ended.
			}
			f.requireExit(killed, 0, -1)
		}
		readers := slices.Concat(f.startReaders(mount), f.startReaders(other))
		f.requireIntact(mount, readers)
		f.requireIntact(other, nil)
	})
}

func TestReadsOutlastCorruptAndDeadPeers(t *testing.T) {
	withCorruptFrames := func(executor *testcluster.Node) { executor.FailAt("peer.corrupt-frame", errors.New("injected")) }
	forEachAttachmentWithConfig(t, []injection{withCorruptFrames}, testcluster.Config{StorageCount: 1, ExecutorCount: 5}, smallSpec, func(f *fixture) {
		peer := f.Executors[4]
		require.Equal(f, f.executor.Zone, peer.Zone)
		for index, fault := range []struct{ beforeMount, afterMount func() }{{func() {}, func() {}}, {peer.Pause, peer.Kill}, {peer.Kill, func() {}}} {
			f.executor.Restart() // It avoids a peer that has failed.
			peer.Restart()
			name := fmt.Sprint("shared-", index)
			f.Create(name, f.source)
			_, err := peer.Client.Prefetch(f.Context(), name)
			require.NoError(f, err)
			testcluster.WaitUntil(f, "the tracker lists the peer", func() bool {
				locations, err := f.executor.Client.Locate(f.Context(), name)
				return err == nil && slices.ContainsFunc(locations, func(l client.Location) bool { return l.Name == peer.Name && l.Complete })
			})
			fault.beforeMount()
			mount := f.Mount(f.executor, name, f.onDemand)
			readers := f.startReaders(mount)
			fault.afterMount()
			f.requireIntact(mount, readers)
			if index == 0 {
				require.Positive(f, f.executor.ReadMetric("snapws_peer_failures_total", "reason=corrupt"))
			}
		}
	})
}

// replaceContent commits, through the other executor, a generation that keeps only one file of the first.
func (f *fixture) replaceContent() {
	writer := f.Executors[0]
	mount := f.Mount(writer, workspace, client.MountOptions{Complete: true})
	for index := 1; index < f.spec.FileCount; index++ {
		require.NoError(f, os.Remove(filepath.Join(mount.Path, f.spec.GetFile(index).Path)))
	}
	_, err := writer.Client.Commit(f.Context(), mount.Path, client.CommitOptions{})
	require.NoError(f, err)
	require.NoError(f, writer.Client.Unmount(f.Context(), mount.Path, client.UnmountOptions{}))
}

// collectUntilSwept returns once storage has deleted packs of more than half of the source's compressed size.
func (f *fixture) collectUntilSwept() {
	testcluster.WaitUntil(f, "storage has deleted the first pack", func() bool {
		_, err := f.Executors[0].Client.Collect(f.Context(), "")
		require.NoError(f, err)
		return f.Storage[0].ReadMetric("snapws_pack_swept_bytes_total") > float64(f.spec.TotalBytes)/4
	})
}

func TestReadsFollowCompactedChunks(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig("--retention=1ms"), tree.NewSpec(1, 200, 30_000_000), func(f *fixture) {
		// The mounted generation keeps only the small files, so collection rewrites their packs.
		writer := f.Mount(f.Executors[0], workspace, client.MountOptions{Complete: true})
		for rank, removedBytes := 0, int64(0); removedBytes < f.spec.TotalBytes*2/3; rank++ {
			removedBytes += f.spec.GetFile(f.spec.FileCount - 1 - rank).Size
			require.NoError(f, os.Remove(filepath.Join(writer.Path, f.getLargePath(rank))))
			require.NoError(f, os.Remove(filepath.Join(f.source, f.getLargePath(rank))))
		}
		_, err := f.Executors[0].Client.Commit(f.Context(), writer.Path, client.CommitOptions{})
		require.NoError(f, err)
		mount := f.mountIncomplete()
		path := f.spec.GetFile(f.spec.FileCount / 2).Path
		testcluster.RunTool(f, "cmp", filepath.Join(f.source, path), filepath.Join(mount.Path, path)) // The executor now knows the old packs.
		f.executor.Pause()
		readers := f.startReaders(mount)
		require.NoError(f, f.Executors[0].Client.Unmount(f.Context(), writer.Path, client.UnmountOptions{}))
		f.collectUntilSwept()
		f.executor.Resume()
		f.requireIntact(mount, readers)
	})
}

func TestExpiredLeaseWithCollectedContent(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig("--retention=1ms", "--lease-ttl=3s"), smallSpec, func(f *fixture) {
		unread, failed := f.mountIncomplete(), f.mountIncomplete()
		for _, mount := range []client.Mount{unread, failed} {
			require.NoError(f, os.WriteFile(filepath.Join(mount.Path, filepath.Base(mount.Path)), []byte("work"), 0o644))
		}
		f.executor.Kill()
		f.replaceContent()
		f.collectUntilSwept()
		f.executor.Restart()
		requireRebaseKeepsChanges := func(mount client.Mount) {
			_, err := f.executor.Client.Commit(f.Context(), mount.Path, client.CommitOptions{ToFork: "saved"})
			require.ErrorIs(f, err, client.ErrBaseExpired)
			_, err = f.executor.Client.Rebase(f.Context(), mount.Path, client.RebaseOptions{})
			require.NoError(f, err)
			status, err := f.executor.Client.GetStatus(f.Context(), mount.Path)
			require.NoError(f, err)
			require.Len(f, status.Changes, 1)
			require.Equal(f, "work", testcluster.RunTool(f, "cat", filepath.Join(mount.Path, filepath.Base(mount.Path))))
			path := f.spec.GetFile(0).Path
			testcluster.RunTool(f, "cmp", filepath.Join(f.source, path), filepath.Join(mount.Path, path))
		}
		requireRebaseKeepsChanges(unread)
		require.NoError(f, f.commitFile(unread, client.CommitOptions{}))

		f.requireExit(f.startReaders(failed), exitReadFailed) // They do not wait for the hour of --read-timeout.
		requireRebaseKeepsChanges(failed)
		require.ErrorIs(f, f.commitFile(failed, client.CommitOptions{}), client.ErrBaseReadFailed)
		require.NoError(f, f.commitFile(failed, client.CommitOptions{ToFork: "saved"}))
	})
}

// simulateReboot starts the executor as in another boot. Its device server must have ended.
func (f *fixture) simulateReboot() {
	require.NoError(f, testcluster.DetachMounts(f.executor.DataDirectory))
	marker, err := os.ReadFile(f.executor.GetDeviceMarkerPath())
	require.NoError(f, err)
	require.NoError(f, os.WriteFile(f.executor.GetDeviceMarkerPath(), append(marker[:id.Size], "another boot"...), 0o600))
	f.executor.Restart()
}

func TestRunThatOutlivedItsDeviceServerCannotCommitAfterAReboot(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		mount := f.mountIncomplete()
		f.executor.Kill()
		require.True(f, f.executor.KillDeviceServer())
		killed, result := time.Now(), filepath.Join(mount.Path, "result")
		testcluster.WaitUntil(f, "a write gets a later time than the server's end", func() bool {
			require.NoError(f, os.WriteFile(result, []byte("partial"), 0o644))
			info, err := os.Stat(result)
			return err == nil && info.ModTime().After(killed)
		})
		f.simulateReboot()
		_, err := f.executor.Client.Commit(f.Context(), mount.Path, client.CommitOptions{AcceptTornFiles: true})
		require.ErrorIs(f, err, client.ErrBaseReadFailed)
	})
}

func TestRebootKeepsChangesCommittable(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		mount := f.mountIncomplete()
		for _, root := range []string{f.source, mount.Path} {
			require.NoError(f, os.Truncate(filepath.Join(root, f.getLargePath(1)), 1000))
			require.NoError(f, os.Rename(filepath.Join(root, f.getLargePath(0)), filepath.Join(root, "moved")))
		}
		f.executor.Kill()
		require.True(f, f.executor.KillDeviceServer())
		f.simulateReboot()

		require.False(f, f.describe(mount).Complete)
		f.requireExit(f.startReaders(mount), 0)
		_, err := f.executor.Client.Commit(f.Context(), mount.Path, client.CommitOptions{AcceptTornFiles: true})
		require.NoError(f, err)
		saved := f.Mount(f.Executors[0], workspace, client.MountOptions{Complete: true})
		f.requireExit(f.startReaders(saved), 0)
	})
}

// measureUnnamedBytes returns the size of the deleted or unnamed cache files that the device server holds.
func (f *fixture) measureUnnamedBytes() (byteCount int64) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", f.requireDeviceServer()))
	require.NoError(f, err)
	for _, path := range paths {
		var status unix.Stat_t
		if unix.Stat(path, &status) == nil && status.Mode&unix.S_IFMT == unix.S_IFREG && status.Nlink == 0 {
			byteCount += status.Size
		}
	}
	return byteCount
}

func TestFullCacheRefusesMountsAndFailsNoRead(t *testing.T) {
	const cacheBytes = 12_000_000
	config := newSmallConfig()
	config.ExecutorFlags = append(config.ExecutorFlags, fmt.Sprint("--cache-size=", cacheBytes))
	forEachAttachmentWithConfig(t, onlyOnDemand, config, smallSpec, func(f *fixture) {
		f.Create("other", f.source)
		for _, name := range []string{workspace, "other", workspace} { // Each evicts the one before, of which nothing was read.
			f.discardMount(f.Mount(f.executor, name, f.onDemand))
		}
		mount := f.mountIncomplete()
		testcluster.WaitUntil(f, "the evicted segments are freed", func() bool { return f.measureUnnamedBytes() <= cacheBytes })
		_, err := f.executor.Client.Mount(f.Context(), "other", f.NewPath(), f.onDemand)
		require.ErrorIs(f, err, client.ErrNoSpace)
		f.requireIntact(mount, f.startReaders(mount))
	})
}
