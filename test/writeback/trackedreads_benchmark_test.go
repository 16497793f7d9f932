package writeback

import (
	"flag"
	"maps"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

var searchedBytes = flag.Int64("searched-bytes", tree.Large(0).TotalBytes, "the size of the 80,000 files of BenchmarkTrackedSearch")

// BenchmarkTrackedSearch alternates new mounts with and without tracked reads. Each runs ripgrep over cached files, and then check.
func BenchmarkTrackedSearch(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	source, executor := cluster.NewDirectory(), cluster.Executors[0].Client
	require.NoError(b, tree.Generate(source, tree.NewSpec(1, tree.Large(0).FileCount, *searchedBytes)))
	cluster.Create("w", source)
	for _, threadCount := range []string{"1", "4", "12"} {
		b.Run("threads="+threadCount, func(b *testing.B) {
			durations := map[string][]time.Duration{}
			measure := func(name string, step func() error) {
				start := time.Now()
				require.NoError(b, step())
				durations[name] = append(durations[name], time.Since(start))
			}
			search := func(mode string, globs ...string) {
				path := cluster.NewPath()
				measure(mode+"-mount", func() error {
					_, err := executor.Mount(b.Context(), "w", path, client.MountOptions{TrackReads: globs})
					return err
				})
				measure(mode+"-search", exec.Command("rg", "--no-ignore", "--count", "--threads", threadCount, "zq", path).Run)
				measure(mode+"-check", func() error { _, err := executor.Check(b.Context(), path); return err })
				require.NoError(b, executor.Unmount(b.Context(), path, client.UnmountOptions{}))
				time.Sleep(500 * time.Millisecond) // The kernel frees the overlay's inodes.
			}
			search("off")
			clear(durations)
			for b.Loop() {
				search("off")
				search("on", "**")
			}
			for _, name := range slices.Sorted(maps.Keys(durations)) {
				slices.Sort(durations[name])
				b.ReportMetric(durations[name][len(durations[name])/2].Seconds()*1000, name+"-ms")
			}
		})
	}
}
