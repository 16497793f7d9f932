package upload

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
)

// countingFetcher verifies the chunks that it gets.
type countingFetcher struct {
	Fetcher
	t                     *testing.T
	callCount, chunkCount int
}

func (f *countingFetcher) AddChunks(_ id.Workspace, chunks ...chunk.Content) error {
	f.callCount, f.chunkCount = f.callCount+1, f.chunkCount+len(chunks)
	for _, content := range chunks {
		require.NoError(f.t, chunk.Verify(content.Hash, content.Data))
	}
	return nil
}

func TestSeederWritesEveryChunkInFewCalls(t *testing.T) {
	const chunkCount, chunkBytes = 1000, 4000
	fetcher := &countingFetcher{t: t}
	s, buffer := &seeder{fetcher: fetcher, remainingCount: chunkCount}, make([]byte, chunkBytes)
	for index := range chunkCount {
		copy(buffer, bytes.Repeat([]byte{byte(index)}, chunkBytes)) // A reader reuses its buffer.
		s.addChunk(chunk.ComputeHash(buffer), buffer)
	}
	require.Equal(t, chunkCount, fetcher.chunkCount)
	require.LessOrEqual(t, fetcher.callCount, 6)
}
