package cells

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The failpoint holds each checkpoint, as a stopped cell does.
func TestPendingExpiriesOfOneCellDelayNoOther(t *testing.T) {
	const workerCount = 16
	testcluster.RequireIntegration(t)
	f := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1})
	executor := f.Executors[0]
	f.Create("zero/ws", "")
	f.Create("one/ws", "")
	point := executor.BlockAt("expiry.before-checkpoint")
	defer point.Disable()
	for range workerCount {
		f.runJSON(0, nil, "renew", f.mountChanged(executor, "zero/ws", "work"), "--ttl", "1s")
	}
	point.WaitForHits(workerCount)
	mount, err := f.api.Mount(t.Context(), "one/ws", f.NewPath(), client.MountOptions{TTL: time.Second})
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the mount of the other cell has expired", func() bool {
		_, err := os.Lstat(mount.Path)
		return os.IsNotExist(err)
	})
}
