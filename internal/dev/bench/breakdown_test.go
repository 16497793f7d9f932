package bench

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

func TestBurstHasOneRunOnEachShard(t *testing.T) {
	const shardCount = 800
	traffic := targetTraffic
	traffic.BurstCount, traffic.Warmup, traffic.Duration = shardCount, time.Second, time.Second
	trace := traffic.buildTrace(shardCount)
	require.Len(t, trace, shardCount)
	for index, run := range trace {
		require.Equal(t, []any{time.Second, index}, []any{run.arrival, run.shardKey % shardCount})
	}
}

func TestLightTraceHasOnlyLightRuns(t *testing.T) {
	traffic := targetTraffic
	traffic.IsLight, traffic.Duration = true, 10*time.Second
	trace := traffic.buildTrace(1)
	require.NotEmpty(t, trace)
	for _, run := range trace {
		require.True(t, run.isLight(), "run %d", run.index)
	}
}

func TestBreakdownSeparatesTheSlowestRuns(t *testing.T) {
	traffic := Traffic{Seed: 1, WorkspaceCount: 1, MeanWorkspaceBytes: 1e6, Warmup: time.Second}
	records := []*Record{
		{Traffic: traffic, Shard: Shard{0, 2}, Usage: Usage{Busy: 3}, PlainReadTime: time.Second},
		{Traffic: traffic, Shard: Shard{1, 2}, Usage: Usage{Busy: 4}, PlainReadTime: 2 * time.Second},
	}
	runs := []playedRun{
		{RunRecord: &RunRecord{Mount: time.Hour, IsCold: true}},
		{plan: plan{arrival: time.Second}, RunRecord: &RunRecord{Error: "unsaved"}},
		{plan: plan{index: 2, arrival: time.Second, isSearch: true}, RunRecord: &RunRecord{
			Read: 4 * time.Second, Unmount: time.Second, IsCold: true, WorkspaceBytes: 2e9, MissingBytes: 2e9, Usage: Usage{Busy: 4},
		}},
	}
	for range 9 {
		runs = append(runs, playedRun{plan: plan{arrival: time.Second}, RunRecord: &RunRecord{
			Mount: time.Millisecond, Read: 2 * time.Millisecond, Usage: Usage{Busy: 1, Idle: 3}, Timings: client.Timings{"mount.pin": 9},
		}})
	}

	b := newBreakdown(records, Hardware{time.Millisecond, 1e9, 1e9}, runs)
	require.Equal(t, MachineUsage{Usage: Usage{Busy: 7}, RunCount: 12, ColdCount: 2, MissingBytes: 2e9}, b.Machines)
	require.Equal(t, Distribution{10, 3, 3, 5000, 5000}, b.Finished.Unmount)
	require.EqualValues(t, 2, b.Limit.P50)
	require.InDelta(t, 2003, float64(b.Limit.Max), 0.1)
	fastest, slowest := b.Groups[0], b.Groups[1]
	require.InDelta(t, 0.75, fastest.Shares.Idle, 1e-9)
	require.Equal(t, client.Timings{"mount.pin": 9}, fastest.MeanTimings)
	require.Equal(t, []any{1, 1, Milliseconds(2000)}, []any{slowest.Overhead.Count, slowest.SearchCount, slowest.OverheadPerGigabyte.P50})
	expected := SlowRun{Index: 2, IsSearch: true, WorkspaceBytes: 2e9, MissingBytes: 2e9, Read: 4000, Shares: Usage{Busy: 1}, RelativeSpeed: 2}
	require.Equal(t, expected, b.SlowRuns[0])
}

func TestMeterNeedsTheNetworkProcess(t *testing.T) {
	// /proc has no block device.
	meter, err := NewMeter("/proc", os.Getpid())
	require.NoError(t, err)
	usage, err := meter.readUsage()
	require.NoError(t, err)
	require.Positive(t, usage.getTotal())

	const aboveMaxPID = 1<<22 + 1
	_, err = NewMeter("/proc", aboveMaxPID)
	require.ErrorIs(t, err, os.ErrNotExist)
}
