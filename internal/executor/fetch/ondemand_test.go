package fetch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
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
