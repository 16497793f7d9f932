//go:build integration

package coldpath

import (
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/dev/bench"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

var (
	executorCount = flag.Int("executors", 6, "number of executors in BenchmarkProfile and BenchmarkBurst, each with four cores of its own")
	traffic       = flag.String("traffic", "--workspaces 12 --mean-size 500MB --rate 4 --warmup 0s --duration 30s --placement random",
		"flags of `snapws bench` in BenchmarkProfile")
	burstRunCount = flag.Int("runs", 150, "number of runs in BenchmarkBurst")
)

// fleet has executors with cores of their own, and a link from each node to each of them. The remaining cores run storage, the links and the importer.
type fleet struct {
	*testcluster.Cluster
	importer  *testcluster.Node
	executors []*testcluster.Node
	// storageLinks carry what storage sends to executors.
	storageLinks []*link
}

func getExecutorCores(index int) string {
	return fmt.Sprintf("%d-%d", index**executorCoreCount, (index+1)**executorCoreCount-1)
}

func startFleet(b *testing.B) *fleet {
	require.Greater(b, runtime.NumCPU(), *executorCount**executorCoreCount, "number of cores")
	f := &fleet{Cluster: testcluster.Init(b, testcluster.Config{StorageCount: storageCount, ExecutorCount: *executorCount + 1, Backend: testcluster.Overlay})}
	f.executors, f.importer = f.Executors[:*executorCount], f.Executors[*executorCount]
	f.importer.Argv = append(f.importer.Argv, "--no-peer-sharing")
	pinProcess := func(firstCore int) {
		testcluster.RunTool(b, "taskset", "--all-tasks", "--cpu-list", "--pid", fmt.Sprintf("%d-%d", firstCore, runtime.NumCPU()-1), strconv.Itoa(os.Getpid()))
	}
	pinProcess(*executorCount * *executorCoreCount)
	b.Cleanup(func() { pinProcess(0) })
	for _, node := range slices.Concat(f.Storage, f.executors) {
		var inbound, outbound []*link
		for range f.executors {
			inbound = append(inbound, &link{bytesPerSecond: *linkRate, delay: *roundTrip / 2})
			outbound = append(outbound, &link{bytesPerSecond: *linkRate, delay: *roundTrip / 2})
		}
		if slices.Contains(f.Storage, node) {
			f.storageLinks = append(f.storageLinks, outbound...)
		}
		insertProxy(b, node, func(callerCore int) (*link, *link) {
			if index := callerCore / *executorCoreCount; index < len(inbound) {
				return inbound[index], outbound[index]
			}
			return &link{bytesPerSecond: 1e12, delay: *roundTrip / 2}, &link{bytesPerSecond: 1e12, delay: *roundTrip / 2}
		})
	}
	for index, executor := range f.executors {
		executor.Argv = append([]string{"taskset", "--cpu-list", getExecutorCores(index)}, executor.Argv...)
	}
	f.StartAll()
	return f
}

// runOnExecutor runs the binary under test on the cores of the executor with index.
func (f *fleet) runOnExecutor(index int, arguments ...string) error {
	output, err := exec.Command("taskset", slices.Concat([]string{"--cpu-list", getExecutorCores(index), f.Binary}, arguments)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, output)
	}
	return nil
}

