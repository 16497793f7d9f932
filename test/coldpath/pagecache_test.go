//go:build integration

package coldpath

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/executor/device"
	"github.com/quillfern/snapws/test/testcluster"
)

// segmentBytes is the size of a workspace that gets one segment, which is larger than a tail.
const segmentBytes = 20 << 20

// startWithWorkspace returns an executor that has nothing cached.
func startWithWorkspace(t *testing.T) (_ *testcluster.Cluster, executor *testcluster.Node, source string) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Overlay})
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

func TestScanFromDiskLeavesOnlyTheImagesPages(t *testing.T) {
	requireDefaultOnDemand(t)
	cluster, executor, source := startWithWorkspace(t)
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

func TestMountAfterTheDownloadGetsAnImageWithoutWrappers(t *testing.T) {
	requireDefaultOnDemand(t)
	cluster, executor, source := startWithWorkspace(t)
	cluster.Mount(executor, "ws", client.MountOptions{})
	testcluster.WaitUntil(t, "the first mount is complete", func() bool {
		mounts, err := executor.Client.ListMounts(t.Context())
		return err == nil && mounts[0].Complete
	})
	second := cluster.Mount(executor, "ws", client.MountOptions{Complete: true})
	require.EqualValues(t, 2, executor.ReadMetric("snapws_overlay_image_entries_total"))
	executor.Kill()
	executor.KillDeviceServer()
	require.NoError(t, tree.Compare(source, second.Path))
}
