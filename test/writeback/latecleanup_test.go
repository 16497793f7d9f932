package writeback

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestResumedExecutorCompletesTheCleanupOfRuns(t *testing.T) {
	testcluster.RequireIntegration(t)
	const runCount = 16
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w, executor := newWorkspace(t, cluster, ""), cluster.Executors[0]
	ctx, cancel := context.WithCancel(t.Context())
	var runs sync.WaitGroup
	defer runs.Wait()
	defer cancel()
	var startedCount atomic.Int32
	for index := range runCount {
		options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), DiscardOnFailure: index%2 == 0}
		runs.Go(func() {
			_, err := executor.Client.Run(ctx, w.name, options, func(ctx context.Context, mount client.Mount) error {
				if options.DiscardOnFailure {
					assert.NoError(t, os.WriteFile(filepath.Join(mount.Path, "work"), nil, 0o644))
				}
				startedCount.Add(1)
				<-ctx.Done()
				return ctx.Err()
			})
			assert.ErrorIs(t, err, context.Canceled)
		})
	}
	testcluster.WaitUntil(t, "each run has its mount", func() bool { return startedCount.Load() == runCount })
	executor.Pause()
	cancel()
	runs.Wait()
	executor.Resume()
	w.waitUntilUnmounted()
}
