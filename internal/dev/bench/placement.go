package bench

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// locateTimeout bounds the wait for a placement hint.
const locateTimeout = time.Second

// scheduler assigns runs to the executors of one process.
type scheduler struct {
	placement  Placement
	executors  []Executor
	indexes    map[string]int
	openCounts []atomic.Int64
	// maxOpenCount is the load at which a warm executor is passed over.
	maxOpenCount int64
}

func newScheduler(traffic Traffic, executors []Executor, shardCount int) *scheduler {
	meanOpenCount := traffic.RunsPerSecond * traffic.MeanRunTime.Seconds() / float64(len(executors)*shardCount)
	s := &scheduler{
		placement: traffic.Placement, executors: executors, indexes: map[string]int{},
		openCounts: make([]atomic.Int64, len(executors)), maxOpenCount: int64(3*meanOpenCount) + 8,
	}
	for index, executor := range executors {
		s.indexes[executor.Name] = index
	}
	return s
}

// placeRun returns an executor, and the function that ends the run's share of its load.
func (s *scheduler) placeRun(ctx context.Context, workspace string, seed uint64) (Executor, func()) {
	random := rand.New(rand.NewPCG(seed, 3))
	index := random.IntN(len(s.executors))
	if s.placement == PlaceLocate && len(s.executors) > 1 {
		index = s.findWarmExecutor(ctx, workspace, index, random.IntN(len(s.executors)))
	}
	s.openCounts[index].Add(1)
	return s.executors[index], func() { s.openCounts[index].Add(-1) }
}

// findWarmExecutor falls back to the less loaded of two random executors.
func (s *scheduler) findWarmExecutor(ctx context.Context, workspace string, first, second int) int {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	locations, _ := s.executors[first].Locate(ctx, workspace) // The answer is only a hint.
	for _, location := range locations {
		if index, ok := s.indexes[location.Name]; ok && s.openCounts[index].Load() < s.maxOpenCount {
			return index
		}
	}
	if s.openCounts[second].Load() < s.openCounts[first].Load() {
		return second
	}
	return first
}
