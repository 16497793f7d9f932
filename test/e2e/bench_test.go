//go:build integration

package e2e

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench"
	"github.com/quillfern/snapws/internal/dev/bench/jobs"
	"github.com/quillfern/snapws/internal/dev/bench/scale"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestBenchStartsItsOwnCluster(t *testing.T) {
	output := testcluster.RunTool(t, testcluster.GetBinary(t), "bench", "--json", "--scratch-dir", t.TempDir(), "--storage", "3", "--executors", "2",
		"--workspaces", "3", "--mean-size", "500kB", "--rate", "15", "--run-time", "100ms", "--warmup", "0", "--duration", "2s")
	var report bench.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.True(t, report.OK)
	require.Greater(t, report.Overhead.Count, 15)
	require.Positive(t, report.Series[0].StorageMemoryBytes+report.Series[1].StorageMemoryBytes)
}

func TestScaleBenchPlaysEveryScenario(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{})
	// The second call reuses the workspaces that the first has changed.
	for _, scenarios := range [][]string{{"steady", "saturate", "burst", "append", "idle", "collect"}, {"saturate"}} {
		output := testcluster.RunTool(t, testcluster.GetBinary(t), append([]string{
			"bench", "scale", "--json", "--dir", cluster.Dev.Directory, "--executors", "4", "--workspaces", "6", "--family-size", "3", "--files", "5",
			"--open-runs", "8", "--warmup", "0", "--duration", "300ms", "--rate", "50", "--concurrency", "4", "--burst-mounts", "20", "--appenders", "10",
		}, scenarios...)...)
		var report scale.Report
		require.NoError(t, json.Unmarshal([]byte(output), &report))
		require.True(t, report.OK)
		require.Len(t, report.Phases, len(scenarios))
		if len(scenarios) > 1 {
			require.Equal(t, 20, report.Phases[2].Mount.Count)
			require.Equal(t, 10, report.Phases[3].Commit.Count)
		}
	}
}

// findExecution returns the first execution for which isMatch holds.
func findExecution(t *testing.T, records []*bench.Record, isMatch func(*bench.Execution) bool) *bench.Execution {
	for _, record := range records {
		for _, run := range record.Runs {
			for index := range run.Executions {
				if isMatch(&run.Executions[index]) {
					return &run.Executions[index]
				}
			}
		}
	}
	require.FailNow(t, "the trace has no such execution")
	return nil
}

func TestShardedBenchFindsWrongAnswers(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{})
	traffic := bench.Traffic{
		Seed: 1, Prefix: "bench", WorkspaceCount: 1, MeanWorkspaceBytes: 500_000, RunsPerSecond: 20,
		Duration: 2 * time.Second, MeanRunTime: 200 * time.Millisecond, Placement: bench.PlaceRandom,
	}
	target := bench.Target{ScratchDirectory: cluster.NewDirectory(), RetryTimeout: testcluster.WaitTimeout}
	target.AddCluster(cluster.Dev)
	require.NoError(t, bench.CreateWorkspaces(t.Context(), traffic, target, bench.WholeTrace))
	paths, start := make([]string, len(target.Executors)), time.Now().Add(time.Second)
	var group errgroup.Group
	for index := range paths {
		paths[index] = filepath.Join(cluster.Directory, fmt.Sprint("record-", index))
		group.Go(func() error {
			machine := target
			machine.Executors = target.Executors[index : index+1]
			record, err := bench.PlayTrace(t.Context(), traffic, machine, bench.Shard{Index: index, Count: len(paths)}, start)
			if err != nil {
				return err
			}
			return bench.WriteRecord(paths[index], record)
		})
	}
	require.NoError(t, group.Wait())
	output, exitCode := cluster.RunCLI(cluster.Executors[0], append([]string{"bench", "report"}, paths...)...)
	require.Zero(t, exitCode, output)

	output, exitCode = cluster.RunCLI(cluster.Executors[0], append([]string{"bench", "report", "--offline", "--executor", "absent=/absent"}, paths...)...)
	require.Zero(t, exitCode, output)

	listViolations := func(falsify func(records []*bench.Record)) string {
		var records []*bench.Record
		for _, path := range paths {
			record, err := bench.ReadRecord(path)
			require.NoError(t, err)
			records = append(records, record)
		}
		falsify(records)
		report, err := bench.BuildReport(t.Context(), target, records)
		require.NoError(t, err)
		require.False(t, report.OK)
		return strings.Join(report.Violations, "\n")
	}
	hasFirstBase := func(execution *bench.Execution) bool { return execution.BaseGeneration == 1 }
	isThirdGeneration := func(execution *bench.Execution) bool {
		return execution.Generation == 3 && execution.BaseGeneration < 3
	}
	for expected, falsify := range map[string]func([]*bench.Record){
		"differ from generation 1": func(records []*bench.Record) { findExecution(t, records, hasFirstBase).ReadDigest++ },
		"was acknowledged":         func(records []*bench.Record) { findExecution(t, records, hasFirstBase).MountStart = time.Hour },
		"the previous one is 2":    func(records []*bench.Record) { findExecution(t, records, isThirdGeneration).Generation = 0 },
		"was refused": func(records []*bench.Record) {
			findExecution(t, records, func(execution *bench.Execution) bool { return execution.Generation == execution.BaseGeneration }).IsConflict = true
		},
	} {
		require.Contains(t, listViolations(falsify), expected)
	}

	mount := cluster.Mount(cluster.Executors[0], traffic.GetWorkspaceName(0), client.MountOptions{})
	writeFile(t, mount.Path, "foreign", "no run wrote this")
	commitMount(t, cluster.Executors[0], mount)
	require.Contains(t, listViolations(func([]*bench.Record) {}), "P1: the head is generation")
}

func TestAgentJobsNeedARerunOnlyWithoutTheProfile(t *testing.T) {
	testcluster.RequireIntegration(t)
	if _, err := exec.LookPath("npm"); err != nil {
		t.Skip("the generated repository needs npm")
	}
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	// These commands make the same kinds of outputs as npm's, at a fraction of its processor time.
	runJobs := func(arguments ...string) (report jobs.Report) {
		output, _ := cluster.RunCLI(cluster.Executors[0], append([]string{
			"bench", "jobs", "--json", "--scratch-dir", t.TempDir(), "--build", "node tools/build", "--test", "NODE_V8_COVERAGE=coverage node tools/test",
			"--install", "rm -rf node_modules; mkdir -p node_modules/library; cp vendor/library/0.cjs vendor/library/package.json node_modules/library",
		}, arguments...)...)
		require.NoError(t, json.Unmarshal([]byte(output), &report), output)
		return report
	}
	report := runJobs("--jobs", "6")
	require.Empty(t, report.Violations)
	require.Equal(t, []any{true, 6}, []any{report.OK, report.FirstTryCount})

	report = runJobs("--jobs", "2", "--profile", "")
	require.Equal(t, []any{false, 2, 1}, []any{report.OK, report.SavedCount, report.FirstTryCount})
	require.Contains(t, strings.Join(report.Violations, "\n"), "the checked-out branch")
}
