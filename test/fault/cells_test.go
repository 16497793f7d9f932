package fault

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/workload"
)

var cellFaults = []fault{
	{"kill-cell-0", func(s *suite) func() { return s.killNodes(s.claimAll(s.cluster.ListCell(0))) }},
	{"isolate-cell", func(s *suite) func() {
		return s.isolateNodes(s.cluster.ListCell(s.random.IntN(len(s.workspaces))), s.cluster.ListNodes())
	}},
}

// startNamespaceWorkers lets every executor ask for a cell of its own for the same namespaces. It returns the cells that they were granted.
func (s *suite) startNamespaceWorkers() *sync.Map {
	var grantedCells sync.Map
	var callCount atomic.Int64
	for cell, executor := range s.cluster.Executors {
		s.startWorker(s.newDriver(executor, nil), func(ctx context.Context, driver *workload.Driver) {
			ctx, cancel := context.WithTimeout(ctx, callTimeouts[driver.Random.IntN(len(callTimeouts))])
			defer cancel()
			name := fmt.Sprint("raced-", callCount.Add(1)/int64(len(s.cluster.Executors)))
			if _, err := executor.Client.CreateNamespace(ctx, name, client.NamespaceOptions{Cell: &cell}); err == nil {
				granted, _ := grantedCells.LoadOrStore(name, cell)
				assert.Equal(s.t, granted, cell, "the cell of namespace %q", name)
			}
			time.Sleep(200 * time.Millisecond)
		})
	}
	return &grantedCells
}

func TestPromisesHoldOnThreeCells(t *testing.T) {
	t.Parallel()
	s := startSuite(t, suiteConfig{seed: *seed, workersPerExecutor: 1, storageCount: 3, hasCells: true})
	grantedCells := s.startNamespaceWorkers()
	s.waitForRecovery()
	kinds := slices.Concat(cellFaults, selectFaults(t, "^(kill-leader|kill-executor|pause-leader|drop-replies|empty-storage-disk|partition)$"))
	if *duration > 0 {
		kinds = slices.Concat(cellFaults, slices.DeleteFunc(slices.Clone(faults), func(kind fault) bool { return kind.name == "clock-step" }))
	}
	deadline := time.Now().Add(*duration)
	s.injectFaults(kinds, 1200*time.Millisecond, func() bool { return s.countFaults() >= len(kinds) && time.Now().After(deadline) })
	require.NoError(t, s.checkHistory())
	s.checkStorage() // It also compares each cell's namespaces with the map.
	namespaces, err := s.cluster.Executors[0].Client.ListNamespaces(t.Context())
	require.NoError(t, err)
	for cell, workspace := range s.workspaces {
		name, _, _ := strings.Cut(workspace, "/")
		grantedCells.Store(name, cell)
	}
	for name, cell := range grantedCells.Range {
		require.Contains(t, namespaces, client.Namespace{Name: name.(string), Cell: cell.(int)})
	}
}
