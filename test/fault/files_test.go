package fault

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/workload"
)

// startFileWorkers adds ls, cat, put and watch to the load. Their random numbers leave the seed's faults and runs as they are.
func (s *suite) startFileWorkers() {
	for index, executor := range s.cluster.Executors {
		newDriver := func(stream int, timeouts []time.Duration) *workload.Driver {
			random := rand.New(rand.NewPCG(s.seed, uint64(1+2*index+stream)))
			return &workload.Driver{History: s.history, Executor: s.executors[executor], Random: random, NewPath: s.cluster.NewPath, CallTimeouts: timeouts}
		}
		s.startWorker(newDriver(0, callTimeouts), func(ctx context.Context, driver *workload.Driver) {
			if workspace := s.workspaces[driver.Random.IntN(2)]; driver.Random.IntN(6) == 0 {
				driver.PlayPutDirectoryRun(ctx, workspace)
			} else {
				driver.PlayFileCalls(ctx, workspace)
			}
		})
		s.startWorker(newDriver(1, []time.Duration{time.Second, 4 * time.Second}), func(ctx context.Context, driver *workload.Driver) {
			driver.PlayWatch(ctx, s.workspaces[driver.Random.IntN(len(s.workspaces))])
		})
	}
}

// waitForFileCalls makes sure that the history has something to check of each call.
func (s *suite) waitForFileCalls() {
	testcluster.WaitUntil(s.t, "ls, cat, put and watch have each succeeded", func() bool {
		counts := s.history.CountOutcomes()
		return s.hasGivenUp() || min(counts["ls succeeded"], counts["cat succeeded"], counts["put succeeded"], counts["watch events"]) > 0
	})
}
