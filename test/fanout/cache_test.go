//go:build integration

package fanout

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

var trafficDuration = flag.Duration("duration", 5*time.Second, "length of the traffic against a small cache")

// measureDisk returns the allocated bytes under directory, without entering other file systems.
func measureDisk(directory string) (total int64) {
	var root syscall.Stat_t
	_ = syscall.Stat(directory, &root)
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if info != nil && info.Sys().(*syscall.Stat_t).Dev != root.Dev {
			return filepath.SkipDir
		}
		if err == nil { // Otherwise it was deleted meanwhile.
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return total
}

func readProcessFile(t testing.TB, node *testcluster.Node, name string) string {
	processID, err := os.ReadFile(node.PIDFile)
	require.NoError(t, err)
	content, err := os.ReadFile(fmt.Sprintf("/proc/%s/%s", bytes.TrimSpace(processID), name))
	require.NoError(t, err)
	return string(content)
}

// readWrittenBytes returns all that a process has written, to sockets and to files.
func readWrittenBytes(t *testing.T, node *testcluster.Node) (written int64) {
	_, err := fmt.Sscanf(readProcessFile(t, node, "io"), "rchar: %d\nwchar: %d", new(int64), &written)
	require.NoError(t, err)
	return written
}

func TestAppendToALargeFileMovesOneChunk(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{})
	writer, reader, source := cluster.Executors[0], cluster.Executors[1], cluster.NewDirectory()
	// The last chunk is incompressible and nearly full, which is the worst case.
	require.NoError(t, tree.WriteFile(source, tree.File{Path: "large", Mode: 0o644, Modified: time.Now(), Content: tree.Content{Seed: 1, Size: 200_000_000}}))
	cluster.Create("ws", source)
	_, err := reader.Client.Prefetch(t.Context(), "ws")
	require.NoError(t, err)
	mount := cluster.Mount(writer, "ws", client.MountOptions{Lazy: true})
	file, err := os.OpenFile(filepath.Join(mount.Path, "large"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = file.WriteString("one more line\n")
	require.NoError(t, err)
	require.NoError(t, file.Close())

	getReceived := func() float64 {
		return reader.ReadMetric("snapws_fetch_bytes_total") + reader.ReadMetric("snapws_fetch_manifest_bytes_total")
	}
	receivedBefore, writtenBefore := getReceived(), readWrittenBytes(t, writer)
	_, err = writer.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.NoError(t, err)
	written := readWrittenBytes(t, writer) - writtenBefore
	require.NoError(t, tree.Compare(mount.Path, cluster.Mount(reader, "ws", client.MountOptions{Lazy: true}).Path))
	received := getReceived() - receivedBefore
	t.Logf("the commit wrote %d bytes to sockets and files; the stale executor received %.0f", written, received)
	require.Less(t, written, int64(1e6))
	require.Positive(t, received)
	require.Less(t, received, 1e6)
}

func TestMountsShareTheCache(t *testing.T) {
	const mountCount = 150
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Overlay})
	executor, source := cluster.Executors[1], cluster.NewPath()
	require.NoError(t, tree.Generate(source, tree.Small(1)))
	cluster.Create("ws", source)
	_, err := executor.Client.Prefetch(t.Context(), "ws")
	require.NoError(t, err)
	before, fetched := measureDisk(executor.DataDirectory), executor.ReadMetric("snapws_fetch_bytes_total")
	var last client.Mount
	for range mountCount {
		last = cluster.Mount(executor, "ws", client.MountOptions{Lazy: true})
	}
	require.NoError(t, tree.Compare(source, last.Path))
	perMount := (measureDisk(executor.DataDirectory) - before) / mountCount
	t.Logf("%d bytes of disk per mount", perMount)
	require.Less(t, perMount, int64(1e6))
	require.Equal(t, fetched, executor.ReadMetric("snapws_fetch_bytes_total"))
}

func TestSmallCacheStaysWithinItsLimit(t *testing.T) {
	const workspaceCount, meanSize = 300, 1_000_000
	const limit = workspaceCount * meanSize / 10
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 6, ExecutorFlags: []string{"--cache-size=" + strconv.Itoa(limit)}})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	var peak int64
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, executor := range cluster.Executors {
				// One walk can count both an evicted workspace and its replacement.
				directory := filepath.Join(executor.DataDirectory, "cache")
				peak = max(peak, min(measureDisk(directory), measureDisk(directory), measureDisk(directory)))
			}
		}
	})
	output, exitCode := cluster.RunCLI(cluster.Executors[0], "bench", "--dir", cluster.Directory, "--placement", "random", "--rate", "30",
		"--workspaces", strconv.Itoa(workspaceCount), "--mean-size", strconv.Itoa(meanSize),
		"--run-time", "300ms", "--warmup", "0s", "--duration", trafficDuration.String())
	cancel()
	group.Wait()
	t.Logf("peak cache size: %d of %d bytes\n%s", peak, limit, output)
	require.Zero(t, exitCode)
	require.LessOrEqual(t, peak, int64(limit))
	require.NotZero(t, sumMetric(cluster.Executors, "snapws_cache_evicted_bytes_total"))
}

func TestRunningMountCommitsAfterTheCacheWasDeleted(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend})
		executor, source := cluster.Executors[1], cluster.NewPath()
		require.NoError(t, tree.Generate(source, tree.NewSpec(1, 200, 5_000_000)))
		cluster.Create("ws", source)
		mount := cluster.Mount(executor, "ws", client.MountOptions{Lazy: true})
		for _, isDown := range []bool{false, true} {
			if isDown {
				executor.Kill()
			}
			testcluster.WaitUntil(t, "the cache is deleted", func() bool { // A download can add a file during the deletion.
				return os.RemoveAll(filepath.Join(executor.DataDirectory, "cache")) == nil
			})
			if isDown {
				executor.Restart()
			}
			require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "note"), []byte(fmt.Sprint(isDown)), 0o644))
			_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
			require.NoError(t, err)
			require.NoError(t, tree.Compare(mount.Path, cluster.Mount(executor, "ws", client.MountOptions{Lazy: true}).Path))
		}
	})
}
