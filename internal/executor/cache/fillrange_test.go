package cache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
)

// fillRecorder has the offset and length of each fill.
type fillRecorder struct {
	noObserver
	fills [][2]int64
}

func (r *fillRecorder) ReportFill(_ SegmentID, offset, length int64) {
	r.fills = append(r.fills, [2]int64{offset, length})
}

func TestFillRangeRepeatsOnlyTheReportsThatMayBeLost(t *testing.T) {
	const size = 2 * BlockSize
	recorder, v := &fillRecorder{}, version{}.replaceFiles(0, int(2*MinPlannedBytes/size), size)
	c, err := Open(Config{Directory: t.TempDir(), SizeLimit: 1 << 30, Observer: recorder})
	require.NoError(t, err)
	defer c.Close()
	w, err := c.Acquire(id.New[id.Workspace]())
	require.NoError(t, err)
	defer w.Release()
	writer, err := w.NewWriter(w.ListMissing(v.tree))
	require.NoError(t, err)
	defer writer.Close()
	fillRange := func(offset, length int64) [][2]int64 {
		recorder.fills = nil
		require.NoError(t, w.FillRange(w.listSegments()[0].id, offset, length, func(refs []chunk.Ref) error {
			var contents []chunk.Content
			for _, ref := range refs {
				contents = append(contents, chunk.Content{Hash: ref.Hash, Data: v.chunks[ref.Hash]})
			}
			return writer.Put(contents...)
		}))
		return recorder.fills
	}
	require.Equal(t, [][2]int64{{size, 2 * size}}, fillRange(size+BlockSize, size), "both chunks were missing")
	require.Equal(t, [][2]int64{{size, BlockSize}}, fillRange(size, BlockSize), "the chunk was present")
	require.Equal(t, [][2]int64{{0, size}, {0, size + BlockSize}}, fillRange(0, size+BlockSize), "the last chunk was present")
	require.Equal(t, [][2]int64{{3 * size, size}, {2 * size, 2 * size}}, fillRange(2*size, 2*size), "the first chunk was present")
}
