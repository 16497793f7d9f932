//go:build integration

package membership

import (
	"path/filepath"
	"testing"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The measurements are overridden, so that the result does not depend on the machine's load.
func TestSlowLeaderHandsOver(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{
		StorageCount: 3, ExecutorCount: 1, Backend: testcluster.Copy,
		Overrides: map[string]int64{"storage.slow-latency": 0, "storage.processor-permille": 100, "storage.round-trip": 0},
	})
	cluster.StartAll()
	slow := cluster.WaitForLeader()
	for _, n := range cluster.Storage {
		if n != slow {
			n.SetOverrides(map[string]int64{"storage.processor-permille": 1000})
			n.Restart()
		}
	}
	testcluster.WaitUntil(t, "another node leads", func() bool {
		for range 4 {
			_, _ = cluster.Executors[0].Client.Create(t.Context(), "ws"+filepath.Base(cluster.NewPath()), client.CreateOptions{}) // It only adds proposals.
		}
		leader := cluster.FindLeader(t.Context())
		return leader != nil && leader != slow
	})
}
