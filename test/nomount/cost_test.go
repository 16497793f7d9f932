package nomount

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

var isLarge = flag.Bool("large", false, "read from 2 GB in 80,000 files")

// createGenerated creates the workspace "ws" on the first executor, and returns its files of at most 16 KiB.
func createGenerated(t testing.TB, cluster *testcluster.Cluster) (smallFiles []tree.File) {
	spec, source := tree.NewSpec(1, 500, 8_000_000), cluster.NewDirectory()
	if *isLarge {
		spec = tree.Large(1)
	}
	require.NoError(t, tree.Generate(source, spec))
	cluster.Create("ws", source)
	require.NoError(t, os.RemoveAll(source))
	for index := range spec.FileCount {
		if file := spec.GetFile(index); file.Size > 0 && file.Size <= 16<<10 {
			smallFiles = append(smallFiles, file)
		}
	}
	return smallFiles
}

func requireFile(t testing.TB, executor *testcluster.Node, file tree.File) {
	var expected, actual bytes.Buffer
	_, _ = file.WriteTo(&expected) // A buffer takes everything.
	_, err := executor.Client.ReadFile(t.Context(), "ws", file.Path, &actual, client.ReadOptions{})
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected.Bytes(), actual.Bytes()), file.Path)
}

func readFetchedBytes(executor *testcluster.Node) float64 {
	return executor.ReadMetric("snapws_fetch_bytes_total") + executor.ReadMetric("snapws_fetch_manifest_bytes_total")
}

func TestColdReadFetchesOnlyItsFile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	cold, files := cluster.Executors[1], createGenerated(t, cluster)
	file := slices.MaxFunc(files, func(a, b tree.File) int { return int(a.Size - b.Size) })
	requireFile(t, cold, file)
	assert.Less(t, readFetchedBytes(cold), 1e6)
	assert.Zero(t, cold.ReadMetric("snapws_fetch_manifest_bytes_total"))
	assert.Less(t, cold.ReadMetric("snapws_cache_bytes"), float64(file.Size)) // An empty cache has a few bytes of its own.
}

func reportQuantiles(b *testing.B, name string, samples []time.Duration) {
	slices.Sort(samples)
	b.ReportMetric(samples[len(samples)/2].Seconds()*1000, name+"-p50-ms")
	b.ReportMetric(samples[len(samples)*99/100].Seconds()*1000, name+"-p99-ms")
}

// BenchmarkFileCalls alternates a commit of one file on a warm mount, a cat on an executor that has nothing of the workspace, and a put.
func BenchmarkFileCalls(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Config{StorageCount: 5})
	warm, cold, files := cluster.Executors[0], cluster.Executors[1], createGenerated(b, cluster)
	mount := cluster.Mount(warm, "ws", client.MountOptions{})
	durations := map[string][]time.Duration{}
	measure := func(name string, call func()) {
		start := time.Now()
		call()
		durations[name] = append(durations[name], time.Since(start))
	}
	for count := 0; b.Loop(); count++ {
		var result client.CommitResult
		err := os.WriteFile(filepath.Join(mount.Path, "note"), fmt.Append(nil, count), 0o644)
		require.NoError(b, err)
		measure("commit", func() { result, err = warm.Client.Commit(b.Context(), mount.Path, client.CommitOptions{}) })
		require.NoError(b, err)
		measure("cat", func() { requireFile(b, cold, files[(count+1)*7919%len(files)]) })
		measure("put", func() {
			options := client.PutOptions{BaseGeneration: result.Generation, GenerationID: result.GenerationID}
			_, err = warm.Client.Put(b.Context(), "ws", "put", bytes.NewReader(fmt.Append(nil, count)), options)
		})
		require.NoError(b, err)
	}
	b.ReportMetric(durations["cat"][0].Seconds()*1000, "first-cat-ms")
	b.ReportMetric(readFetchedBytes(cold)/float64(b.N), "fetched-B/cat")
	for name, samples := range durations {
		reportQuantiles(b, name, samples)
	}
}

// BenchmarkWatch commits 20 times a second, and reports how long after a commit's result each watcher of another executor has its event.
func BenchmarkWatch(b *testing.B) {
	for _, watcherCount := range []int{1, 150} {
		b.Run(fmt.Sprint(watcherCount), func(b *testing.B) {
			cluster := testcluster.Start(b, testcluster.Config{StorageCount: 5})
			cluster.Create("ws", "")
			watchOptions := client.WatchOptions{After: new(uint64(1)), GenerationID: testcluster.GetGenerationID(b, cluster.Executors[0].Client, "ws", 1)}
			ctx, cancel := context.WithCancel(b.Context())
			var watchers sync.WaitGroup
			defer watchers.Wait()
			defer cancel()
			arrivals := make(chan time.Time, watcherCount)
			for range watcherCount {
				watchers.Go(func() {
					for _, err := range cluster.Executors[1].Client.Watch(ctx, "ws", watchOptions) {
						if err == nil {
							arrivals <- time.Now()
						}
					}
				})
			}
			readCosts := func() (processorSeconds, pollCount float64) {
				for _, node := range cluster.Storage {
					pollCount += node.ReadMetric("snapws_storage_request_duration_seconds", "method=PollChanges")
				}
				return cluster.Executors[1].ReadMetric("process_cpu_seconds_total"), pollCount
			}
			time.Sleep(time.Second)
			startSeconds, startCount := readCosts()
			var delays []time.Duration
			for generation := uint64(1); b.Loop(); generation++ {
				_, err := cluster.Executors[0].Client.Put(ctx, "ws", "note", bytes.NewReader(fmt.Append(nil, generation)),
					testcluster.GetPutOptions(b, cluster.Executors[0].Client, "ws", generation))
				require.NoError(b, err)
				committed := time.Now()
				for range watcherCount {
					delays = append(delays, (<-arrivals).Sub(committed))
				}
				time.Sleep(50 * time.Millisecond)
			}
			endSeconds, endCount := readCosts()
			reportQuantiles(b, "delay", delays)
			b.ReportMetric((endSeconds-startSeconds)*1000/float64(b.N), "executor-cpu-ms/commit")
			b.ReportMetric((endCount-startCount)/float64(b.N), "polls/commit")
		})
	}
}
