package packstore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// uniformCatalog has every chunk inline, with the same data.
type uniformCatalog struct {
	Catalog
	data []byte
}

func (c uniformCatalog) GetInlineChunk(id.Workspace, chunk.Hash) ([]byte, error) { return c.data, nil }

func TestUnsentResponsesHoldBoundedInlineBytes(t *testing.T) {
	admission := newAdmission()
	ctx, finishResponses := context.WithCancel(t.Context())
	defer finishResponses()
	resolveInline := func(chunkSize int) (byteCount int, err error) {
		search, response := newChunkSearch(make([]chunk.Hash, 100)), &pb.ResolveChunksResponse{}
		if err = admission.searchInline(ctx, uniformCatalog{data: make([]byte, chunkSize)}, id.Workspace{}, search, response); err == nil {
			require.Empty(t, search.missing, "the remainder must not be searched in packs")
		}
		return len(response.GetInlineChunks()) * chunkSize, err
	}
	for range maxUnsentInlineBytes / maxInlineResponseBytes {
		byteCount, err := resolveInline(2 * uncountedInlineBytes)
		require.NoError(t, err)
		require.Equal(t, maxInlineResponseBytes, byteCount)
	}
	_, err := resolveInline(2 * uncountedInlineBytes)
	require.True(t, apierror.HasCode(err, apierror.Busy), err)
	byteCount, err := resolveInline(1 << 10)
	require.NoError(t, err)
	require.Equal(t, uncountedInlineBytes, byteCount)

	finishResponses()
	require.NoError(t, admission.unsentInlineBytes.slots.Acquire(t.Context(), maxUnsentInlineBytes))
}
