package fetch

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
)

const largeFileCount, largeFileSize = 600, 60_000

func commitLargeWorkspace(storage *fakeStorage) Request {
	request := storage.commit(0, largeFileCount, largeFileSize)
	request.TotalBytes = largeFileCount * largeFileSize
	return request
}

func TestWorkspaceThatDoesNotFitFetchesNothing(t *testing.T) {
	storage := newStorage()
	request := commitLargeWorkspace(storage)
	require.Error(t, mountOnce(t.Context(), openFetcher(t, storage, Config{SizeLimit: request.TotalBytes / 2}), storage, request))
	require.Zero(t, storage.sentBytes.Load())
}

func TestOnDemandViewCompletesInTheBackground(t *testing.T) {
	storage := newStorage()
	request := commitLargeWorkspace(storage)
	request.OnDemand = true
	_, err := openFetcher(t, storage, Config{SizeLimit: request.TotalBytes / 2}).OpenView(t.Context(), request)
	require.True(t, apierror.HasCode(err, apierror.NoSpace), err)

	view, err := openFetcher(t, storage, Config{}).OpenView(t.Context(), request)
	require.NoError(t, err)
	defer view.Release()
	require.Equal(t, request.TotalBytes, view.AwaitedBytes())
	waitUntil(t, view.IsComplete)
	require.Equal(t, request.TotalBytes, storage.sentBytes.Load())
}

func TestLostChunkFailsOnlyItsReaderInAViewOfAnySize(t *testing.T) {
	for _, fileCount := range []int{2, largeFileCount} {
		storage := newStorage()
		request := storage.commit(0, fileCount, largeFileSize)
		request.OnDemand = true
		lost, intact := storage.trees[1].Get(getFileName(0)).GetChunk(0), storage.trees[1].Get(getFileName(1)).GetChunk(0)
		storage.setBeforeChunk(func(_ context.Context, ref chunk.Ref) error {
			if ref == lost {
				return apierror.New(apierror.NotFound, "the chunk is lost")
			}
			return nil
		})
		view, err := openFetcher(t, storage, Config{}).OpenView(t.Context(), request)
		require.NoError(t, err, fileCount)
		_, err = view.ReadChunk(t.Context(), intact, nil)
		require.NoError(t, err)
		_, err = view.ReadChunk(t.Context(), lost, nil)
		require.True(t, apierror.HasCode(err, apierror.NotFound), err)
		view.Release()
	}
}
