package fault

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/dev/bench"
	"github.com/quillfern/snapws/test/testcluster"
)

// BenchmarkZoneLoss cuts off a zone that has two of five storage nodes, one of them the leader, while the other zones' executors play mostly
// cold runs on erasure-coded packs. It reports their p99 overhead before the loss, in its first 5 s, and afterwards. Use -benchtime=1x.
func BenchmarkZoneLoss(b *testing.B) {
	const lossStart, firstPeriod = 8 * time.Second, 5 * time.Second
	cluster := testcluster.Init(b, testcluster.Config{StorageCount: 5, ExecutorCount: 36})
	proxies := newNetwork(b, cluster)
	cluster.StartAll()
	leader := cluster.WaitForLeader()
	for leader == cluster.Storage[2] { // It is alone in its zone.
		leader.Restart()
		leader = cluster.WaitForLeader()
	}
	traffic := bench.Traffic{
		Seed: *seed, Prefix: "bench", WorkspaceCount: 150, MeanWorkspaceBytes: 4_000_000, RunsPerSecond: 60,
		Warmup: 2 * time.Second, Duration: 19 * time.Second, MeanRunTime: 500 * time.Millisecond, Placement: bench.PlaceRandom,
	}
	target := bench.Target{ScratchDirectory: cluster.NewDirectory(), RetryTimeout: time.Minute}
	var lost, others []*node
	for _, n := range cluster.ListNodes() {
		if n.Zone == leader.Zone {
			lost = append(lost, n)
		} else if others = append(others, n); n.Client != nil {
			target.Executors = append(target.Executors, bench.Executor{Name: n.Name, Client: n.Client})
		}
	}
	require.NoError(b, bench.CreateWorkspaces(b.Context(), traffic, target, bench.WholeTrace))
	_, err := cluster.Executors[0].Client.Collect(b.Context(), "")
	require.NoError(b, err)

	start := time.Now().Add(time.Second)
	waitForRecord := playInBackground(b, traffic, target, start)
	time.Sleep(time.Until(start.Add(lossStart)))
	require.Equal(b, leader.Zone, cluster.WaitForLeader().Zone)
	heal := proxies.partition(lost, others)
	record := waitForRecord()
	heal()
	report, err := bench.BuildReport(b.Context(), target, []*bench.Record{record})
	require.NoError(b, err)
	require.True(b, report.OK, "%q %q", report.Violations, report.Errors)

	overheads := map[string][]time.Duration{}
	for _, run := range record.Runs {
		period := "first"
		switch mountStart := run.Executions[0].MountStart; {
		case mountStart < traffic.Warmup:
			continue
		case run.Executions[len(run.Executions)-1].CommitEnd < lossStart:
			period = "before"
		case mountStart > lossStart+firstPeriod:
			period = "later"
		}
		overheads[period] = append(overheads[period], run.Mount+run.Read+run.Commit)
	}
	b.ReportMetric(0, "ns/op")
	for period, durations := range overheads {
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds()*1000, period+"-p50-ms")
		b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, period+"-p99-ms")
	}
}
