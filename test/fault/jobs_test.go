package fault

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/workload"
)

const (
	jobWorkspace = "jobs"
	// firstJobStream follows the random streams of the other workers.
	firstJobStream = 1000
)

// startJobWorkers adds keyed jobs to the load. Their random numbers leave the seed's faults and runs as they are.
func (s *suite) startJobWorkers() {
	s.cluster.Create(jobWorkspace, "")
	for index, executor := range s.cluster.Executors {
		random := rand.New(rand.NewPCG(s.seed, uint64(firstJobStream+index)))
		driver := &workload.Driver{History: s.history, Executor: s.executors[executor], Random: random, NewPath: s.cluster.NewPath, CallTimeouts: callTimeouts}
		s.startWorker(driver, func(ctx context.Context, driver *workload.Driver) { driver.PlayJob(ctx, jobWorkspace) })
	}
}

// checkJobs follows checkHistory. Each job must be applied at most once, only under its precondition, and as its clients were told.
func (s *suite) checkJobs() {
	s.logEvent("steps of jobs: %v", s.history.CountJobSteps())
	session, _ := s.newDriver(s.cluster.Executors[0], []time.Duration{testcluster.WaitTimeout}).OpenJobSession(s.t.Context(), jobWorkspace)
	require.NotNil(s.t, session, "final mount of %q", jobWorkspace)
	session.Close(s.t.Context())
	require.NoError(s.t, errors.Join(s.history.CheckJobs()...))
}
