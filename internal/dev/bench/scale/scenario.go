package scale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/proto/pb"
)

// maxOutstandingRuns bounds the memory of an open loop. An arrival beyond it counts as a failure.
const maxOutstandingRuns = 50_000

func (b *benchmark) playScenario(ctx context.Context, scenario Scenario) (*Phase, error) {
	b.phaseCount++
	m, random := &measurement{storageNodes: b.cluster.ListCells()[b.Cell]}, rand.New(rand.NewPCG(b.Seed, b.phaseCount<<32))
	var err error
	switch scenario {
	case Steady, Saturate:
		err = b.playRuns(ctx, m, random, scenario == Saturate)
	case Burst:
		err = b.playBurst(ctx, m, random)
	case Append:
		err = b.playAppenders(ctx, m)
	case Idle:
		err = b.measurePeriod(ctx, m)
	case Collect:
		err = m.measure(ctx, func() error { return b.collectWorkspaces(ctx, m) })
	}
	return m.newPhase(scenario), err
}

func (b *benchmark) measurePeriod(ctx context.Context, m *measurement) error {
	if err := sleep(ctx, b.Warmup); err != nil {
		return err
	}
	return m.measure(ctx, func() error { return sleep(ctx, b.Duration) })
}

// startArrivals starts the result of nextArrival at the times of a Poisson process, until that is nil, and waits for all.
func startArrivals(ctx context.Context, m *measurement, random *rand.Rand, rate float64, nextArrival func() func(scheduled time.Time)) {
	var group sync.WaitGroup
	defer group.Wait()
	slots := semaphore.NewWeighted(maxOutstandingRuns)
	for scheduled := time.Now(); sleep(ctx, time.Until(scheduled)) == nil; {
		arrive, arrivalTime := nextArrival(), scheduled
		if arrive == nil {
			return
		} else if slots.TryAcquire(1) {
			group.Go(func() { defer slots.Release(1); arrive(arrivalTime) })
		} else {
			m.failures.add("an arrival found %d runs outstanding", maxOutstandingRuns)
		}
		scheduled = scheduled.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
	}
}

// playRuns keeps OpenRunCount runs open: each arrival mounts, and then ends the oldest run.
func (b *benchmark) playRuns(ctx context.Context, m *measurement, random *rand.Rand, isClosedLoop bool) error {
	openRuns := make(chan *run, b.OpenRunCount+maxOutstandingRuns)
	defer func() {
		for len(openRuns) > 0 {
			(<-openRuns).close()
		}
	}()
	for range b.OpenRunCount {
		openRuns <- b.planRun(random)
	}
	if err := runParallel(ctx, b.OpenRunCount, 256, func(ctx context.Context, _ int) error {
		r := <-openRuns
		_, err := b.startRun(ctx, r)
		openRuns <- r
		return err
	}); err != nil {
		return err
	}
	playRun := func(r *run, scheduled time.Time) {
		rowCount, err := b.startRun(ctx, r)
		if m.addMount(scheduled, rowCount, err); err != nil {
			return
		}
		openRuns <- r
		oldest := <-openRuns
		defer oldest.close()
		if start := time.Now(); oldest.fileCount > 0 {
			m.addCommit(start, b.commitRun(ctx, oldest))
		}
	}
	arrivalContext, stopArrivals := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer stopArrivals()
	if isClosedLoop {
		for range b.Concurrency {
			workerRandom := rand.New(rand.NewPCG(b.Seed, random.Uint64()))
			group.Go(func() {
				for arrivalContext.Err() == nil {
					playRun(b.planRun(workerRandom), time.Now())
				}
			})
		}
	} else {
		group.Go(func() {
			startArrivals(arrivalContext, m, random, b.RunsPerSecond, func() func(time.Time) {
				r := b.planRun(random)
				return func(scheduled time.Time) { playRun(r, scheduled) }
			})
		})
	}
	return b.measurePeriod(ctx, m)
}

// playBurst mounts BurstWorkspaceCount workspaces, evenly spaced by popularity, on random executors. All mounts stay open until the last has started.
func (b *benchmark) playBurst(ctx context.Context, m *measurement, random *rand.Rand) error {
	var runs []*run
	defer func() {
		for _, r := range runs {
			r.close()
		}
	}()
	return m.measure(ctx, func() error {
		startArrivals(ctx, m, random, b.BurstRate, func() func(time.Time) {
			if len(runs) == b.BurstCount {
				return nil
			}
			workspaceIndex := ((random.IntN(b.BurstWorkspaceCount)+1)*b.WorkspaceCount - 1) / b.BurstWorkspaceCount
			r := &run{executor: b.executors[random.IntN(b.ExecutorCount)], workspaceIndex: workspaceIndex}
			runs = append(runs, r)
			return func(scheduled time.Time) {
				rowCount, err := b.startRun(ctx, r)
				m.addMount(scheduled, rowCount, err)
			}
		})
		return ctx.Err()
	})
}

// collectWorkspaces is snapws gc.
func (b *benchmark) collectWorkspaces(ctx context.Context, m *measurement) error {
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := storageclient.CallLeader(callContext, b.executors[0].storage, func(ctx context.Context, api storageAPI) (*pb.CollectResponse, error) {
		return api.Collect(ctx, &pb.CollectRequest{})
	})
	if err != nil {
		m.failures.add("%v", fmt.Errorf("collect: %w", err))
	}
	return ctx.Err()
}
