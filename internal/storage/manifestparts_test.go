package storage

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

func readEntryCount(page *pendingPage) (entryCount int, err error) {
	for ; ; page = page.next {
		if <-page.ready; page.packed == nil {
			return entryCount, page.err
		}
		entryCount += int(page.packed.GetEntryCount())
	}
}

func TestReadersShareOneScanAndFollowIt(t *testing.T) {
	cache, errScan := newPartCache(), errors.New("the scan failed")
	for _, expectedErr := range []error{errScan, nil} {
		part, isNew := cache.getPart(partKey{})
		require.True(t, isNew, "a failed scan is not cached")
		cache.fillPart(partKey{}, part, func(visit func(manifest.Entry)) error {
			for index := range manifest.MaxPackedCount + 1 {
				visit(manifest.Entry{Path: fmt.Sprint(index), Kind: manifest.Directory})
			}
			joined, isNew := cache.getPart(partKey{})
			require.False(t, isNew)
			<-joined.first.ready // The scan has not ended.
			return expectedErr
		})
		_, err := readEntryCount(part.first)
		require.Equal(t, expectedErr, err)
	}
	part, isNew := cache.getPart(partKey{})
	require.False(t, isNew)
	entryCount, err := readEntryCount(part.first)
	require.NoError(t, err)
	require.Equal(t, manifest.MaxPackedCount+1, entryCount)
}

func TestPartCacheEvictsTheOldestParts(t *testing.T) {
	const hashCount = maxPartCacheBytes / 4 / chunk.HashSize
	cache := newPartCache()
	entry := manifest.Entry{Path: "file", Kind: manifest.File, Size: hashCount * chunk.MaxSize, Chunks: make([]chunk.Hash, hashCount)}
	for generation := range uint64(5) {
		key := partKey{generation: generation}
		part, _ := cache.getPart(key)
		cache.fillPart(key, part, func(visit func(manifest.Entry)) error { visit(entry); return nil })
		require.LessOrEqual(t, cache.byteCount, maxPartCacheBytes)
	}
	require.Equal(t, []partKey{{generation: 2}, {generation: 3}, {generation: 4}}, cache.parts.Keys())
}
