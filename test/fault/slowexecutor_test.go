package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// slowExecutorFaults join faults in long runs and when a pattern selects them. A short run keeps the sequence that its seed gives.
var slowExecutorFaults = []fault{
	{"hang-executor-disk", func(s *suite) (heal func()) {
		for _, n := range s.claimSome(s.cluster.Executors, min(len(s.disks), 1)) {
			heal = s.disks[n].freeze()
		}
		return heal
	}},
	{"throttle-executor", func(s *suite) (heal func()) {
		for _, n := range s.claimSome(s.cluster.Executors, 1) {
			heal = throttleProcess(s.t, n)
		}
		return heal
	}},
	{"stall-executor-links", func(s *suite) func() {
		s.targets = s.chooseSome(s.cluster.Executors, 1)
		return s.network.stallLinks(s.targets, s.cluster.ListNodes())
	}},
}

// freeze blocks every write to the disk, until the returned function is called.
func (d *disk) freeze() (thaw func()) {
	testcluster.RunTool(d.t, "fsfreeze", "--freeze", d.mountPoint)
	thaw = sync.OnceFunc(func() { testcluster.RunTool(d.t, "fsfreeze", "--unfreeze", d.mountPoint) })
	d.t.Cleanup(thaw)
	return thaw
}

// repeatFault alternates between a fault and its absence, until the returned function is called.
func repeatFault(t testing.TB, faultTime, pauseTime time.Duration, inject func() (heal func())) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			heal := inject()
			testcluster.Sleep(ctx, faultTime)
			heal()
			testcluster.Sleep(ctx, pauseTime)
		}
	})
	t.Cleanup(group.Wait)
	return func() { cancel(); group.Wait() }
}

// throttleProcess lets n run for 2 ms in each 100 ms.
func throttleProcess(t testing.TB, n *node) (heal func()) {
	return repeatFault(t, 98*time.Millisecond, 2*time.Millisecond, func() func() {
		assert.NoError(t, n.Signal(syscall.SIGSTOP))
		return func() { assert.NoError(t, n.Signal(syscall.SIGCONT)) }
	})
}

// stallLinks stands for heavy packet loss: bytes pass for 10 ms between retransmission timeouts of 200 ms.
func (n *network) stallLinks(left, right []*node) (heal func()) {
	return repeatFault(n.t, 200*time.Millisecond, 10*time.Millisecond, func() func() { return n.partition(left, right) })
}

// The faults last long enough for a reservation to be revoked or released, and overlap with changes of leader.
func TestPromisesHoldBesideSlowExecutors(t *testing.T) {
	t.Parallel()
	s := startSuite(t, suiteConfig{seed: *seed, workersPerExecutor: 3})
	s.startJobWorkers()
	s.waitForRecovery()
	kinds := selectFaults(t, "^(hang-executor-disk|throttle-executor|stall-executor-links|kill-leader|executor-partition)$")
	s.injectFaults(kinds, 3*time.Second, func() bool { return s.countFaults() >= 2*len(kinds) })
	require.NoError(t, s.checkHistory())
	s.checkJobs()
}

const sharedFile = "memory.md"

func appendLine(path, line string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, fmt.Appendln(content, line), 0o644)
}

func createSharedFile(t testing.TB, cluster *testcluster.Cluster, workspace string) {
	source := cluster.NewDirectory()
	require.NoError(t, os.WriteFile(filepath.Join(source, sharedFile), []byte("header\n"), 0o644))
	cluster.Create(workspace, source)
}

// freezeDuringMerges queues merges of the shared file on executor, each with extraFileCount new files, and freezes its disk after the third.
func freezeDuringMerges(t testing.TB, cluster *testcluster.Cluster, executor *node, d *disk, extraFileCount int) (start func() (thaw func())) {
	mounts := make([]client.Mount, 20)
	for index := range mounts {
		mounts[index] = cluster.Mount(executor, "shared", client.MountOptions{})
		require.NoError(t, appendLine(filepath.Join(mounts[index].Path, sharedFile), fmt.Sprint("queued-", index)))
		for fileIndex := range extraFileCount {
			require.NoError(t, os.WriteFile(filepath.Join(mounts[index].Path, fmt.Sprint(index, "-", fileIndex)), nil, 0o644))
		}
	}
	return func() func() {
		results := make(chan error, len(mounts))
		for _, mount := range mounts {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), 2*testcluster.WaitTimeout)
				defer cancel()
				_, err := executor.Client.Commit(ctx, mount.Path, client.CommitOptions{Merge: client.MergeUnion})
				results <- err
			}()
		}
		waitForResults := func(count int) {
			for range count {
				require.NoError(t, <-results)
			}
		}
		waitForResults(3)
		thaw := d.freeze()
		return func() { thaw(); waitForResults(len(mounts) - 3) }
	}
}

func TestFrozenDiskBlocksNoOtherWriter(t *testing.T) {
	t.Parallel()
	testcluster.RequirePrivilege(t)
	cluster := testcluster.Init(t, testcluster.Config{Backend: testcluster.Copy})
	faulty, healthy := cluster.Executors[0], cluster.Executors[1]
	d := attachDisk(t, faulty)
	cluster.StartAll()
	createSharedFile(t, cluster, "shared")
	mount := cluster.Mount(healthy, "shared", client.MountOptions{})
	require.NoError(t, appendLine(filepath.Join(mount.Path, sharedFile), "healthy"))
	thaw := freezeDuringMerges(t, cluster, faulty, d, 70)()

	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	_, err := healthy.Client.Commit(ctx, mount.Path, client.CommitOptions{Merge: client.MergeUnion})
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the executor is not ready", func() bool { return strings.Contains(fmt.Sprint(faulty.CheckReady(ctx)), "has completed no write") })
	thaw()
	faulty.WaitReady()
	content, err := os.ReadFile(filepath.Join(cluster.Mount(healthy, "shared", client.MountOptions{}).Path, sharedFile))
	require.NoError(t, err)
	require.Equal(t, 22, strings.Count(string(content), "\n"), "%s", content)
}

