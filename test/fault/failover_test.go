package fault

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/dev/bench"
	"github.com/quillfern/snapws/test/testcluster"
)

// BenchmarkFailover plays the reference traffic at the target rate on five storage nodes, injects one
// kind of fault, and reports the longest interval without an accepted commit. Use -benchtime=1x.
func BenchmarkFailover(b *testing.B) {
	for _, scenario := range []struct {
		name       string
		hasProxies bool
		inject     func(cluster *testcluster.Cluster, proxies *network, leader *node)
	}{
		{"no-fault", false, func(*testcluster.Cluster, *network, *node) {}},
		{"leader-killed", false, func(_ *testcluster.Cluster, _ *network, leader *node) { leader.Kill() }},
		{"leader-paused", false, func(_ *testcluster.Cluster, _ *network, leader *node) { leader.Pause() }},
		{"leader-cut-off", true, func(cluster *testcluster.Cluster, proxies *network, leader *node) {
			proxies.partition([]*node{leader}, cluster.ListNodes())
		}},
		{"follower-killed", false, func(cluster *testcluster.Cluster, _ *network, leader *node) {
			cluster.Storage[(slices.Index(cluster.Storage, leader)+1)%len(cluster.Storage)].Kill()
		}},
		{"rolling-restart", false, func(cluster *testcluster.Cluster, _ *network, _ *node) {
			for _, n := range cluster.Storage {
				n.Stop()
				n.Start()
				n.WaitReady()
			}
		}},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			for b.Loop() {
				cluster := testcluster.Init(b, testcluster.Config{StorageCount: 5, ExecutorCount: 5})
				var proxies *network
				if scenario.hasProxies {
					proxies = newNetwork(b, cluster)
				}
				cluster.StartAll()
				measureFailover(b, cluster, func() { scenario.inject(cluster, proxies, cluster.WaitForLeader()) })
			}
		})
	}
}

// playInBackground plays the whole trace from start. Its result waits for the end.
func playInBackground(b *testing.B, traffic bench.Traffic, target bench.Target, start time.Time) (waitForRecord func() *bench.Record) {
	var record *bench.Record
	var player errgroup.Group
	player.Go(func() (err error) {
		record, err = bench.PlayTrace(b.Context(), traffic, target, bench.WholeTrace, start)
		return err
	})
	return func() *bench.Record {
		require.NoError(b, player.Wait())
		return record
	}
}

func measureFailover(b *testing.B, cluster *testcluster.Cluster, inject func()) {
	traffic := bench.Traffic{
		Seed: *seed, Prefix: "bench", WorkspaceCount: 50, MeanWorkspaceBytes: 2_000_000, RunsPerSecond: 111,
		Warmup: 3 * time.Second, Duration: 10 * time.Second, MeanRunTime: time.Second, Placement: bench.PlaceLocate,
	}
	target := bench.Target{ScratchDirectory: cluster.NewDirectory(), RetryTimeout: time.Minute}
	target.AddCluster(cluster.Dev)
	require.NoError(b, bench.CreateWorkspaces(b.Context(), traffic, target, bench.WholeTrace))
	start := time.Now().Add(time.Second)
	waitForRecord := playInBackground(b, traffic, target, start)
	time.Sleep(time.Until(start.Add(traffic.Warmup + time.Second)))
	inject()
	require.True(b, time.Now().Before(start.Add(traffic.Warmup+traffic.Duration)), "the fault outlasted the measured period")
	report, err := bench.BuildReport(b.Context(), target, []*bench.Record{waitForRecord()})
	require.NoError(b, err)
	require.True(b, report.OK, "%q %q", report.Violations, report.Errors)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(report.LongestCommitGap), "gap-ms")
	b.ReportMetric(float64(report.Overhead.P99), "p99-ms")
	b.ReportMetric(float64(report.Overhead.Max), "max-ms")
	b.ReportMetric(float64(report.RetryCount), "failed-calls")
}
