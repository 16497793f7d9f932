package fetch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

func TestAwaitedDownloadStripesOverPeersAndStorage(t *testing.T) {
	for _, prefersPeers := range []bool{false, true} {
		t.Run(fmt.Sprint("prefer peers=", prefersPeers), func(t *testing.T) {
			s := newSwarm(t)
			request := commitLargeWorkspace(s.storage)
			holders := []executor{s.addHolder(request, Config{}), s.addHolder(request, Config{}), s.addHolder(request, Config{})}
			for _, holder := range holders {
				holder.sentBytes.Store(0)
			}
			require.NoError(t, mountOnce(t.Context(), s.addExecutor("a", Config{PreferPeers: prefersPeers}).Fetcher, s.storage, request))
			for _, holder := range holders {
				if prefersPeers { // Otherwise storage takes over the batches of a peer that a busy machine delays.
					require.Greater(t, holder.sentBytes.Load(), int64(batchBytes/10), "%s served no batch", holder.identity.Name)
				}
			}
			require.Equal(t, prefersPeers, s.storage.sentBytes.Load() == 0)
		})
	}
}

// newIdleDownload returns a download that is not running.
func newIdleDownload(chunkCount, chunkSize int) *download {
	d := &download{refs: make([]chunk.Ref, chunkCount)}
	for index := range d.refs {
		d.refs[index].Size = chunkSize
	}
	d.planBatches()
	d.waiterCount.Store(1)
	d.getTree = func() manifest.Tree { return manifest.Tree{} }
	return d
}

func TestScatteredMissesOfManyMountsStartNoScan(t *testing.T) {
	const mountCount = 25
	random, d := rand.New(rand.NewPCG(1, 1)), newIdleDownload(80_000, 25_000)
	d.waiterCount.Store(mountCount)
	for range mountCount * 100 {
		d.recordMiss([]int32{random.Int32N(80_000)})
	}
	require.False(t, d.isScanning())
	for offset := range int32(2 * minStreakLength) {
		for thread := range int32(8) {
			d.recordMiss([]int32{thread*10_000 + 40 + offset})
		}
	}
	require.True(t, d.isScanning(), "one of the mounts reads everything")
}

func TestOnlySequentialMissesStartAScan(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 1)), newIdleDownload(80_000, 25_000)
	for range 6 * 100 {
		d.recordMiss([]int32{random.Int32N(80_000)})
	}
	require.False(t, d.isScanning(), "six runs that read 100 scattered files")

	for _, chunkCount := range []int32{3, 4, 20} {
		d = newIdleDownload(80_000, 25_000)
		for start := int32(1000); start < 20_000; start += 1000 {
			for position := start; position < start+chunkCount-1; position++ {
				d.refs[position].Size = chunk.MaxSize
			}
			for position := start; position < start+chunkCount; position++ {
				d.recordMiss([]int32{position})
			}
		}
		require.False(t, d.isScanning(), "scattered files of %d chunks", chunkCount)
		require.Equal(t, chunkCount > 3, d.batches[d.batchIndexes[1002]].window > 0)
	}

	d = newIdleDownload(2000, chunk.MaxSize)
	for position := range int32(1000) {
		d.recordMiss([]int32{position})
		d.claims[position] = claimedByReader
	}
	require.False(t, d.isScanning(), "one large file")
	require.Equal(t, maxWindow, d.batches[d.batchIndexes[999]].window)

	d = newIdleDownload(80_000, 25_000)
	for offset := range int32(minStreakLength) {
		for thread := range int32(8) {
			d.recordMiss([]int32{thread*10_000 + 40 + offset})
		}
	}
	require.True(t, d.isScanning(), "eight threads in their own directories")
	index := d.batchIndexes[70_040]
	require.Less(t, d.batches[index+1].priority, d.batches[index-1].priority)
}

