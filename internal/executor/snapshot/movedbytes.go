package snapshot

import (
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// CountMovedBytes returns the blocks of the files of base that changes only move or give another mode. Those take no space
// in the overlay in which the run does that, but WriteChanges copies them. Each file of base counts once, so the result is at most its size.
func CountMovedBytes(base manifest.Tree, changes []manifest.Entry) (byteCount int64) {
	type content struct {
		size int64
		hash chunk.Hash
	}
	// The counts are of the files that leave their entry, and of those that get a new one.
	counts := map[content][2]int64{}
	for before, after := range manifest.Diff(base, base.Apply(changes)) {
		for side, entry := range []manifest.Entry{before, after} {
			if entry.Kind == manifest.File && entry.Size > 0 && !before.HasSameContent(after) {
				var hashes []byte
				for _, hash := range entry.Chunks {
					hashes = append(hashes, hash[:]...)
				}
				key := content{entry.Size, chunk.ComputeHash(hashes)}
				count := counts[key]
				count[side]++
				counts[key] = count
			}
		}
	}
	for key, count := range counts {
		byteCount += min(count[0], count[1]) * countBlockBytes(manifest.Entry{Size: key.size})
	}
	return byteCount
}
