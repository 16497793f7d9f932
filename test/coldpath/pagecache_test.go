//go:build integration

package coldpath

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/executor/device"
	"github.com/quillfern/snapws/internal/executor/snapshot/overlay"
	"github.com/quillfern/snapws/internal/executor/snapshot/pool"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/test/testcluster"
)

// segmentBytes is the size of a workspace that gets one segment, which is larger than a tail.
const segmentBytes = 20 << 20

// startWithWorkspace returns an executor that has nothing cached. configure precedes its start.
func startWithWorkspace(t *testing.T, configure func(executor *testcluster.Node)) (_ *testcluster.Cluster, executor *testcluster.Node, source string) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Overlay})
	configure(cluster.Executors[1])
	cluster.StartAll()
	source, content := cluster.NewDirectory(), make([]byte, segmentBytes)
	_, _ = rand.Read(content) // It never fails.
	require.NoError(t, os.WriteFile(filepath.Join(source, "file"), content, 0o644))
	cluster.Create("ws", source)
	return cluster, cluster.Executors[1], source
}

func countResidentBytes(t *testing.T, path string) int {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	var stat unix.Cachestat_t
	require.NoError(t, unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &stat, 0))
	return int(stat.Cache) * os.Getpagesize()
}

func requireDefaultOnDemand(t *testing.T) {
	testcluster.RequirePrivilege(t)
	supportsStandby, err := device.CheckSupport()
	require.NoError(t, err)
	if !supportsStandby {
		t.Skip("this test needs Linux 6.9")
	}
}

func requireWrappers(t *testing.T) {
	requireDefaultOnDemand(t)
	backend, err := overlay.Open(t.TempDir(), overlay.Options{Pool: pool.Options{IsSparse: true}})
	require.NoError(t, err)
	traits := backend.GetTraits()
	if require.NoError(t, backend.Close()); traits.UsesLoopDevices {
		t.Skip("this kernel cannot mount an image from a file")
	}
}

func TestScanFromDiskLeavesOnlyTheImagesPages(t *testing.T) {
	requireDefaultOnDemand(t)
	cluster, executor, source := startWithWorkspace(t, func(*testcluster.Node) {})
	_, err := executor.Client.Prefetch(t.Context(), "ws")
	require.NoError(t, err)
	paths, _ := filepath.Glob(filepath.Join(executor.DataDirectory, "cache", "*", "*.segment")) // The pattern is valid.
	require.Len(t, paths, 1)
	executor.Stop()
	executor.Restart()
	testcluster.WaitUntil(t, "the segment is only on the disk", func() bool { evictPages(t, paths[0]); return countResidentBytes(t, paths[0]) == 0 })
	require.NoError(t, tree.Compare(source, cluster.Mount(executor, "ws", client.MountOptions{}).Path))
	testcluster.WaitUntil(t, "the segment's pages are dropped", func() bool { return countResidentBytes(t, paths[0]) < segmentBytes/2 })
}

// A later mount shares the image of a finished download, with its pages, unless that still reads through wrappers.
func TestMountAfterTheDownloadReadsNoWrapper(t *testing.T) {
	requireWrappers(t)
	t.Parallel()
	for name, redirectsChunks := range map[string]int64{"redirected": 1, "rebuilt": 0} {
		t.Run(name, func(t *testing.T) {
			var download *testcluster.Failpoint
			cluster, executor, source := startWithWorkspace(t, func(executor *testcluster.Node) {
				executor.SetOverrides(map[string]int64{"overlay.redirects-chunks": redirectsChunks})
				download = executor.BlockAt("fetch.before-completion")
			})
			first := cluster.Mount(executor, "ws", client.MountOptions{})
			download.Disable()
			testcluster.WaitUntil(t, "the first mount is complete, and its chunks are redirected", func() bool {
				mounts, err := executor.Client.ListMounts(t.Context())
				return err == nil && mounts[0].Complete &&
					executor.ReadMetric("snapws_overlay_redirected_chunks_total") == float64(redirectsChunks*segmentBytes/chunk.MaxSize)
			})
			second := cluster.Mount(executor, "ws", client.MountOptions{Complete: true})
			require.EqualValues(t, 2-redirectsChunks, executor.ReadMetric("snapws_overlay_image_entries_total"))
			executor.Kill()
			executor.KillDeviceServer()
			require.NoError(t, errors.Join(tree.Compare(source, second.Path), tree.Compare(source, first.Path)))
		})
	}
}
