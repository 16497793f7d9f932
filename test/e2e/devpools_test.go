//go:build integration

package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/dev/devcluster"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestDevClusterHasSmallAllocatedPools(t *testing.T) {
	const executorCount = 6
	testcluster.RequirePrivilege(t)
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	directory := cluster.NewPath()
	testcluster.RunTool(t, cluster.Binary, "dev", "up", "--detach", "--dir", directory, "--storage", "1", "--executors", strconv.Itoa(executorCount))
	defer testcluster.RunTool(t, cluster.Binary, "dev", "down", "--dir", directory)
	images, err := filepath.Glob(directory + "/executor-*/data/mounts/overlay/pool/*")
	require.NoError(t, err)
	require.Len(t, images, executorCount)
	for _, image := range images {
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(image, &stat))
		require.GreaterOrEqual(t, stat.Blocks*512, stat.Size, image)
	}
	started, err := devcluster.Load(directory)
	require.NoError(t, err)
	processID, err := pidfile.GetHolder(started.Nodes[len(started.Nodes)-1].PIDFile)
	require.NoError(t, err)
	environment, err := os.ReadFile("/proc/" + strconv.Itoa(processID) + "/environ")
	require.NoError(t, err)
	headroomBytes, err := strconv.ParseInt(string(regexp.MustCompile(`SNAPWS_POOL_HEADROOM=(\d+)`).FindSubmatch(environment)[1]), 10, 64)
	require.NoError(t, err)
	var disk unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &disk))
	require.GreaterOrEqual(t, headroomBytes, int64(256<<20))
	require.LessOrEqual(t, headroomBytes, max(int64(disk.Blocks)*disk.Bsize/16/executorCount, 256<<20))
}
