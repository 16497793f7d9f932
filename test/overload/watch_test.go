package overload

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestWatchesOfANamespaceReadOneLargePageAtATime(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	const changeCount = 200
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	source := cluster.NewDirectory()
	makeDirectories(t, source, changeCount)
	for _, name := range []string{"busy/first", "busy/second", "other/large"} {
		cluster.Create(name, source)
	}
	cluster.Create("busy/small", "")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	watchFirstGeneration := func(name string, expectedCount int) {
		for event, err := range cluster.Executors[0].Client.Watch(ctx, name, client.WatchOptions{After: new(uint64(0))}) {
			assert.NoError(t, err, name)
			assert.Len(t, event.Changes, expectedCount, name)
			break
		}
	}
	point := cluster.Storage[0].HandleAt("storage.before-large-change-page", func(ctx context.Context, name string) error {
		if strings.HasPrefix(name, "busy/") {
			<-ctx.Done()
		}
		return nil
	})
	rejection := cluster.Storage[0].DelayAt("storage.change-page-busy", 0)
	var watches sync.WaitGroup
	for _, name := range []string{"busy/first", "busy/second"} {
		watches.Go(func() { watchFirstGeneration(name, changeCount) })
	}
	rejection.WaitForHits(1)
	watchFirstGeneration("busy/small", 0)
	watchFirstGeneration("other/large", changeCount)
	point.Disable()
	watches.Wait()
}
