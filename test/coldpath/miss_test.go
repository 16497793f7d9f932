//go:build integration

package coldpath

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

var executorBinaries = flag.String("executor-binaries", "", "comma-separated executables that BenchmarkMisses alternates between, as the executor")

// listWalkedFiles returns the indexes of the files of directory in the order of a walker that has a stack of directories.
func (f *fixture) listWalkedFiles(b *testing.B, directory string) (indexes []int) {
	indexesByPath := make(map[string]int, f.spec.FileCount)
	for index := range f.spec.FileCount {
		indexesByPath[f.spec.GetFile(index).Path] = index
	}
	require.NoError(b, tree.Walk(directory, func(path string, _ fs.DirEntry) error {
		if index, found := indexesByPath[path]; found {
			indexes = append(indexes, index)
		}
		return nil
	}))
	return indexes
}

// BenchmarkMisses logs the reads of cold runs, without their mounts. Run it with -v -benchtime 5x.
func BenchmarkMisses(b *testing.B) {
	f, source := startFixture(b), b.TempDir()
	require.NoError(b, tree.Generate(source, f.spec))
	f.Create("neighbor", source)
	require.NoError(b, os.RemoveAll(source))
	binaries, binaryIndex := []string{f.Binary}, slices.Index(f.executor.Argv, f.Binary)
	if *executorBinaries != "" {
		binaries = strings.Split(*executorBinaries, ",")
	}
	f.samples = map[string][]float64{}
	walkedFiles, random := f.listWalkedFiles(b, f.mountWorkspace(b, "ws", "default")), rand.New(rand.NewPCG(*seed, 0))
	// scannedWorkspace is read whole beside the measured run.
	runScenario := func(name, scannedWorkspace string, threadCount int, listFiles func() []int) {
		f.runScenario(b, name, func(b *testing.B) {
			indexes := listFiles()
			for _, binary := range binaries {
				f.executor.Argv[binaryIndex] = binary
				f.emptyExecutor(b)
				path, scanDuration := f.mountWorkspace(b, "ws", "default"), make(chan time.Duration, 1)
				if scannedWorkspace == "" {
					close(scanDuration)
				} else {
					scannedPath, startTime := f.mountWorkspace(b, scannedWorkspace, "default"), time.Now()
					go func() {
						if err := f.readFiles(scannedPath, walkedFiles, readerCount, f.hasChecksum); err != nil {
							b.Error(err)
						}
						scanDuration <- time.Since(startTime)
					}()
				}
				result := f.timeReads(b, path, indexes, threadCount)
				b.Logf("%s: %s; scan beside it %.2f s", filepath.Base(binary), result, (<-scanDuration).Seconds())
			}
		})
	}
	listLightFiles := func() []int { return random.Perm(f.spec.FileCount)[:lightFileCount] }
	runScenario("light", "", 1, listLightFiles)
	runScenario("beside-other", "neighbor", 1, listLightFiles)
	runScenario("beside-same", "ws", 1, listLightFiles)
	runScenario("walk", "", readerCount, func() []int { return walkedFiles })
	runScenario("sorted", "", readerCount, f.listAllFiles)
}

func (f *fixture) hasChecksum(index int, checksum uint32) bool { return checksum == f.checksums[index] }

func (f *fixture) timeReads(b *testing.B, path string, indexes []int, threadCount int) (description string) {
	const missMetric = "snapws_fetch_miss_seconds"
	missCount, endTimes := f.executor.ReadMetric(missMetric), make([]time.Duration, f.spec.FileCount)
	busySeconds, byteCount, startTime := f.readBusySeconds(b), sumBytes(f.outbound), time.Now()
	require.NoError(b, f.readFiles(path, indexes, threadCount, func(index int, checksum uint32) bool {
		endTimes[index] = time.Since(startTime)
		return f.hasChecksum(index, checksum)
	}))
	description = fmt.Sprintf("%.3f s, %.2f processor s, %.0f MB, %.0f misses", time.Since(startTime).Seconds(),
		f.readBusySeconds(b)-busySeconds, (sumBytes(f.outbound)-byteCount)/1e6, f.executor.ReadMetric(missMetric)-missCount)
	if threadCount > 1 {
		return description
	}
	var millis []float64
	for position, index := range indexes[1:] {
		millis = append(millis, (endTimes[index]-endTimes[indexes[position]]).Seconds()*1e3)
	}
	slices.Sort(millis)
	return fmt.Sprintf("%s, ms for a file: p50 %.2f, p90 %.2f, max %.0f", description, millis[len(millis)/2], millis[len(millis)*9/10], slices.Max(millis))
}
