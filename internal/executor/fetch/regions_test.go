package fetch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
)

func TestScanLeavesASkippedDirectoryToTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, fileSize, sourceCount = 1700, 50_000, 350
		storage, load := newStorage(), &fakeCoreLoad{}
		load.Store(true)
		f, request := openFetcher(t, storage, Config{CoreLoad: load}), storage.commit(0, fileCount, fileSize)
		files := slices.Collect(storage.trees[1].All())
		for index := sourceCount; index < fileCount; index++ {
			files[index].Path = "vendor/" + files[index].Path
		}
		vendor := manifest.Entry{Path: "vendor", Kind: manifest.Directory, Mode: 0o755}
		storage.trees[1] = manifest.Tree{}.Apply(slices.Insert(slices.Clone(files), sourceCount, vendor))
		request.Digest, request.OnDemand = storage.trees[1].PlainDigest(), true
		view, err := f.OpenView(t.Context(), request)
		require.NoError(t, err)
		defer view.Release()
		readFiles := func(files []manifest.Entry) {
			for _, file := range files {
				synctest.Wait()
				_, err := view.ReadChunk(t.Context(), file.GetChunk(0), nil)
				require.NoError(t, err)
			}
		}
		startTime := time.Now()
		readFiles(files[:sourceCount])
		require.Less(t, storage.sentBytes.Load(), int64(sourceCount*fileSize+(scanRadius+2)*batchBytes))
		require.True(t, view.workspace.listDownloads()[0].isScanning())

		readFiles(files[sourceCount:])
		require.Less(t, time.Since(startTime), trickleInterval, "the scan waited for background work")
		require.Less(t, storage.chunkCallCount.Load(), int64(fileCount/20))
		require.EqualValues(t, fileCount*fileSize, storage.sentBytes.Load())
	})
}

func TestRegionsAreTheDeepestLargeDirectories(t *testing.T) {
	var directories []string
	for _, directory := range []string{"", "a/small", "a/large/x", "a/large/y", "b", "c/1", "c/2", "c/3"} {
		directories = append(directories, slices.Repeat([]string{directory}, minRegionLength-1)...)
	}
	regions := groupRegions(directories)
	var lengths []int
	for batches := range slices.Chunk(regions, minRegionLength-1) {
		lengths = append(lengths, batches[0].batchCount/len(batches))
	}
	require.Equal(t, []int{2, 1, 2, 2, 2, 3, 3, 3}, lengths)
}

func TestReaderInRandomOrderScansAll(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 1)), newIdleDownload(80_000, 25_000)
	d.regions = groupRegions(slices.Concat(slices.Repeat([]string{"a"}, len(d.batches)/2), slices.Repeat([]string{"b"}, (len(d.batches)+1)/2)))
	for range scanMissCount + 50 {
		d.recordMiss([]int32{random.Int32N(80_000)})
	}
	require.True(t, d.isScanningAll())
}
