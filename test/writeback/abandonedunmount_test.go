package writeback

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestUnmountOutlivesItsCaller(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Copy, StorageCount: 1, ExecutorCount: 1})
	w, executor := newWorkspace(t, cluster, ""), cluster.Executors[0]
	r := w.mount(0, "")
	executor.Restart() // The unmount must now ask storage for forgotten commits.
	countCalls := func() float64 { return executor.ReadMetric("snapws_executor_running_requests") }
	testcluster.WaitUntil(t, "the executor is idle", func() bool { return countCalls() == 0 })
	cluster.Storage[0].Pause()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- r.client.Unmount(ctx, r.Path, client.UnmountOptions{}) }()
	testcluster.WaitUntil(t, "the unmount has begun", func() bool { return countCalls() > 0 })
	cancel()
	require.Error(t, <-result)
	cluster.Storage[0].Resume()
	testcluster.WaitUntil(t, "the unmount has ended", func() bool { return countCalls() == 0 })
	require.Empty(t, w.listMounts())
}
