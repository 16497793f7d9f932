//go:build integration

// Package coldpath times runs on an empty executor, behind emulated links.
package coldpath

import (
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

var (
	seed              = flag.Uint64("seed", 1, "seed of the workspace and of the files that a light run reads")
	fileCount         = flag.Int("files", 80_000, "number of files in the workspace, of 25 kB on average")
	linkRate          = flag.Float64("link-rate", 80e6, "bytes per second from and to each storage node")
	roundTrip         = flag.Duration("round-trip", 2*time.Millisecond, "round-trip time to each storage node")
	usesBtrfs         = flag.Bool("btrfs-cache", false, "keep the cache on a Btrfs with data checksums, on a loop device")
	modes             = flag.String("modes", "default", "comma-separated list of default, lazy and complete")
	executorCoreCount = flag.Int("executor-cores", 4, "number of cores that the executor and the readers share")
	hasSibling        = flag.Bool("sibling", false, "also time a full read beside a cached workspace with the same files")
)

const (
	storageCount                = 5
	lightFileCount, readerCount = 100, 8
	meanFileBytes               = 25_000
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

// fixture has one executor under test. It and the readers share executorCoreCount cores, and the other nodes get the remaining ones, if any.
type fixture struct {
	*testcluster.Cluster
	executor      *testcluster.Node
	executorCores []int
	// inbound and outbound are the links of the storage nodes.
	inbound, outbound []*link
	spec              tree.Spec
	checksums         []uint32
	samples           map[string][]float64
}

func startFixture(b *testing.B) *fixture {
	f := &fixture{spec: tree.NewSpec(*seed, *fileCount, int64(*fileCount)*meanFileBytes)}
	f.Cluster = testcluster.Init(b, testcluster.Config{StorageCount: storageCount, Backend: testcluster.Overlay, ExecutorFlags: []string{"--no-peer-sharing"}})
	var allowed unix.CPUSet
	require.NoError(b, unix.SchedGetaffinity(0, &allowed))
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	f.executor, f.executorCores = f.Executors[1], cores[:min(*executorCoreCount, len(cores))]
	if otherCores := cores[len(f.executorCores):]; len(otherCores) > 0 { // The other nodes inherit this.
		testcluster.RunTool(b, "taskset", "--all-tasks", "--cpu-list", "--pid", formatCores(otherCores), strconv.Itoa(os.Getpid()))
		b.Cleanup(func() {
			testcluster.RunTool(b, "taskset", "--all-tasks", "--cpu-list", "--pid", formatCores(cores), strconv.Itoa(os.Getpid()))
		})
	}
	f.executor.Argv = append([]string{"taskset", "--cpu-list", formatCores(f.executorCores)}, f.executor.Argv...)
	for _, node := range f.Storage {
		inbound, outbound := &link{bytesPerSecond: *linkRate, delay: *roundTrip / 2}, &link{bytesPerSecond: *linkRate, delay: *roundTrip / 2}
		insertLinks(b, node, inbound, outbound)
		f.inbound, f.outbound = append(f.inbound, inbound), append(f.outbound, outbound)
	}
	f.StartAll()
	source, otherSource := f.NewPath(), f.NewPath()
	require.NoError(b, tree.Generate(otherSource, tree.NewSpec(*seed+1<<32, 100, 8e6)))
	f.Create("other", otherSource)
	require.NoError(b, tree.Generate(source, f.spec))
	f.Create("ws", source)
	if *hasSibling {
		f.Create("team/a", source)
		f.Create("team/b", source)
	}
	f.checksums = make([]uint32, f.spec.FileCount)
	require.NoError(b, f.readFiles(source, f.listAllFiles(), readerCount, func(index int, checksum uint32) bool { f.checksums[index] = checksum; return true }))
	require.NoError(b, os.RemoveAll(source))
	return f
}

func formatCores(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

// listAllFiles returns the indexes of the workspace's files in path order.
func (f *fixture) listAllFiles() []int {
	indexes, paths := make([]int, f.spec.FileCount), make([]string, f.spec.FileCount)
	for index := range indexes {
		indexes[index], paths[index] = index, f.spec.GetFile(index).Path
	}
	slices.SortFunc(indexes, func(a, b int) int { return strings.Compare(paths[a], paths[b]) })
	return indexes
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// readFiles reads the files with indexes on the executor's cores, and fails if isExpected rejects the checksum of one.
func (f *fixture) readFiles(directory string, indexes []int, threadCount int, isExpected func(index int, checksum uint32) bool) error {
	var affinity unix.CPUSet
	for _, core := range f.executorCores {
		affinity.Set(core)
	}
	var group errgroup.Group
	var startedCount atomic.Int64
	for range threadCount {
		group.Go(func() error {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread() // The end of a thread would kill the nodes that it has started.
			var previous unix.CPUSet
			if err := errors.Join(unix.SchedGetaffinity(0, &previous), unix.SchedSetaffinity(0, &affinity)); err != nil {
				return err
			}
			defer unix.SchedSetaffinity(0, &previous) //nolint:errcheck // The thread had this affinity.
			buffer := make([]byte, 256<<10)
			for next := startedCount.Add(1); next <= int64(len(indexes)); next = startedCount.Add(1) {
				path := filepath.Join(directory, f.spec.GetFile(indexes[next-1]).Path)
				checksum, err := computeChecksum(path, buffer)
				if err != nil {
					return err
				} else if !isExpected(indexes[next-1], checksum) {
					return fmt.Errorf("%q has the unexpected checksum %x", path, checksum)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func computeChecksum(path string, buffer []byte) (uint32, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	checksum := crc32.New(checksumTable)
	_, err = io.CopyBuffer(checksum, struct{ io.Reader }{file}, buffer)
	return checksum.Sum32(), err
}

func (f *fixture) verifyFiles(b *testing.B, directory string, indexes []int, threadCount int) {
	require.NoError(b, f.readFiles(directory, indexes, threadCount, func(index int, checksum uint32) bool { return checksum == f.checksums[index] }))
}

// readBusySeconds returns the processor time of the executor's cores, with that of the readers and the kernel.
func (f *fixture) readBusySeconds(b *testing.B) (seconds float64) {
	proc, err := procfs.NewDefaultFS()
	require.NoError(b, err)
	stat, err := proc.Stat()
	require.NoError(b, err)
	for _, core := range f.executorCores {
		times := stat.CPU[int64(core)]
		seconds += times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
	}
	return seconds
}

// readPageCacheBytes counts the pages of the whole machine, so its differences mean something only if that is idle.
func readPageCacheBytes(b *testing.B) float64 {
	proc, err := procfs.NewDefaultFS()
	require.NoError(b, err)
	memory, err := proc.Meminfo()
	require.NoError(b, err)
	return float64(*memory.CachedBytes + *memory.BuffersBytes)
}

// evictCache leaves the executor's segments on its disk only.
func (f *fixture) evictCache(b *testing.B) {
	paths, _ := filepath.Glob(filepath.Join(f.executor.DataDirectory, "cache", "*", "*.segment")) // The pattern is valid.
	require.NotEmpty(b, paths)
	for _, path := range paths {
		evictPages(b, path)
	}
}

func sumBytes(links []*link) (byteCount float64) {
	for _, l := range links {
		byteCount += float64(l.byteCount.Load())
	}
	return byteCount
}

// reportMedian adds a sample of the current sub-benchmark.
func (f *fixture) reportMedian(b *testing.B, unit string, value float64) {
	samples := append(f.samples[unit], value)
	slices.Sort(samples)
	f.samples[unit] = samples
	b.ReportMetric(samples[len(samples)/2], unit)
}

// measureStep reports the wall time of step, the processor time of the executor's cores, and the least time in which links could carry its bytes.
func (f *fixture) measureStep(b *testing.B, links []*link, step func()) {
	busySeconds, byteCount, start := f.readBusySeconds(b), sumBytes(links), time.Now()
	step()
	f.reportMedian(b, "wall-s", time.Since(start).Seconds())
	f.reportMedian(b, "cpu-s", f.readBusySeconds(b)-busySeconds)
	f.reportMedian(b, "link-s", (sumBytes(links)-byteCount)/(*linkRate*storageCount))
	b.ReportMetric(0, "ns/op")
}

// measureFullRead also reports the growth of the page cache for each byte of the workspace.
func (f *fixture) measureFullRead(b *testing.B, workspace, mode string, allFiles []int) {
	cachedBytes := readPageCacheBytes(b)
	f.measureStep(b, f.outbound, func() { f.verifyFiles(b, f.mountWorkspace(b, workspace, mode), allFiles, readerCount) })
	f.reportMedian(b, "pages", (readPageCacheBytes(b)-cachedBytes)/float64(f.spec.FileCount*meanFileBytes))
}

// runCLI goes through the binary under test, whose defaults may differ from those of this checkout's client.
func (f *fixture) runCLI(b *testing.B, arguments ...string) {
	output, err := exec.Command(f.Binary, append(arguments, "--socket", f.executor.Socket)...).CombinedOutput()
	require.NoError(b, err, "%s", output)
}

func (f *fixture) mountWorkspace(b *testing.B, workspace, mode string) (path string) {
	path, start := f.NewPath(), time.Now()
	arguments := []string{"mount", workspace, path}
	if mode != "default" {
		arguments = append(arguments, "--"+mode)
	}
	f.runCLI(b, arguments...)
	f.reportMedian(b, "mount-s", time.Since(start).Seconds())
	return path
}

func (f *fixture) runScenario(b *testing.B, name string, iteration func(b *testing.B)) {
	b.Run(name, func(b *testing.B) {
		f.samples = map[string][]float64{}
		for b.Loop() {
			iteration(b)
		}
	})
}

// emptyExecutor leaves an executor that has run only another workspace, so its connections and its device server exist.
func (f *fixture) emptyExecutor(b *testing.B) {
	f.executor.Wipe()
	if *usesBtrfs {
		mountBtrfsCache(b, f.executor, 32<<30)
	}
	f.executor.Restart()
	f.runCLI(b, "mount", "--lazy", "other", f.NewPath())
	f.runCLI(b, "prefetch", "other")
}

// BenchmarkColdRun times a mount and its reads, whose bytes it checks. Run it with -benchtime 3x. Each figure is a median.
func BenchmarkColdRun(b *testing.B) {
	f := startFixture(b)
	allFiles := f.listAllFiles()
	for mode := range strings.SplitSeq(*modes, ",") {
		random := rand.New(rand.NewPCG(*seed, 0))
		f.runScenario(b, mode+"/mount", func(b *testing.B) {
			f.emptyExecutor(b)
			f.measureStep(b, f.outbound, func() { f.mountWorkspace(b, "ws", mode) })
		})
		f.runScenario(b, mode+"/light", func(b *testing.B) {
			f.emptyExecutor(b)
			indexes := random.Perm(f.spec.FileCount)[:lightFileCount]
			f.measureStep(b, f.outbound, func() { f.verifyFiles(b, f.mountWorkspace(b, "ws", mode), indexes, 1) })
		})
		f.runScenario(b, mode+"/full", func(b *testing.B) {
			f.emptyExecutor(b)
			f.measureFullRead(b, "ws", mode, allFiles)
		})
		f.runScenario(b, mode+"/serial", func(b *testing.B) {
			f.emptyExecutor(b)
			f.measureStep(b, f.outbound, func() { f.verifyFiles(b, f.mountWorkspace(b, "ws", mode), allFiles, 1) })
		})
		f.runScenario(b, mode+"/late", func(b *testing.B) {
			f.emptyExecutor(b)
			path := f.mountWorkspace(b, "ws", mode)
			f.runCLI(b, "prefetch", "ws")
			time.Sleep(2 * time.Second) // The loop devices switch.
			f.measureStep(b, f.outbound, func() { f.verifyFiles(b, path, allFiles, readerCount) })
		})
		f.runScenario(b, mode+"/cached", func(b *testing.B) {
			f.emptyExecutor(b)
			f.mountWorkspace(b, "ws", mode)
			f.runCLI(b, "prefetch", "ws")
			time.Sleep(2 * time.Second)
			f.samples["mount-s"] = nil
			f.measureFullRead(b, "ws", mode, allFiles)
		})
		f.runScenario(b, mode+"/second", func(b *testing.B) {
			f.emptyExecutor(b)
			f.verifyFiles(b, f.mountWorkspace(b, "ws", mode), allFiles, readerCount)
			time.Sleep(2 * time.Second)
			f.samples["mount-s"] = nil
			f.measureFullRead(b, "ws", mode, allFiles)
		})
		f.runScenario(b, mode+"/disk", func(b *testing.B) {
			f.emptyExecutor(b)
			f.runCLI(b, "prefetch", "ws")
			f.executor.Stop() // The cached image and the page reserve end with it.
			f.executor.Restart()
			f.evictCache(b)
			f.measureFullRead(b, "ws", mode, allFiles)
		})
	}
	if *hasSibling {
		f.runScenario(b, "sibling/full", func(b *testing.B) {
			f.emptyExecutor(b)
			f.runCLI(b, "prefetch", "team/a")
			f.measureFullRead(b, "team/b", "default", allFiles)
		})
	}
	for name, getSpec := range map[string]func(seed uint64) tree.Spec{
		"commit-50MB":      func(seed uint64) tree.Spec { return tree.NewSpec(seed, 20, 50e6) },
		"commit-6000files": func(seed uint64) tree.Spec { return tree.NewSpec(seed, 6000, 50e6) },
	} {
		f.runScenario(b, name, func(b *testing.B) {
			workspace, source := "ws-"+filepath.Base(f.NewPath()), f.NewPath()
			f.Create(workspace, "")
			require.NoError(b, tree.Generate(source, getSpec(*seed<<16+uint64(len(f.samples["wall-s"]))+1)))
			path := f.Mount(f.executor, workspace, client.MountOptions{}).Path
			require.NoError(b, tree.Copy(source, path))
			f.measureStep(b, f.inbound, func() { f.runCLI(b, "commit", path) })
			require.NoError(b, tree.Compare(source, f.Mount(f.Executors[0], workspace, client.MountOptions{}).Path))
		})
	}
}
