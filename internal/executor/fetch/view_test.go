package fetch

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
)

const waitTimeout = time.Minute

func waitUntil(t *testing.T, isDone func() bool) {
	t.Helper()
	require.Eventually(t, isDone, waitTimeout, time.Millisecond)
}

func TestConcurrentMountsFetchEachChunkOnce(t *testing.T) {
	storage := newStorage()
	f := openFetcher(t, storage, Config{})
	requests := []Request{storage.commit(0, 300, 20_000)}
	for index := range 30 {
		requests = append(requests, storage.commit(300+index, 1, 20_000))
	}
	var group errgroup.Group
	for index := range 93 {
		group.Go(func() error { return mountOnce(t.Context(), f, storage, requests[index%len(requests)]) })
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, 330*20_000, storage.sentBytes.Load())
	require.Less(t, storage.sentEntryCount.Load(), int64(2*330))
}

func TestWarmMountNeedsOnlyItsCatchUp(t *testing.T) {
	storage := newStorage()
	f := openFetcher(t, storage, Config{})
	require.NoError(t, mountOnce(t.Context(), f, storage, storage.commit(0, 50, 100)))
	request := storage.addCatchUp(t, storage.commit(3, 5, 100), f.GetCachedGeneration(storage.workspaceID))
	storage.down.Store(true)
	storage.chunkCallCount.Store(0)
	require.NoError(t, mountOnce(t.Context(), f, storage, request))
	require.Zero(t, storage.chunkCallCount.Load())
}

func TestCancelledWaiterDoesNotFailTheOthers(t *testing.T) {
	storage, g := newStorage(), newGate()
	f, request := openFetcher(t, storage, Config{}), storage.commit(0, 20, 1000)
	storage.setBeforeChunk(g.wait)
	ctx, cancel := context.WithCancel(t.Context())
	var first, second errgroup.Group
	first.Go(func() error { return mountOnce(ctx, f, storage, request) })
	<-g.reached.Done()
	second.Go(func() error { return mountOnce(t.Context(), f, storage, request) })
	w, err := f.acquire(storage.workspaceID)
	require.NoError(t, err)
	waitUntil(t, func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return w.downloads[0].waiterCount.Load() == 2
	})
	cancel()
	require.ErrorIs(t, first.Wait(), context.Canceled)
	g.markOpened()
	require.NoError(t, second.Wait())
	require.EqualValues(t, 1, storage.chunkCallCount.Load())
}

func TestWholeManifestIsFetchedAgain(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeStorage){
		"collected generation": func(storage *fakeStorage) { delete(storage.trees, 1) },
		"digest mismatch":      func(storage *fakeStorage) { storage.trees[1] = storage.trees[2] },
	} {
		t.Run(name, func(t *testing.T) {
			storage := newStorage()
			f := openFetcher(t, storage, Config{})
			require.NoError(t, mountOnce(t.Context(), f, storage, storage.commit(0, 50, 100)))
			request := storage.commit(0, 1, 100)
			injectFault(storage)
			require.NoError(t, mountOnce(t.Context(), f, storage, request))
			require.EqualValues(t, 100, storage.sentEntryCount.Load())
			require.EqualValues(t, 51*100, storage.sentBytes.Load())
		})
	}
}

func TestMountFailsClosed(t *testing.T) {
	storage := newStorage()
	f := openFetcher(t, storage, Config{})
	first, second := storage.commit(0, 5, 100), storage.commit(0, 1, 100)
	require.NoError(t, mountOnce(t.Context(), f, storage, first))
	wrong := first
	wrong.Digest = manifest.Digest{1}
	require.True(t, apierror.HasCode(mountOnce(t.Context(), f, storage, wrong), apierror.Unavailable))
	storage.setBeforeChunk(func(context.Context, chunk.Ref) error { return errOutage })
	require.True(t, apierror.HasCode(mountOnce(t.Context(), f, storage, second), apierror.Unavailable))
	storage.setBeforeChunk(nil)
	require.NoError(t, mountOnce(t.Context(), f, storage, second))
}

