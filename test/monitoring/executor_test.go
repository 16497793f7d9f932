package monitoring_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestAlertRules(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("this test needs Prometheus's promtool")
	}
	testcluster.RunTool(t, "promtool", "test", "rules", "../../deploy/monitoring/alerts_test.yml")
}

func TestExecutorReportsItsDiskAndItsOldestMount(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	executor := cluster.Executors[0]
	cluster.Create("notes", "")
	require.Zero(t, executor.ReadMetric("snapws_oldest_mount_age_seconds"))
	cluster.Mount(executor, "notes", client.MountOptions{})
	executor.Restart()
	testcluster.WaitUntil(t, "the mount has an age", func() bool { return executor.ReadMetric("snapws_oldest_mount_age_seconds") > 0 })
	require.Positive(t, executor.ReadMetric("snapws_executor_disk_free_bytes"))
	require.Less(t, executor.ReadMetric("snapws_executor_disk_free_bytes"), executor.ReadMetric("snapws_executor_disk_size_bytes"))
}
