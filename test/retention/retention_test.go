//go:build integration

// Package retention measures collection and a large state on real processes. Each test runs only with its flag.
package retention

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

var (
	churnDuration = flag.Duration("churn", 0, "duration of TestChurnLevelsOff; results leave the state only after 10 minutes")
	commitCount   = flag.Int("commits", 0, "number of small commits in TestColdMountAfterSmallCommits")
	rowCount      = flag.Int("rows", 0, "number of manifest rows in TestCommitLatencyWithManyRows; each takes about 45 bytes on 3 nodes")
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

// A fileSet is a flat tree of incompressible files, so their size is also their compressed size.
type fileSet struct{ fileCount, fileBytes int }

func getFileName(index int) string { return fmt.Sprintf("file-%06d", index) }

func writeRandomFile(path string, size int, source *rand.ChaCha8) error {
	content := make([]byte, size)
	_, _ = source.Read(content)
	return os.WriteFile(path, content, 0o644)
}

func (s fileSet) writeAll(t *testing.T, directory string, source *rand.ChaCha8) string {
	for index := range s.fileCount {
		require.NoError(t, writeRandomFile(filepath.Join(directory, getFileName(index)), s.fileBytes, source))
	}
	return directory
}

func newSource(seed int) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{byte(seed)}) }

func collectAndVerify(t *testing.T, executor *testcluster.Node) (freedBytes int64) {
	freedBytes, err := executor.Client.Collect(t.Context(), "")
	require.NoError(t, err)
	problems, err := executor.Client.Verify(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, problems)
	return freedBytes
}

// measureMegabytes returns the size of the files under a node's directories that match pattern.
func measureMegabytes(t *testing.T, node *testcluster.Node, pattern string) (megabytes float64) {
	directories, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		// The node deletes files during the walk.
		_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
			if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
				megabytes += float64(info.Size()) / 1e6
			}
			return nil
		})
	}
	return megabytes
}

// commitEdit rewrites one file in a new mount, and returns how long the commit took.
func commitEdit(ctx context.Context, executor *client.Client, workspace, directory, name string, size int, source *rand.ChaCha8) (time.Duration, error) {
	if _, err := executor.Mount(ctx, workspace, directory, client.MountOptions{}); err != nil {
		return 0, err
	}
	if err := writeRandomFile(filepath.Join(directory, name), size, source); err != nil {
		return 0, err
	}
	start := time.Now()
	_, err := executor.Commit(ctx, directory, client.CommitOptions{})
	return time.Since(start), errors.Join(err, executor.Unmount(ctx, directory, client.UnmountOptions{}))
}

