//go:build integration

// Package warmrun bounds the work of runs whose workspace is cached, and tests an executor with many of them.
package warmrun

import (
	"bufio"
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/mountrefs"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

// fixture has a workspace "ws", whose 200 files take 800 KiB of the cache.
type fixture struct {
	*testcluster.Cluster
	t        *testing.T
	executor *testcluster.Node
}

func startFixture(t *testing.T, executorCount int) *fixture {
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Overlay, StorageCount: 1, ExecutorCount: executorCount})
	source := cluster.NewDirectory()
	for index := range 200 {
		require.NoError(t, os.WriteFile(filepath.Join(source, strconv.Itoa(index)), []byte(rand.Text()), 0o644))
	}
	cluster.Create("ws", source)
	return &fixture{cluster, t, cluster.Executors[0]}
}

// editFile makes one run.
func (f *fixture) editFile() {
	_, err := f.executor.Client.Run(f.t.Context(), "ws", client.RunOptions{ScratchDirectory: f.NewDirectory()}, func(_ context.Context, mount client.Mount) error {
		return os.WriteFile(filepath.Join(mount.Path, "0"), []byte(rand.Text()), 0o644)
	})
	require.NoError(f.t, err)
}

func (f *fixture) getProcessID() int {
	processID, err := pidfile.GetHolder(f.executor.PIDFile)
	require.NoError(f.t, err)
	return processID
}

// traceExecutor returns strace's record of the executor's calls of systemCalls during action.
func (f *fixture) traceExecutor(systemCalls string, action func()) []byte {
	outputPath := f.NewPath()
	tracer := exec.CommandContext(f.t.Context(), "strace", "-f", "-y", "-e", "trace="+systemCalls, "-o", outputPath, "-p", strconv.Itoa(f.getProcessID()))
	messages, err := tracer.StderrPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, tracer.Start())
	message, err := bufio.NewReader(messages).ReadString('\n')
	require.NoError(f.t, err)
	require.Contains(f.t, message, "attached")
	action()
	require.NoError(f.t, tracer.Process.Signal(os.Interrupt))
	_ = tracer.Wait() // It reports the signal.
	trace, err := os.ReadFile(outputPath)
	require.NoError(f.t, err)
	return trace
}

// countCommands counts the log entries that executors have proposed, without the periodic renewals.
func (f *fixture) countCommands() int {
	const name = "snapws_storage_results_total"
	renewalCount := f.Storage[0].ReadMetric(name, "operation=renew_session")
	return int(f.Storage[0].ReadMetric(name) - renewalCount)
}

func countMatches(trace []byte, pattern string) int {
	return len(regexp.MustCompile(pattern).FindAll(trace, -1))
}

// Each bound counts only what the runs cause, and is below the figure with one more of its kind for each run.
func TestWarmRunDoesBoundedWork(t *testing.T) {
	const runCount, maxTailBytes = 20, 1 << 20
	f, startTime := startFixture(t, 1), time.Now()
	for range 3 {
		f.editFile()
	}
	hashedBytes, commandCount := f.executor.ReadMetric("snapws_cache_verified_bytes_total"), f.countCommands()
	trace := f.traceExecutor("fsync,fdatasync,syncfs,openat", func() {
		for range runCount {
			f.editFile()
		}
	})
	// The delayed scrub hashes the tail at most once a minute.
	hashedBytes = f.executor.ReadMetric("snapws_cache_verified_bytes_total") - hashedBytes
	require.Less(t, int(hashedBytes), int(1+time.Since(startTime)/time.Minute)*maxTailBytes, "hashed bytes")
	// A run opens its mount, commits, and closes the mount.
	require.Less(t, f.countCommands()-commandCount, 4*runCount, "log entries")
	require.LessOrEqual(t, countMatches(trace, `syncfs\(`), int(time.Since(startTime)/(10*time.Second)), "syncs of the pool, of which the runs need one in 10 s")
	otherSyncCount := countMatches(trace, `sync\(`)
	for pattern, maxCountPerRun := range map[string]int{
		// The mount store: the record, the pending commit, the acknowledgement and the deletion, and the result if its timer fires first.
		`/state/\d+\.log`: 5,
		// The file and its directory.
		`/upper(/0)?`: 2,
		// The mount's beginning and end.
		`/overlay/mounts(/\w+)?`: 2,
	} {
		syncCount := countMatches(trace, `sync\(\d+<[^>]*`+pattern+`>`)
		require.Positive(t, syncCount, pattern)
		require.Less(t, syncCount, (maxCountPerRun+1)*runCount, pattern)
		otherSyncCount -= syncCount
	}
	require.Less(t, otherSyncCount, runCount, "syncs of other files")
	if _, err := mountrefs.Open(); err != nil {
		t.Skip("unmounts must scan /proc:", err)
	}
	// A reference that the kernel drops late can cause a scan, which lists /proc once or twice.
	require.Less(t, countMatches(trace, `"/proc", `), runCount, "listings of /proc")
}

func TestSmallRebaseDoesNotSyncThePool(t *testing.T) {
	const rebaseCount = 8
	f, startTime := startFixture(t, 1), time.Now()
	path := f.Mount(f.executor, "ws", client.MountOptions{}).Path
	require.NoError(t, os.WriteFile(filepath.Join(path, "own"), []byte("own"), 0o644))
	trace := f.traceExecutor("syncfs,fsync,fsconfig,bpf", func() {
		for range rebaseCount {
			f.editFile()
			_, err := f.executor.Client.Rebase(t.Context(), path, client.RebaseOptions{})
			require.NoError(t, err)
		}
	})
	require.Less(t, countMatches(trace, `syncfs\(`), rebaseCount+int(time.Since(startTime)/(10*time.Second)), "syncs of the pool")
	require.GreaterOrEqual(t, countMatches(trace, `fsync\(\d+<[^>]*/upper/own>`), rebaseCount)
	require.Zero(t, countMatches(trace, `prog_name="snapws_refs"`), "loads of the program that counts references")
	if _, err := mountrefs.Open(); err != nil {
		t.Skip("a rebase must freeze the overlay:", err)
	}
	// A freeze syncs the pool, and prepares its reversal first. A reference that the kernel drops late can cause one.
	require.Less(t, countMatches(trace, `FSCONFIG_SET_FLAG, "rw"`), rebaseCount, "freezes")
}
