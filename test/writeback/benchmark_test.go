package writeback

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// BenchmarkRoundTrip reports the median time of each step of a run that changes one small file, on a warm executor.
func BenchmarkRoundTrip(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Config{StorageCount: 5, ExecutorCount: 1})
	cluster.Create("ws", "")
	executor := cluster.Executors[0]
	durations := map[string][]time.Duration{}
	measure := func(step string, call func() error) {
		start := time.Now()
		require.NoError(b, call())
		durations[step] = append(durations[step], time.Since(start))
	}
	for count := 0; b.Loop(); count++ {
		path := cluster.NewPath()
		measure("mount", func() error {
			_, err := executor.Client.Mount(b.Context(), "ws", path, client.MountOptions{})
			return err
		})
		require.NoError(b, os.WriteFile(filepath.Join(path, "note"), fmt.Append(nil, count), 0o644))
		measure("commit", func() error {
			_, err := executor.Client.Commit(b.Context(), path, plain)
			return err
		})
		measure("unmount", func() error { return executor.Client.Unmount(b.Context(), path, client.UnmountOptions{}) })
	}
	for step, samples := range durations {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2].Seconds()*1000, step+"-ms")
	}
}
