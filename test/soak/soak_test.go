//go:build integration

// Package soak plays the benchmark's traffic on many executor processes of one machine.
//
// Each executor has its own file system, and storage has its own share of the processors,
// as on separate machines. All share one kernel and one mount namespace.
package soak

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/dev/bench"
	"github.com/quillfern/snapws/test/testcluster"
)

var (
	executorCount  = flag.Int("executors", 0, "number of executors; 0 skips the test")
	workspaceCount = flag.Int("workspaces", 15_000, "number of workspaces")
	runsPerSecond  = flag.Float64("rate", 111, "runs per second of the steady load, and the step of the ramp")
	meanRunTime    = flag.Duration("run-time", 140*time.Second, "mean run time of the steady load; the warmup is twice as long")
	duration       = flag.Duration("duration", 30*time.Minute, "length of the steady load, after the warmup")
	samplePeriod   = flag.Duration("sample-period", time.Minute, "time between two lines of resource usage")
	imageParent    = flag.String("image-dir", "/dev/shm", "directory for the executors' disk images and the mount points")
)

const (
	maxStorageBytes  = 2_000_000_000
	maxExecutorBytes = 100_000_000
	// The ramp ends at the first rate with an unsaved run, or with a p99 overhead above maxRampOverhead.
	maxRampOverhead bench.Milliseconds = 2000
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

func TestSoak(t *testing.T) {
	if *executorCount == 0 {
		t.Skip("this test takes the whole machine, and runs only with -executors")
	}
	testcluster.RequirePrivilege(t)
	groups := createControlGroups(t)
	imageDirectory, err := os.MkdirTemp(*imageParent, "snapws-soak") //nolint:usetesting // It is not under TMPDIR.
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, testcluster.DetachMounts(imageDirectory))
		require.NoError(t, os.RemoveAll(imageDirectory))
	})
	cluster := startCluster(t, groups, imageDirectory)
	monitor := startMonitor(t, cluster, groups)
	target := bench.Target{ScratchDirectory: imageDirectory, RetryTimeout: time.Minute}
	target.AddCluster(cluster.Dev)
	for index, executor := range target.Executors {
		target.Executors[index].Client = observedClient{executor.Client, monitor.calls, monitor.ctx}
	}
	traffic := bench.Traffic{
		Seed: 1, Prefix: "steady", WorkspaceCount: *workspaceCount, MeanWorkspaceBytes: 100_000, RunsPerSecond: *runsPerSecond,
		Warmup: 2 * *meanRunTime, Duration: *duration, MeanRunTime: *meanRunTime, Placement: bench.PlaceLocate,
	}

	t.Run("steady", func(t *testing.T) {
		report := playTraffic(t, monitor, traffic, target)
		require.True(t, report.OK)
		for _, interval := range report.Series {
			require.Less(t, interval.StorageMemoryBytes, int64(maxStorageBytes))
			require.Less(t, interval.ExecutorMemoryBytes, int64(maxExecutorBytes))
		}
	})
	t.Run("ramp", func(t *testing.T) {
		// A short trace scrapes every node each second, which would take about a third of the processors.
		target.ExecutorMetricsURLs = nil
		traffic.WorkspaceCount, target.RetryTimeout = min(*workspaceCount, 3000), 20*time.Second
		traffic.MeanRunTime, traffic.Warmup, traffic.Duration = 5*time.Second, 10*time.Second, 20*time.Second
		for step := 2; ; step++ {
			traffic.Prefix, traffic.RunsPerSecond = fmt.Sprint("ramp", step), float64(step)**runsPerSecond
			if report := playTraffic(t, monitor, traffic, target); !report.OK || report.Overhead.P99 > maxRampOverhead {
				return
			}
		}
	})
}

func startCluster(t *testing.T, groups *controlGroups, imageDirectory string) *testcluster.Cluster {
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 5, ExecutorCount: *executorCount})
	var group errgroup.Group
	group.SetLimit(8)
	for _, node := range cluster.Executors {
		// By default each process would start a thread for every core of the machine.
		node.Environment = []string{"GOMAXPROCS=2"}
		group.Go(func() error {
			return mountDisk(t.Context(), filepath.Join(imageDirectory, node.Name), node.DataDirectory)
		})
	}
	require.NoError(t, group.Wait())
	// A process starts in the control group of its parent.
	groups.joinCPUGroup("storage", 4096)
	for _, node := range cluster.Storage {
		node.Start()
	}
	groups.joinCPUGroup("executors", 1024)
	cluster.StartAll()
	groups.joinCPUGroup("runs", 2048)
	t.Logf("started the cluster in %s", cluster.Directory)
	return cluster
}

// mountDisk mounts a new ext4 file system, with a journal, at directory.
func mountDisk(ctx context.Context, image, directory string) error {
	for _, argv := range [][]string{
		{"mkfs.ext4", "-q", "-m", "0", "-J", "size=4", "-E", "lazy_itable_init=1,lazy_journal_init=1", image, "1G"},
		{"mount", "-o", "loop,discard,noinit_itable,X-mount.mkdir", image, directory},
	} {
		if output, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%q: %w: %s", argv, err, output)
		}
	}
	return nil
}

// playTraffic creates the workspaces, plays the trace and logs the report. A wrong answer fails the test.
func playTraffic(t *testing.T, monitor *monitor, traffic bench.Traffic, target bench.Target) *bench.Report {
	ctx := monitor.ctx
	require.NoError(t, bench.CreateWorkspaces(ctx, traffic, target, bench.WholeTrace))
	t.Logf("playing %g runs/s", traffic.RunsPerSecond)
	monitor.restartPeriod(traffic)
	record, err := bench.PlayTrace(ctx, traffic, target, bench.WholeTrace, time.Time{})
	require.NoError(t, err)
	t.Log("checking the answers")
	report, err := bench.BuildReport(ctx, target, []*bench.Record{record})
	require.NoError(t, err)
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	report.WriteText(table)
	require.NoError(t, table.Flush())
	t.Log(text.String())
	require.Empty(t, report.Violations)
	return report
}
