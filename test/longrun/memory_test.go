//go:build integration

package longrun

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

var (
	runCount   = flag.Int("runs", 6, "number of long-lived runs that share one memory")
	duration   = flag.Duration("duration", 3*time.Second, "how long they work, at least")
	faultCount = flag.Int("faults", 2, "number of faults, which are spread evenly over that time")
	commitRate = flag.Float64("rate", 20, "commits a second of all runs together")
)

// agentLoop is one run. It repeats a call only after a retryable error, and never its work. It keeps a file open that it does not commit.
const agentLoop = `
retry() { until "$@" >"$STATE.log" 2>&1; do case $? in 75|76) echo >>"$STATE.retries"; sleep 0.2;; *) cp "$STATE.log" "$STATE.failed"; exit 1;; esac; done; }
exec 3>"unfinished-$RUN"; count=0; sleep $OFFSET
until [ -e "$STOP" ]; do
	sleep $INTERVAL &
	count=$((count + 1)); echo $count >&3
	echo "{\"run\": $RUN, \"count\": $count}" >>memory.jsonl
	sed -i "s/\"run-$RUN\": [0-9]*/\"run-$RUN\": $count/" state.json
	retry snapws commit . --path memory.jsonl --path state.json
	retry snapws rebase . --live
	grep -q "{\"run\": $RUN, \"count\": $count}" memory.jsonl || { echo "line $count is missing after a rebase" >"$STATE.failed"; exit 1; }
	touch "$STATE.started"; wait
done
echo $count >"$STATE.tmp"; mv "$STATE.tmp" "$STATE.done"`

type interval struct{ start, end time.Time }

// A follower refreshes its mount after each commit, and records how long each was invisible.
type follower struct {
	mount     client.Mount
	intervals []interval
}

func (f *follower) follow(ctx context.Context, t *testing.T) {
	socket := client.New(f.mount.Socket)
	defer socket.Close()
	seen, shown, shownTime := f.mount.Generation, f.mount.Generation, time.Now()
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		listing, err := socket.ListFiles(ctx, f.mount.Workspace, "", client.ListOptions{Generation: seen})
		if err != nil {
			continue
		}
		for event, err := range socket.Watch(ctx, f.mount.Workspace, client.WatchOptions{After: new(seen), GenerationID: listing.GenerationID}) {
			if err == nil && event.Generation > shown {
				var result client.RebaseResult
				if result, err = socket.Rebase(ctx, f.mount.Path, client.RebaseOptions{Live: true}); err == nil {
					assert.GreaterOrEqual(t, result.Generation, event.Generation)
					shown, shownTime = result.Generation, time.Now()
				}
			}
			if err != nil {
				assert.Contains(t, []client.Code{client.ErrUnavailable, client.ErrBusy, client.ErrOutcomeUnknown}, client.GetCode(err), "%v", err)
				break
			}
			assert.Equal(t, seen+1, event.Generation)
			seen, f.intervals = event.Generation, append(f.intervals, interval{event.Time, shownTime})
		}
	}
}

// injectFault kills an executor, kills or pauses the leader, kills a storage node or pauses an executor, in turn. It returns once the node has recovered.
func injectFault(cluster *testcluster.Cluster, random *rand.Rand, index int) {
	node := cluster.Executors[random.IntN(len(cluster.Executors))]
	switch index % 5 {
	case 1, 2:
		node = cluster.WaitForLeader()
	case 3:
		node = cluster.Storage[random.IntN(len(cluster.Storage))]
	}
	if index%5 == 2 || index%5 == 4 {
		node.Pause()
		time.Sleep(2 * time.Second)
		node.Resume()
	} else {
		node.Restart()
	}
	cluster.WaitForLeader()
}

func mountForRun(t *testing.T, cluster *testcluster.Cluster, index int) (client.Mount, *testcluster.Cgroup) {
	group := testcluster.NewCgroup(t, cgroup.AnyVersion)
	return cluster.Mount(cluster.Executors[index%len(cluster.Executors)], "ws", client.MountOptions{Cgroup: group.Path, Socket: cluster.NewPath()}), group
}

// waitForRuns waits until each run has written its file with the suffix, and fails if one gave up.
func waitForRuns(t *testing.T, stateDirectory, suffix string) {
	testcluster.WaitUntil(t, "every run has "+suffix, func() bool {
		if failed, _ := filepath.Glob(stateDirectory + "/*.failed"); len(failed) > 0 { // The patterns are valid.
			require.FailNow(t, "a run would have to be rerun", runShell(t, stateDirectory, "tail -v *.failed"))
		}
		paths, _ := filepath.Glob(stateDirectory + "/*." + suffix)
		return len(paths) == *runCount
	})
}

