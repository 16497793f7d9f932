//go:build integration

package peers_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/dev/bench"
)

var (
	trafficRate       = flag.Float64("rate", 2, "runs a second of the trace")
	trafficDuration   = flag.Duration("duration", 2*time.Minute, "measured length of the trace")
	trafficWorkspaces = flag.Int("workspaces", 20, "workspaces of the trace")
	trafficMeanBytes  = flag.Int64("mean-size", 100e6, "mean workspace size of the trace, in bytes")
)

// BenchmarkTraffic plays one trace of reference traffic on snapws and on git, each with five caches and random placement.
func BenchmarkTraffic(b *testing.B) {
	const executorCount = 5
	traffic := bench.Traffic{
		Seed: *seed, Prefix: "peers", WorkspaceCount: *trafficWorkspaces, MeanWorkspaceBytes: *trafficMeanBytes, RunsPerSecond: *trafficRate,
		Warmup: *trafficDuration / 4, Duration: *trafficDuration, MeanRunTime: 2 * time.Second, Placement: bench.PlaceRandom,
	}
	play := func(b *testing.B, target bench.Target) {
		target.ScratchDirectory, target.RetryTimeout = b.TempDir(), time.Minute
		require.NoError(b, bench.CreateWorkspaces(b.Context(), traffic, target, bench.WholeTrace))
		var record *bench.Record
		timeStep(b, func() (err error) {
			record, err = bench.PlayTrace(b.Context(), traffic, target, bench.WholeTrace, time.Time{})
			return err
		})
		report, err := bench.BuildReport(b.Context(), target, []*bench.Record{record})
		require.NoError(b, err)
		require.True(b, report.OK, "%v %v", report.Errors, report.Violations)
		fmt.Printf("%s: seed %d, in ms: all %+v, warm %+v, cold %+v\n", b.Name(), *seed, report.Overhead, report.Warm, report.Cold)
	}
	b.Run("snapws", func(b *testing.B) {
		var target bench.Target
		target.AddCluster(startSnapws(b, executorCount).Dev)
		play(b, target)
	})
	b.Run("git", func(b *testing.B) {
		var target bench.Target
		server := startGit(b)
		for index := range executorCount {
			target.Executors = append(target.Executors, bench.Executor{Name: fmt.Sprint(index), Client: server.newSite(b)})
		}
		play(b, target)
	})
}