// BenchmarkExecutorFaults plays 111 light runs a second on six executors, of which 30 append to one file. It reports the overhead, from arrival
// to commit, of the runs on healthy executors in the 15 s from the start of a fault. Use -benchtime=1x.
func BenchmarkExecutorFaults(b *testing.B) {
	for _, name := range []string{"none", "hung-disk", "hung-disk-large-merge", "throttled", "none-with-proxies", "stalled-links", "leader-unreachable"} {
		b.Run(name, func(b *testing.B) {
			cluster := testcluster.Init(b, testcluster.Config{StorageCount: 5, ExecutorCount: 6, Backend: testcluster.Copy})
			faulty, proxies, d := cluster.Executors[5], (*network)(nil), (*disk)(nil)
			if strings.HasPrefix(name, "hung-disk") {
				testcluster.RequirePrivilege(b)
				d = attachDisk(b, faulty)
			} else if name != "none" && name != "throttled" {
				proxies = newNetwork(b, cluster)
			}
			cluster.StartAll()
			createSharedFile(b, cluster, "shared")
			for index := range otherWorkspaceCount {
				createSharedFile(b, cluster, fmt.Sprint("other-", index))
			}
			inject := func() func() { return func() {} }
			switch name {
			case "hung-disk":
				inject = freezeDuringMerges(b, cluster, faulty, d, 0)
			case "hung-disk-large-merge":
				inject = freezeDuringMerges(b, cluster, faulty, d, 70)
			case "throttled":
				inject = func() func() { return throttleProcess(b, faulty) }
			case "stalled-links":
				inject = func() func() { return proxies.stallLinks([]*node{faulty}, cluster.ListNodes()) }
			case "leader-unreachable":
				leader := cluster.WaitForLeader()
				inject = func() func() { return proxies.partition(cluster.Executors, []*node{leader}) }
			}
			measureLightRuns(b, cluster, faulty, inject)
		})
	}
}

const otherWorkspaceCount = 50

func measureLightRuns(b *testing.B, cluster *testcluster.Cluster, faulty *node, inject func() (heal func())) {
	const runsPerSecond, appendsPerSecond, warmup, faultTime = 111, 30, 5 * time.Second, 15 * time.Second
	random, start := rand.New(rand.NewPCG(*seed, 0)), time.Now()
	var runs sync.WaitGroup
	var mutex sync.Mutex
	overheads, appendedLines := map[string][]time.Duration{}, []string{}
	runs.Go(func() {
		for offset, index := time.Duration(0), 0; offset < warmup+faultTime; index++ {
			offset += time.Duration(random.ExpFloat64() * float64(time.Second) / runsPerSecond)
			arrival, executor, line := start.Add(offset), cluster.Executors[random.IntN(len(cluster.Executors))], fmt.Sprint("run-", index)
			workspace, file := fmt.Sprint("other-", random.IntN(otherWorkspaceCount)), line
			if random.IntN(runsPerSecond) < appendsPerSecond {
				workspace, file = "shared", sharedFile
			}
			time.Sleep(time.Until(arrival))
			runs.Go(func() {
				overhead, err := playLightRun(b.Context(), cluster, executor, workspace, file, line, arrival)
				assert.NoError(b, err)
				mutex.Lock()
				defer mutex.Unlock()
				if file == sharedFile {
					appendedLines = append(appendedLines, line)
				}
				if executor != faulty && arrival.Sub(start) >= warmup {
					if overheads["all"] = append(overheads["all"], overhead); file == sharedFile {
						overheads["append"] = append(overheads["append"], overhead)
					}
				}
			})
		}
	})
	time.Sleep(warmup)
	heal := inject()
	time.Sleep(time.Until(start.Add(warmup + faultTime)))
	heal()
	runs.Wait()

	content, err := os.ReadFile(filepath.Join(cluster.Mount(cluster.Executors[0], "shared", client.MountOptions{}).Path, sharedFile))
	require.NoError(b, err)
	require.ElementsMatch(b, appendedLines, slices.DeleteFunc(strings.Fields(string(content)), func(line string) bool { return !strings.HasPrefix(line, "run-") }))
	b.ReportMetric(0, "ns/op")
	for kind, durations := range overheads {
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds()*1000, kind+"-p50-ms")
		b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, kind+"-p99-ms")
	}
	b.ReportMetric(slices.Max(overheads["all"]).Seconds()*1000, "max-ms")
}

func playLightRun(ctx context.Context, cluster *testcluster.Cluster, executor *node, workspace, file, line string, arrival time.Time) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, testcluster.WaitTimeout)
	defer cancel()
	mount, err := executor.Client.Mount(ctx, workspace, cluster.NewPath(), client.MountOptions{})
	if err != nil {
		return 0, err
	}
	if path := filepath.Join(mount.Path, file); file == sharedFile {
		err = appendLine(path, line)
	} else {
		err = os.WriteFile(path, []byte(line), 0o644)
	}
	if err == nil {
		_, err = executor.Client.Commit(ctx, mount.Path, client.CommitOptions{Merge: client.MergeUnion})
	}
	if err != nil {
		return 0, err
	}
	overhead := time.Since(arrival)
	return overhead, executor.Client.Unmount(ctx, mount.Path, client.UnmountOptions{})
}
