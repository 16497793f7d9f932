//go:build integration

package fanout

import (
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

var fileCount = flag.Int("files", 80_000, "number of files, of 25 kB on average, in BenchmarkColdMount")

// BenchmarkColdMount times a mount on an empty executor and then reads: of 100 scattered files on one thread, or of all on eight.
func BenchmarkColdMount(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Config{ExecutorCount: 4, Backend: testcluster.Overlay, ExecutorFlags: []string{"--prefer-peers"}})
	holder, executor := cluster.Executors[0], cluster.Executors[3] // They share a zone.
	spec, source := tree.NewSpec(1, *fileCount, int64(*fileCount)*25_000), cluster.NewPath()
	require.NoError(b, tree.Generate(source, spec))
	cluster.Create("ws", source)
	require.NoError(b, os.RemoveAll(source))

	readFiles := func(b *testing.B, directory string, count, threadCount int) {
		var group errgroup.Group
		group.SetLimit(threadCount)
		for index := range count {
			expected := spec.GetFile(index * *fileCount / count)
			group.Go(func() error {
				file, err := os.Open(filepath.Join(directory, expected.Path))
				if err != nil {
					return err
				}
				defer file.Close()
				if size, err := io.Copy(io.Discard, file); err != nil || size != expected.Size {
					return fmt.Errorf("read %d of %d bytes of %q: %w", size, expected.Size, expected.Path, err)
				}
				return nil
			})
		}
		require.NoError(b, group.Wait())
	}
	for _, origin := range []string{"peer", "storage"} {
		if origin == "peer" {
			_, err := holder.Client.Prefetch(b.Context(), "ws")
			require.NoError(b, err)
		} else {
			holder.Wipe()
		}
		for _, isComplete := range []bool{false, true} {
			for _, reads := range []struct{ count, threadCount int }{{100, 1}, {*fileCount, 8}} {
				b.Run(fmt.Sprintf("from=%s/complete=%t/files=%d", origin, isComplete, reads.count), func(b *testing.B) {
					var mountTime time.Duration
					for b.Loop() {
						b.StopTimer()
						executor.Wipe()
						executor.Restart()
						b.StartTimer()
						start := time.Now()
						mount := cluster.Mount(executor, "ws", client.MountOptions{Complete: isComplete, Lazy: !isComplete})
						mountTime += time.Since(start)
						readFiles(b, mount.Path, reads.count, reads.threadCount)
					}
					b.ReportMetric(mountTime.Seconds()/float64(b.N), "mount-s")
					b.ReportMetric(executor.ReadMetric("process_cpu_seconds_total"), "cpu-s")
					b.ReportMetric(executor.ReadMetric("process_resident_memory_bytes")/1e6, "rss-MB")
					b.ReportMetric(executor.ReadMetric("snapws_fetch_bytes_total")/1e6, "fetched-MB")
				})
			}
		}
	}
}

// BenchmarkExecutorMemory reports an executor's peak memory in a cold 3 GB mount, and its idle memory with 300 more workspaces cached.
func BenchmarkExecutorMemory(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Config{Backend: testcluster.Overlay})
	importer, executor := cluster.Executors[0], cluster.Executors[1]
	for workspace, spec := range map[string]tree.Spec{"large": tree.NewSpec(1, 80_000, 3e9), "small": tree.NewSpec(2, 2000, 5e6)} {
		source := cluster.NewPath()
		require.NoError(b, tree.Generate(source, spec))
		cluster.Create(workspace, source)
		require.NoError(b, os.RemoveAll(source))
	}
	mountOnce := func(workspace string) {
		mount := cluster.Mount(executor, workspace, client.MountOptions{Complete: true})
		require.NoError(b, executor.Client.Unmount(b.Context(), mount.Path, client.UnmountOptions{}))
	}
	mountOnce("large")
	status := readProcessFile(b, executor, "status")
	var peakKilobytes float64
	_, err := fmt.Sscanf(status[strings.Index(status, "VmHWM:"):], "VmHWM: %f", &peakKilobytes)
	require.NoError(b, err)
	for index := range 300 {
		_, err := importer.Client.Fork(b.Context(), "small", fmt.Sprint("fork", index), client.ForkOptions{})
		require.NoError(b, err)
		mountOnce(fmt.Sprint("fork", index))
	}
	b.ReportMetric(peakKilobytes*1024/1e6, "peak-MB")
	b.ReportMetric(executor.ReadMetric("process_resident_memory_bytes")/1e6, "active-MB")
	time.Sleep(20 * time.Second)
	b.ReportMetric(executor.ReadMetric("process_resident_memory_bytes")/1e6, "idle-MB")
}