func TestOverloadFailsNoDownloadThatProgresses(t *testing.T) {
	storage := newStorage()
	f, request := openFetcher(t, storage, Config{}), storage.commit(0, 20, 1000)
	var chunkCount atomic.Int64
	storage.setBeforeChunk(func(context.Context, chunk.Ref) error {
		if chunkCount.Add(1)%3 == 0 {
			return apierror.New(apierror.Busy, "storage is overloaded")
		}
		return nil
	})
	require.NoError(t, mountOnce(t.Context(), f, storage, request))
	require.EqualValues(t, 20*1000, storage.sentBytes.Load())
}

func TestLargeDownloadFetchesEachChunkOnce(t *testing.T) {
	storage := newStorage()
	request := storage.commit(0, 700, 100_000)
	require.Greater(t, storage.trees[1].TotalBytes(), int64(maxRequestCount*batchBytes))
	require.NoError(t, mountOnce(t.Context(), openFetcher(t, storage, Config{}), storage, request))
	require.EqualValues(t, 700*100_000, storage.sentBytes.Load())
}

func TestRecoveryUsesTheNetworkOnlyForWhatWasLost(t *testing.T) {
	storage, config := newStorage(), Config{Directory: t.TempDir()}
	request := storage.commit(0, 50, 1000)
	request.Holder = id.New[id.Mount]()
	f := openFetcher(t, storage, config)
	_, err := f.OpenView(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, mountOnce(t.Context(), f, storage, storage.commit(0, 50, 1000)))

	storage.down.Store(true)
	storage.chunkCallCount.Store(0)
	f = openFetcher(t, storage, config)
	view, err := f.RecoverView(t.Context(), request)
	require.NoError(t, err)
	f.ReleaseUnrecovered()
	require.NoError(t, checkSegments(view, storage, request))
	require.NoError(t, view.CheckIntegrity())
	require.Zero(t, storage.chunkCallCount.Load())

	require.NoError(t, os.RemoveAll(config.Directory))
	f = openFetcher(t, storage, config)
	_, err = f.RecoverView(t.Context(), request)
	require.ErrorIs(t, err, errOutage)
	storage.down.Store(false)
	view, err = f.RecoverView(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, checkSegments(view, storage, request))

	require.NoError(t, os.Remove(config.Directory+".state"))
	view, err = openFetcher(t, storage, config).RecoverView(t.Context(), request)
	require.NoError(t, err)
	require.ErrorIs(t, view.CheckIntegrity(), cache.ErrUnverifiable)
	view.MarkRemounted()
	require.NoError(t, view.CheckIntegrity())
}

func TestMountReclaimsItsOwnDeadChunksButNotAnotherMounts(t *testing.T) {
	storage := newStorage()
	f := openFetcher(t, storage, Config{SizeLimit: 10 << 20})
	view, err := f.OpenView(t.Context(), storage.commit(0, 30, 200_000))
	require.NoError(t, err)
	request := storage.commit(0, 30, 200_000)
	for _, request.OnDemand = range []bool{true, false} {
		_, err = f.OpenView(t.Context(), request)
		require.True(t, apierror.HasCode(err, apierror.NoSpace), "%v", err)
	}
	view.Release()
	require.NoError(t, mountOnce(t.Context(), f, storage, request))
	require.Less(t, f.cache.GetUsage(), int64(10<<20))
}

func TestAddedChunkIsNotFetched(t *testing.T) {
	storage := newStorage()
	f, request := openFetcher(t, storage, Config{}), storage.commit(0, 1, 100)
	hash := storage.trees[1].Get(getFileName(0)).Chunks[0]
	require.ErrorIs(t, f.AddChunks(storage.workspaceID, chunk.Content{Hash: hash, Data: []byte("other content")}), chunk.ErrCorrupt)
	require.NoError(t, f.AddChunks(storage.workspaceID, chunk.Content{Hash: hash, Data: storage.getChunk(hash)}))
	require.NoError(t, mountOnce(t.Context(), f, storage, request))
	require.Zero(t, storage.sentBytes.Load())
}

func readFile(ctx context.Context, t *testing.T, view *View, storage *fakeStorage, index int) error {
	for _, ref := range view.Tree().Get(getFileName(index)).AllChunks() {
		data, err := view.ReadChunk(ctx, ref, nil)
		if err != nil {
			return err
		}
		require.Equal(t, chunk.ComputeHash(storage.getChunk(ref.Hash)), chunk.ComputeHash(data))
	}
	return nil
}

