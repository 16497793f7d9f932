package upload

import (
	"log/slog"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
)

// These bound one write to the cache. A workspace's appends are serial, and each has a fixed cost that exceeds the copying of a small file.
// With its padding a batch stays below cache.MinPlannedBytes, so it gets no segment of its own.
const seedBatchBytes, seedBatchChunks = 1 << 20, 512

// A seeder adds the chunks of one upload to the cache, in batches. It is safe for concurrent use.
type seeder struct {
	fetcher     Fetcher
	workspaceID id.Workspace

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// remainingCount counts the chunks that addChunk has yet to get.
	remainingCount int
	batch          seedBatch
}

// A seedBatch has chunks whose data is in buffer.
type seedBatch struct {
	chunks []chunk.Content
	buffer []byte
}

// addChunk copies data. The last call writes all that remains, so a failed upload leaves out its last batch.
func (s *seeder) addChunk(hash chunk.Hash, data []byte) {
	var complete seedBatch
	s.mutex.Lock()
	if s.batch.buffer == nil {
		s.batch.buffer = pool.Get(seedBatchBytes)[:0]
	}
	start := len(s.batch.buffer)
	s.batch.buffer = append(s.batch.buffer, data...)
	s.batch.chunks = append(s.batch.chunks, chunk.Content{Hash: hash, Data: s.batch.buffer[start:]})
	if s.remainingCount--; s.remainingCount == 0 || len(s.batch.chunks) == seedBatchChunks || len(s.batch.buffer)+chunk.MaxSize > seedBatchBytes {
		complete, s.batch = s.batch, seedBatch{}
	}
	s.mutex.Unlock()
	if complete.buffer == nil {
		return
	}
	defer pool.Put(complete.buffer)
	if err := s.fetcher.AddChunks(s.workspaceID, complete.chunks...); err != nil {
		slog.Debug("cannot seed the cache", "error", err)
	}
}