func TestKernelReadaheadPastALargeFileStartsNoReadAhead(t *testing.T) {
	d := newIdleDownload(2000, 25_000)
	for start := int32(100); start < 2000; start += 100 {
		d.refs[start].Size = chunk.MaxSize
		for _, positions := range [][]int32{{start}, {start + 1}, {start + 2, start + 3}, {start + 4}} {
			require.False(t, d.recordMiss(positions), "miss of %v", positions)
		}
	}
	require.True(t, d.recordMiss([]int32{1905}), "a reader follows the files")
}

// In real time, a write to the cache that outlasts batchWaitTimeout causes a second request.
func TestScanFetchesEachChunkOnceInFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage := newStorage()
		const fileCount, threadCount = 4000, 8
		f, request := openFetcher(t, storage, Config{}), storage.commit(0, fileCount, 10_000)
		request.OnDemand = true
		defer f.scheduler.beginForeground()() // A scan must not yield.
		view, err := f.OpenView(t.Context(), request)
		require.NoError(t, err)
		defer view.Release()
		// Until the download knows its sources, each miss is a request of its own.
		waitUntil(t, func() bool { return storage.sentBytes.Load() > 0 })
		var group errgroup.Group
		for thread := range threadCount {
			group.Go(func() (err error) {
				for index := 0; index < fileCount/threadCount && err == nil; index++ {
					err = readFile(t.Context(), t, view, storage, thread*fileCount/threadCount+index)
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
		require.Less(t, storage.chunkCallCount.Load(), int64(fileCount/20))
		require.InEpsilon(t, fileCount*10_000, storage.sentBytes.Load(), 0.02)
	})
}

func TestReadHintsReachAnExecutorThatNeverHeldTheWorkspace(t *testing.T) {
	s := newSwarm(t)
	fileCount := 2 * int(cache.MinPlannedBytes) / 10_000
	request := s.storage.commit(0, fileCount, 10_000)
	request.OnDemand = true
	// Storage sends one file, which no batch begins with. So only a request for just that file gets it.
	hot := s.storage.trees[1].Get(getFileName(500)).GetChunk(0)
	s.storage.setBeforeChunk(func(ctx context.Context, ref chunk.Ref) error {
		if ref != hot {
			<-ctx.Done()
		}
		return ctx.Err()
	})
	openView := func(zone string, config Config) *View {
		view, err := s.addExecutor(zone, config).OpenView(t.Context(), request)
		require.NoError(t, err)
		t.Cleanup(view.Release)
		return view
	}
	for _, zone := range []string{"a", "b"} {
		require.NoError(t, readFile(t.Context(), t, openView(zone, Config{}), s.storage, 500))
	}
	observer, err := s.addExecutor("z", Config{}).acquire(s.storage.workspaceID)
	require.NoError(t, err)
	defer observer.release()
	waitUntil(t, func() bool {
		shared := observer.fetcher.network.StartDownload(t.Context(), observer.Workspace, 1)
		defer shared.Close()
		return shared.GetReadHints().GetRepeatedCount() == 1
	})
	unhinted, hinted := openView("c", Config{DisableReadHints: true}), openView("d", Config{})
	waitUntil(t, func() bool { return hinted.workspace.HasChunk(hot.Hash) })
	require.False(t, unhinted.workspace.HasChunk(hot.Hash))
}

func TestScanFollowsAReaderInReversePathOrder(t *testing.T) {
	d := newIdleDownload(80_000, 25_000)
	for position := int32(79_999); position > 70_000; position-- {
		d.recordMiss([]int32{position})
	}
	require.True(t, d.isScanning())
	index := int(d.batchIndexes[70_000])
	for other := index - 1; other > 0; other-- {
		require.Less(t, d.batches[other].priority, d.batches[other-1].priority)
	}
}

func TestWindowMovesWithTheReaderOfALargeFile(t *testing.T) {
	d := newIdleDownload(2000, chunk.MaxSize)
	for position := range int32(400) {
		d.recordMiss([]int32{position})
		if index := d.batchIndexes[position]; position > 100 {
			require.Positive(t, d.batches[index+maxWindow-1].window, "position %d", position)
			require.Zero(t, d.batches[index+maxWindow].window, "position %d", position)
		}
	}
}
