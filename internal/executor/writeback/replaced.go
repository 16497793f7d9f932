package writeback

import (
	"maps"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/format/chunk"
)

// verifyReplacedChunks hashes the cached chunks that changes drop, if they add others. An edit reads such a chunk
// and saves most of it again under a new hash, which would make unnoticed damage part of the workspace.
// Deleted files count, because one may have been renamed and then edited. A chunk that stays has its hash, and so its bytes.
func (l *CommitState) verifyReplacedChunks(changes changeset.List) {
	isDropped := map[chunk.Hash]bool{}
	for c := range changes.All() {
		for _, hash := range c.Before.Chunks {
			isDropped[hash] = true
		}
	}
	hasNewChunk := false
	for c := range changes.All() {
		for _, hash := range c.After.Chunks {
			if _, existed := isDropped[hash]; existed {
				isDropped[hash] = false
			} else {
				hasNewChunk = true
			}
		}
	}
	if hasNewChunk {
		maps.DeleteFunc(isDropped, func(_ chunk.Hash, isDropped bool) bool { return !isDropped })
		l.base.VerifyChunks(maps.Keys(isDropped))
	}
}