func TestLongRunsShareOneMemoryUnderFaults(t *testing.T) {
	t.Parallel()
	testcluster.NewCgroup(t, cgroup.AnyVersion)
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 3})
	source, stateDirectory, expected := cluster.NewDirectory(), cluster.NewDirectory(), map[string]int{}
	for run := range *runCount {
		expected[fmt.Sprint("run-", run)] = 0
	}
	state, err := json.MarshalIndent(expected, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(source, "state.json"), state, 0o644))
	runShell(t, source, "touch memory.jsonl")
	cluster.Create("ws", source)
	rules := client.PathRules{Merge: []client.MergeRule{{Glob: "*.jsonl", Mode: "union"}, {Glob: "*.json", Mode: "json"}}}
	_, err = cluster.Executors[0].Client.SetRules(t.Context(), "ws", rules)
	require.NoError(t, err)

	ctx, stopFollowers := context.WithCancel(t.Context())
	var following sync.WaitGroup
	defer following.Wait()
	defer stopFollowers()
	followers := make([]follower, len(cluster.Executors))
	for index := range followers {
		mount, group := mountForRun(t, cluster, index)
		shell := exec.Command("sleep", "infinity")
		shell.Dir, followers[index].mount = mount.Path, mount
		group.StartProcess(shell)
		following.Go(func() { followers[index].follow(ctx, t) })
	}
	for run := range *runCount {
		mount, group := mountForRun(t, cluster, run)
		shell := exec.Command("sh", "-uc", agentLoop)
		shell.Dir, shell.Env = mount.Path, append(newEnvironment(cluster, mount.Socket), fmt.Sprint("RUN=", run), fmt.Sprintf("STATE=%s/%d", stateDirectory, run),
			"STOP="+stateDirectory+"/stop", fmt.Sprintf("INTERVAL=%f", float64(*runCount) / *commitRate), fmt.Sprintf("OFFSET=%f", float64(run) / *commitRate))
		group.StartProcess(shell)
	}
	waitForRuns(t, stateDirectory, "started")
	start, random := time.Now(), rand.New(rand.NewPCG(1, 0))
	var faults []interval
	for index := range *faultCount {
		time.Sleep(time.Until(start.Add(*duration * time.Duration(index+1) / time.Duration(*faultCount+1))))
		faultStart := time.Now()
		injectFault(cluster, random, index)
		faults = append(faults, interval{faultStart, time.Now().Add(2 * time.Second)})
	}
	time.Sleep(time.Until(start.Add(*duration)))
	end := time.Now()
	runShell(t, stateDirectory, "touch stop")
	waitForRuns(t, stateDirectory, "done")
	stopFollowers()
	following.Wait()

	lineCount := 0
	for run := range *runCount {
		count, err := strconv.Atoi(strings.TrimSpace(runShell(t, stateDirectory, fmt.Sprintf("cat %d.done", run))))
		require.NoError(t, err)
		expected[fmt.Sprint("run-", run)], lineCount = count, lineCount+count
	}
	final := cluster.Mount(cluster.Executors[0], "ws", client.MountOptions{})
	require.EqualValues(t, 1+lineCount, final.Generation)
	checkMemory(t, final.Path, expected)
	repeatCount := strings.TrimSpace(runShell(t, stateDirectory, "cat *.retries 2>/dev/null | wc -l"))
	t.Logf("%d commits of %d runs, %d faults, %s repeated calls", lineCount, *runCount, len(faults), repeatCount)
	reportVisibility(t, followers, interval{start, end}, faults)
}

// checkMemory requires each run's lines once and in order, and its last count in its key.
func checkMemory(t *testing.T, directory string, expected map[string]int) {
	require.Equal(t, "memory.jsonl\nstate.json\n", runShell(t, directory, "ls -A"))
	var state map[string]int
	require.NoError(t, json.Unmarshal([]byte(runShell(t, directory, "cat state.json")), &state))
	require.Equal(t, expected, state)
	counts := map[string]int{}
	for line := range strings.Lines(runShell(t, directory, "cat memory.jsonl")) {
		var record struct{ Run, Count int }
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		key := fmt.Sprint("run-", record.Run)
		counts[key]++
		require.Equal(t, counts[key], record.Count, key)
	}
	require.Equal(t, expected, counts)
}

// reportVisibility logs the time from a commit's proposal until a follower's mount shows it.
func reportVisibility(t *testing.T, followers []follower, measured interval, faults []interval) {
	var all, healthy []time.Duration
	for _, f := range followers {
		for _, sample := range f.intervals {
			if sample.start.Before(measured.start) || sample.start.After(measured.end) {
				continue
			}
			all = append(all, sample.end.Sub(sample.start))
			if !slices.ContainsFunc(faults, func(fault interval) bool { return sample.start.Before(fault.end) && sample.end.After(fault.start) }) {
				healthy = append(healthy, sample.end.Sub(sample.start))
			}
		}
	}
	if len(healthy) > 0 {
		t.Logf("%.1f commits a second; visible outside faults after: %s; with them: %s",
			float64(len(all)/len(followers))/measured.end.Sub(measured.start).Seconds(), describeDurations(healthy), describeDurations(all))
	}
}
