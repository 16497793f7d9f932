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

// stepTimer collects the durations of a benchmark's named steps.
type stepTimer struct {
	b         *testing.B
	durations map[string][]time.Duration
}

func newStepTimer(b *testing.B) stepTimer { return stepTimer{b, map[string][]time.Duration{}} }

func (s stepTimer) measureStep(step string, call func() error) {
	start := time.Now()
	require.NoError(s.b, call())
	s.durations[step] = append(s.durations[step], time.Since(start))
}

func (s stepTimer) reportMedians() {
	for step, samples := range s.durations {
		slices.Sort(samples)
		s.b.ReportMetric(samples[len(samples)/2].Seconds()*1000, step+"-ms")
	}
}

// BenchmarkRoundTrip reports the median time of each step of a run that changes one small file, on a warm executor.
func BenchmarkRoundTrip(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Config{StorageCount: 5, ExecutorCount: 1})
	cluster.Create("ws", "")
	executor := cluster.Executors[0]
	timer := newStepTimer(b)
	for count := 0; b.Loop(); count++ {
		path := cluster.NewPath()
		timer.measureStep("mount", func() error {
			_, err := executor.Client.Mount(b.Context(), "ws", path, client.MountOptions{})
			return err
		})
		require.NoError(b, os.WriteFile(filepath.Join(path, "note"), fmt.Append(nil, count), 0o644))
		timer.measureStep("commit", func() error {
			_, err := executor.Client.Commit(b.Context(), path, plain)
			return err
		})
		timer.measureStep("unmount", func() error { return executor.Client.Unmount(b.Context(), path, client.UnmountOptions{}) })
	}
	timer.reportMedians()
}
