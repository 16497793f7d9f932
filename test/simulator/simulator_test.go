package simulator

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/test/integration"
)

var (
	scheduleCount = flag.Int("schedules", 150, "the number of random schedules for each cluster size")
	firstSeed     = flag.Uint64("seed", 1, "the seed of the first schedule")
	isTraced      = flag.Bool("trace-schedule", false, "print the faults and the replicas' logs; use it with -schedules 1")
)

func newTestRunner(t *testing.T) *Runner {
	runner, err := NewRunner()
	require.NoError(t, err)
	if *isTraced {
		runner.Trace = slog.NewTextHandler(os.Stdout, nil)
	}
	t.Cleanup(func() { require.NoError(t, runner.Close()) })
	return runner
}

func TestRandomSchedules(t *testing.T) {
	runSchedules(t, (*Runner).RunSchedule,
		"commits", "conflicts", "repeated requests", "reads", "snapshots", "membership changes", "handovers",
		"wiped disks", "rolled-back disks", "whole-cluster crashes", "minority outages")
}

func TestDeadNodeSchedules(t *testing.T) {
	integration.RequireTag(t)
	runSchedules(t, (*Runner).RunDeadNodeSchedule,
		"commits", "demotions", "reinstatements", "partial polls", "wiped disks", "rolled-back disks", "one-way partitions", "membership changes")
}

// runSchedules requires that 100 or more schedules exercise each of expectedNames.
func runSchedules(t *testing.T, runSchedule func(*Runner, uint64, int) error, expectedNames ...string) {
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // the live heap is tiny
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			var startedCount atomic.Int64
			var mutex sync.Mutex
			total := Statistics{}
			group, ctx := errgroup.WithContext(t.Context())
			for range runtime.GOMAXPROCS(0) {
				runner := newTestRunner(t)
				group.Go(func() error {
					for number := startedCount.Add(1); number <= int64(*scheduleCount) && ctx.Err() == nil; number = startedCount.Add(1) {
						if err := runSchedule(runner, *firstSeed+uint64(number-1), nodeCount); err != nil {
							return err
						}
					}
					mutex.Lock()
					defer mutex.Unlock()
					for name, count := range runner.Statistics {
						total[name] += count
					}
					return nil
				})
			}
			require.NoError(t, group.Wait())
			t.Log(total)
			if *scheduleCount < 100 {
				return
			}
			for _, name := range expectedNames {
				require.Positive(t, total[name], "no schedule had %s", name)
			}
		})
	}
}

func TestOtherClusterSizes(t *testing.T) {
	integration.RequireTag(t)
	for _, nodeCount := range []int{1, 2, 4, 9} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			t.Parallel()
			runner := newTestRunner(t)
			for number := range uint64(*scheduleCount / 10) {
				require.NoError(t, runner.RunSchedule(*firstSeed+number, nodeCount))
				require.NoError(t, runner.RunDeadNodeSchedule(*firstSeed+number, nodeCount))
			}
		})
	}
}

func TestScheduleIsDeterministic(t *testing.T) {
	for seed := range uint64(10) {
		var traces [2]bytes.Buffer
		var statistics [2]Statistics
		for index := range traces {
			runner := newTestRunner(t)
			runner.Trace = slog.NewTextHandler(&traces[index], nil)
			require.NoError(t, runner.RunSchedule(seed, 5))
			statistics[index] = runner.Statistics
		}
		require.Equal(t, statistics[0], statistics[1])
		require.Equal(t, traces[0].String(), traces[1].String())
	}
}