// TestChurnLevelsOff relies on automatic collection alone while the load runs.
func TestChurnLevelsOff(t *testing.T) {
	if *churnDuration == 0 {
		t.Skip("a measurement: set -churn")
	}
	const workspaceCount, runsPerSecond, largeFileCount, largeFileBytes = 8, 40, 10, 2 << 20
	cluster := testcluster.Start(t, testcluster.Config{
		StorageCount: 5, StorageFlags: []string{"--retention=30s"}, ExecutorFlags: []string{"--cache-size=1000000000"},
	})
	files, executor := fileSet{500, 16 << 10}, cluster.Executors[0]
	group, ctx := errgroup.WithContext(t.Context())
	limiter, start := rate.NewLimiter(runsPerSecond, 1), time.Now()
	var writtenBytes, runCount atomic.Int64
	for i := range workspaceCount {
		workspace, source := fmt.Sprint("ws", i), newSource(i)
		directory := files.writeAll(t, cluster.NewDirectory(), source)
		for index := range largeFileCount {
			require.NoError(t, writeRandomFile(filepath.Join(directory, getFileName(files.fileCount+index)), largeFileBytes, source))
		}
		cluster.Create(workspace, directory)
		group.Go(func() error {
			for random, path := rand.New(source), cluster.NewPath(); time.Since(start) < *churnDuration; runCount.Add(1) {
				index, size := random.IntN(files.fileCount), files.fileBytes
				if random.IntN(20) == 0 {
					index, size = files.fileCount+random.IntN(largeFileCount), largeFileBytes
				}
				if err := limiter.Wait(ctx); err != nil {
					return err
				}
				if _, err := commitEdit(ctx, cluster.Executors[i%2].Client, workspace, path, getFileName(index), size, source); err != nil {
					return err
				}
				writtenBytes.Add(int64(size))
			}
			return nil
		})
	}
	liveMegabytes := workspaceCount * float64(files.fileCount*files.fileBytes+largeFileCount*largeFileBytes) / 1e6
	t.Logf("live data: %.0f MB; each row has the largest value of any storage node", liveMegabytes)
	t.Log("minute   runs  written MB  packs MB  state MB  log MB  RSS MB")
	for ticks := time.Tick(time.Minute); time.Since(start) < *churnDuration && ctx.Err() == nil; {
		<-ticks
		var packs, state, log, memory float64
		for _, node := range cluster.Storage {
			packs, state = max(packs, measureMegabytes(t, node, "packs")), max(state, measureMegabytes(t, node, "raft*/state"))
			log, memory = max(log, measureMegabytes(t, node, "raft*/log")), max(memory, node.ReadMetric("process_resident_memory_bytes")/1e6)
		}
		t.Logf("%6.0f %6d %11d %9.0f %9.0f %7.0f %7.0f", time.Since(start).Minutes(), runCount.Load(), writtenBytes.Load()/1e6, packs, state, log, memory)
	}
	require.NoError(t, group.Wait())

	time.Sleep(32 * time.Second) // The retention.
	collectAndVerify(t, executor)
	for _, node := range cluster.Storage {
		// With five nodes a re-encoded pack has three data shards.
		ratio := measureMegabytes(t, node, "packs") / (liveMegabytes / 3)
		t.Logf("%s after gc: %.3f times its share of the live bytes", node.Name, ratio)
		require.Less(t, ratio, 1.25)
	}
}

func getQuantile(durations []time.Duration, fraction float64) time.Duration {
	return slices.Sorted(slices.Values(durations))[int(fraction*float64(len(durations)))].Round(10 * time.Microsecond)
}