// BenchmarkProfile plays a trace of `snapws bench` on empty executors, and reports its overheads. Run it with -benchtime 1x.
func BenchmarkProfile(b *testing.B) {
	f := startFleet(b)
	flags := append(strings.Fields(*traffic), "--seed", fmt.Sprint(*seed), "--scratch-dir", f.NewDirectory())
	testcluster.RunTool(b, f.Binary, slices.Concat([]string{"bench", "setup", "--socket", f.importer.Socket}, flags)...)
	f.importer.Stop()
	var players errgroup.Group
	var recordPaths []string
	startTime := strconv.FormatInt(time.Now().Unix()+2, 10)
	for index, executor := range f.executors {
		recordPaths = append(recordPaths, f.NewPath())
		arguments := []string{"bench", "play", recordPaths[index], "--socket", executor.Socket, "--start-at", startTime}
		players.Go(func() error {
			return f.runOnExecutor(index, slices.Concat(arguments, flags, []string{"--shard", fmt.Sprintf("%d/%d", index, len(f.executors))})...)
		})
	}
	require.NoError(b, players.Wait())
	b.ReportMetric(sumBytes(f.storageLinks)/1e9, "storage-GB")
	f.importer.Restart()
	arguments := append([]string{"bench", "report", "--json", "--socket", f.importer.Socket, "--scratch-dir", f.NewDirectory()}, recordPaths...)
	output, err := testcommand.LogErrors(b, exec.Command(f.Binary, arguments...)).Output()
	require.NoError(b, err, "%.3000s", output)
	var report bench.Report
	require.NoError(b, json.Unmarshal(output, &report))
	for name, distribution := range map[string]bench.Distribution{"all": report.Overhead, "light": report.Light, "search": report.Search} {
		b.ReportMetric(float64(distribution.Count), name+"-runs")
		b.ReportMetric(float64(distribution.P50), name+"-p50-ms")
		b.ReportMetric(float64(distribution.P99), name+"-p99-ms")
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkBurst starts light runs on one workspace at once, on empty executors, and checks their bytes. Run it with -benchtime 1x.
func BenchmarkBurst(b *testing.B) {
	f := startFleet(b)
	spec, source := tree.NewSpec(*seed, *fileCount, int64(*fileCount)*meanFileBytes), f.NewPath()
	require.NoError(b, tree.Generate(source, spec))
	testcluster.RunTool(b, f.Binary, "create", "ws", "--from", source, "--socket", f.importer.Socket)
	random, paths, checksums := rand.New(rand.NewPCG(*seed, 0)), make([][]string, *burstRunCount), map[string]uint32{}
	for run := range paths {
		for range lightFileCount {
			path := spec.GetFile(random.IntN(spec.FileCount)).Path
			content, err := os.ReadFile(filepath.Join(source, path))
			require.NoError(b, err)
			paths[run], checksums[path] = append(paths[run], path), crc32.Checksum(content, checksumTable)
		}
	}
	var runs errgroup.Group
	mountSeconds, runSeconds, start := make([]float64, len(paths)), make([]float64, len(paths)), time.Now()
	for run := range paths {
		index, directory := run%len(f.executors), f.NewPath()
		runs.Go(func() error {
			err := f.runOnExecutor(index, "mount", "ws", directory, "--socket", f.executors[index].Socket)
			mountSeconds[run] = time.Since(start).Seconds()
			buffer := make([]byte, 256<<10)
			for position := 0; position < len(paths[run]) && err == nil; position++ {
				var checksum uint32
				if checksum, err = computeChecksum(filepath.Join(directory, paths[run][position]), buffer); err == nil && checksum != checksums[paths[run][position]] {
					err = fmt.Errorf("%q has the unexpected checksum %x", paths[run][position], checksum)
				}
			}
			runSeconds[run] = time.Since(start).Seconds()
			return err
		})
	}
	require.NoError(b, runs.Wait())
	b.ReportMetric(slices.Max(mountSeconds), "slowest-mount-s")
	b.ReportMetric(slices.Max(runSeconds), "slowest-run-s")
	var receivedBytes float64
	for _, executor := range f.executors {
		testcluster.WaitUntil(b, "the background download has ended", func() bool {
			mounts, err := executor.Client.ListMounts(b.Context())
			return err == nil && mounts[0].Complete
		})
		receivedBytes += executor.ReadMetric("snapws_fetch_bytes_total")
	}
	b.ReportMetric(time.Since(start).Seconds(), "complete-s")
	b.ReportMetric(sumBytes(f.storageLinks)/(receivedBytes/float64(len(f.executors))), "storage-copies")
	b.ReportMetric(0, "ns/op")
}