// In real time, a write to the cache that outlasts batchWaitTimeout causes a second request.
func TestOnDemandReadsOvertakeTheDownloadAndReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage, g := newStorage(), newGate()
		f := openFetcher(t, storage, Config{})
		// The download begins with the smallest files, which block it.
		const blockedCount = 4000
		storage.commit(0, blockedCount, 2500)
		request := storage.commit(blockedCount, 1000, 10_000)
		request.OnDemand = true
		isBlocked := make(map[chunk.Hash]bool)
		for entry := range storage.trees[1].All() {
			isBlocked[entry.Chunks[0]] = entry.Path < getFileName(3000)
		}
		var blockedCallCount atomic.Int64
		storage.setBeforeChunk(func(ctx context.Context, ref chunk.Ref) error {
			if isBlocked[ref.Hash] && g.opened.Err() == nil {
				blockedCallCount.Add(1)
				return g.wait(ctx, ref)
			}
			return nil
		})
		view, err := f.OpenView(t.Context(), request)
		require.NoError(t, err)
		defer view.Release()
		require.Equal(t, view.Tree().TotalBytes(), view.AwaitedBytes())
		waitUntil(t, func() bool { return blockedCallCount.Load() == maxBackgroundCount })

		require.NoError(t, readFile(t.Context(), t, view, storage, blockedCount))
		require.EqualValues(t, 10_000, storage.sentBytes.Load())
		for index := 1; index < 1000; index++ {
			require.NoError(t, readFile(t.Context(), t, view, storage, blockedCount+index))
		}
		require.Less(t, storage.chunkCallCount.Load(), int64(maxBackgroundCount+16))

		g.markOpened()
		waitUntil(t, view.IsComplete)
		require.NoError(t, readFile(t.Context(), t, view, storage, 0))
		require.Equal(t, view.Tree().TotalBytes(), storage.sentBytes.Load())
	})
}

func TestOnDemandViewOutlastsAnOutageAndDamage(t *testing.T) {
	storage := newStorage()
	f, request := openFetcher(t, storage, Config{}), storage.commit(0, 500, 10_000)
	request.OnDemand = true
	storage.setBeforeChunk(func(context.Context, chunk.Ref) error { return errOutage })
	view, err := f.OpenView(t.Context(), request)
	require.NoError(t, err)
	defer view.Release()
	require.ErrorIs(t, readFile(t.Context(), t, view, storage, 3), errOutage)

	storage.setBeforeChunk(nil)
	waitUntil(t, view.IsComplete)
	request.OnDemand = false
	complete, err := f.OpenView(t.Context(), request)
	require.NoError(t, err)
	defer complete.Release()
	path, _, _ := complete.LocateChunkFile(view.Tree().Get(getFileName(3)).Chunks[0])
	require.NoError(t, os.Truncate(path, 0))
	require.NoError(t, readFile(t.Context(), t, view, storage, 3))
	require.ErrorIs(t, view.CheckIntegrity(), cache.ErrDamaged)
}

// BenchmarkOpenView measures a cold open from a storage without latency, and a warm one that is 20 files behind.
func BenchmarkOpenView(b *testing.B) {
	for name, fileCount := range map[string]int{"2000 files": 2000, "80000 files": 80_000} {
		storage := newStorage()
		first := storage.commit(0, fileCount, 4000)
		openView := func(b *testing.B, f *Fetcher, request Request) {
			request.Holder = id.New[id.Mount]()
			view, err := f.OpenView(b.Context(), request)
			require.NoError(b, err)
			view.Release()
		}
		config := Config{Directory: b.TempDir(), FindStorage: storage.findStorage}
		reopen := func(b *testing.B) {
			f, err := Open(config)
			require.NoError(b, err)
			openView(b, f, first)
			require.NoError(b, f.Close())
		}
		b.Run("cold/"+name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				require.NoError(b, os.RemoveAll(config.Directory))
				b.StartTimer()
				reopen(b)
			}
		})
		b.Run("load/"+name, func(b *testing.B) {
			reopen(b)
			for b.Loop() {
				reopen(b)
			}
		})
		b.Run("warm/"+name, func(b *testing.B) {
			f := openFetcher(b, storage, Config{})
			openView(b, f, first)
			for b.Loop() {
				b.StopTimer()
				request := storage.addCatchUp(b, storage.commit(int(storage.head)*20%fileCount, 20, 4000), storage.head-1)
				b.StartTimer()
				openView(b, f, request)
			}
		})
	}
}