// TestColdMountAfterSmallCommits keeps all history, as the default retention does.
func TestColdMountAfterSmallCommits(t *testing.T) {
	if *commitCount == 0 {
		t.Skip("a measurement: set -commits")
	}
	const writerCount, commitsPerMount = 16, 50
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 5})
	files, writer, reader := fileSet{4000, 12 << 10}, cluster.Executors[0], cluster.Executors[1]
	cluster.Create("edited", files.writeAll(t, cluster.NewDirectory(), newSource(0)))
	group, ctx := errgroup.WithContext(t.Context())
	for i := range writerCount {
		group.Go(func() error {
			source, path := newSource(1+i), cluster.NewPath()
			for range *commitCount / writerCount / commitsPerMount {
				_, err := writer.Client.Mount(ctx, "edited", path, client.MountOptions{})
				for n := 0; n < commitsPerMount && err == nil; n++ {
					index := i + writerCount*rand.New(source).IntN(files.fileCount/writerCount)
					if err = writeRandomFile(filepath.Join(path, getFileName(index)), 1024+rand.New(source).IntN(files.fileBytes), source); err == nil {
						_, err = writer.Client.Commit(ctx, path, client.CommitOptions{})
					}
				}
				if err := errors.Join(err, writer.Client.Unmount(ctx, path, client.UnmountOptions{})); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	head := cluster.Mount(writer, "edited", client.MountOptions{})
	cluster.Create("fresh", head.Path)
	expected, err := tree.Scan(head.Path)
	require.NoError(t, err)
	writer.Kill() // No peer can serve what storage has to.

	time.Sleep(45 * time.Second) // For the automatic compaction.
	for _, phase := range []string{"automatic compaction", "gc"} {
		if phase == "gc" {
			collectAndVerify(t, reader)
		}
		durations, fetchedBytes := map[string][]time.Duration{}, map[string]float64{}
		for range 9 {
			for _, workspace := range []string{"fresh", "edited"} {
				reader.Stop()
				reader.Wipe()
				reader.Start()
				reader.WaitReady()
				start := time.Now()
				mount := cluster.Mount(reader, workspace, client.MountOptions{})
				durations[workspace] = append(durations[workspace], time.Since(start))
				fetchedBytes[workspace] = reader.ReadMetric("snapws_fetch_bytes_total", "source=storage")
				actual, err := tree.Scan(mount.Path)
				require.NoError(t, errors.Join(err, tree.CompareListings(expected, actual), reader.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{})))
			}
		}
		for workspace, samples := range durations {
			t.Logf("after %s, %s at generation %d: best %v, median %v, worst %v, %.1f MB fetched", phase, workspace, head.Generation,
				getQuantile(samples, 0), getQuantile(samples, 0.5), getQuantile(samples, 0.99), fetchedBytes[workspace]/1e6)
		}
	}
}

// TestCommitLatencyWithManyRows fills one cluster with forks, which copy rows and share packs. It compares that
// cluster with an almost empty one, in alternation, and then wipes one of its nodes under load.
func TestCommitLatencyWithManyRows(t *testing.T) {
	if *rowCount == 0 {
		t.Skip("a measurement: set -rows")
	}
	const usedWorkspaceCount, samplesPerRound = 8, 300
	files, config := fileSet{100_000, 16}, testcluster.Config{ExecutorCount: 1}
	empty, full := testcluster.Start(t, config), testcluster.Start(t, config)
	directory, forkCount, start := files.writeAll(t, empty.NewDirectory(), newSource(0)), *rowCount/files.fileCount, time.Now()
	getName := func(cluster *testcluster.Cluster, index int) string {
		if cluster == empty {
			return "ws0"
		}
		return fmt.Sprint("ws", index*forkCount/usedWorkspaceCount)
	}
	empty.Create("ws0", directory)
	full.Create("ws0", directory)
	require.NoError(t, os.RemoveAll(directory))
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(4)
	for i := 1; i < forkCount; i++ {
		group.Go(func() error {
			_, err := full.Executors[0].Client.Fork(ctx, "ws0", fmt.Sprint("ws", i), client.ForkOptions{})
			return err
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d rows after %v; state: %.0f MB, RSS: %.0f MB", forkCount*files.fileCount, time.Since(start).Round(time.Second),
		measureMegabytes(t, full.Storage[0], "raft*/state"), full.Storage[0].ReadMetric("process_resident_memory_bytes")/1e6)

	source := newSource(1)
	commitOnce := func(cluster *testcluster.Cluster) time.Duration {
		random := rand.New(source)
		duration, err := commitEdit(t.Context(), cluster.Executors[0].Client, getName(cluster, random.IntN(usedWorkspaceCount)), cluster.NewPath(),
			getFileName(random.IntN(files.fileCount)), 1024, source)
		require.NoError(t, err)
		return duration
	}
	for round := range 4 {
		var emptySamples, fullSamples []time.Duration
		for range samplesPerRound {
			emptySamples, fullSamples = append(emptySamples, commitOnce(empty)), append(fullSamples, commitOnce(full))
		}
		t.Logf("round %d: median %v empty, %v full; p99 %v empty, %v full", round,
			getQuantile(emptySamples, 0.5), getQuantile(fullSamples, 0.5), getQuantile(emptySamples, 0.99), getQuantile(fullSamples, 0.99))
	}

	leader := full.WaitForLeader()
	wiped := full.Storage[slices.IndexFunc(full.Storage, func(node *testcluster.Node) bool { return node != leader })]
	wiped.Kill()
	wiped.Wipe()
	wiped.Start()
	var samples []time.Duration
	for start = time.Now(); len(samples) == 0 || wiped.CheckReady(t.Context()) != nil; samples = append(samples, commitOnce(full)) {
		require.Less(t, time.Since(start), 20*time.Minute, "the wiped node does not catch up")
	}
	t.Logf("the wiped node was ready after %v and %d commits: median %v, p99 %v, worst %v", time.Since(start).Round(time.Second), len(samples),
		getQuantile(samples, 0.5), getQuantile(samples, 0.99), slices.Max(samples))
	// The next commit needs the wiped node for its majority.
	leader.Kill()
	commitOnce(full)
}
