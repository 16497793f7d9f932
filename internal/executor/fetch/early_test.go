package fetch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

const earlyFileCount, earlyFileSize = 600, 60_000

func commitLargeWorkspace(storage *fakeStorage) Request {
	request := storage.commit(0, earlyFileCount, earlyFileSize)
	request.TotalBytes = earlyFileCount * earlyFileSize
	return request
}

func TestChunksArriveBeforeTheManifestEnds(t *testing.T) {
	storage := newStorage()
	request := commitLargeWorkspace(storage)
	storage.beforeManifestEnd = func() error {
		waitUntil(t, func() bool { return storage.sentBytes.Load() > 300*earlyFileSize })
		return nil
	}
	view, err := openFetcher(t, storage, Config{}).OpenView(t.Context(), request)
	require.NoError(t, err)
	defer view.Release()
	require.NoError(t, checkSegments(view, storage, request))
	require.Equal(t, request.TotalBytes, storage.sentBytes.Load())
	require.Equal(t, request.TotalBytes, view.AwaitedBytes())
}

func TestFailedManifestEndsItsEarlyDownloads(t *testing.T) {
	storage, g := newStorage(), newGate()
	request, f := commitLargeWorkspace(storage), openFetcher(t, storage, Config{})
	storage.setBeforeChunk(g.wait)
	storage.beforeManifestEnd = func() error { <-g.reached.Done(); return errOutage }
	require.ErrorIs(t, mountOnce(t.Context(), f, storage, request), errOutage)
	waitUntil(t, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return len(f.workspaces) == 0
	})
}

func TestWorkspaceThatDoesNotFitFetchesNothing(t *testing.T) {
	storage := newStorage()
	request := commitLargeWorkspace(storage)
	require.Error(t, mountOnce(t.Context(), openFetcher(t, storage, Config{SizeLimit: request.TotalBytes / 2}), storage, request))
	require.Zero(t, storage.sentBytes.Load())
}

func TestLargeLazyViewCompletesInTheBackground(t *testing.T) {
	storage := newStorage()
	request := commitLargeWorkspace(storage)
	request.Lazy = true
	_, err := openFetcher(t, storage, Config{SizeLimit: request.TotalBytes / 2}).OpenView(t.Context(), request)
	require.True(t, apierror.HasCode(err, apierror.NoSpace), err)

	view, err := openFetcher(t, storage, Config{}).OpenView(t.Context(), request)
	require.NoError(t, err)
	defer view.Release()
	require.Equal(t, request.TotalBytes, view.AwaitedBytes())
	waitUntil(t, view.complete.Load)
	require.Equal(t, request.TotalBytes, storage.sentBytes.Load())
}
