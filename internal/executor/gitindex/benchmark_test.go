package gitindex

import (
	"context"
	"crypto/sha1"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// BenchmarkConvertToShown converts a stored index of 30,000 clean entries and 3.2 MB.
func BenchmarkConvertToShown(b *testing.B) {
	const entryCount = 30_000
	data := bigEndian.AppendUint32([]byte("DIRC\x00\x00\x00\x02"), entryCount)
	var files []manifest.Entry
	for number := range entryCount {
		path := fmt.Sprintf("extensions/%03d/tests/file-%010d.text", number/100, number)
		file := manifest.Entry{Path: path, Kind: manifest.File, Size: int64(len(path)), Chunks: chunk.Split([]byte(path))}
		record := append(bigEndian.AppendUint16(make([]byte, statSize+sha1.Size), uint16(len(path))), path...)
		record = append(record, make([]byte, 8-len(record)%8)...)
		entry{record: record, objectID: record[statSize:][:sha1.Size]}.setFingerprint(fingerprint{content: computeContentID(file)}, getSize(file))
		data, files = append(data, record...), append(files, file)
	}
	checksum := sha1.Sum(data)
	data = append(data, checksum[:]...)
	index := manifest.Entry{Path: ".git/index", Kind: manifest.File, Size: int64(len(data)), Chunks: chunk.Split(data)}
	indexedTree := manifest.Tree{}.Apply(append(files, index))
	source := Source{Tree: indexedTree, ReadChunk: func(_ context.Context, entry manifest.Entry, position int, _ []byte) ([]byte, error) {
		return data[position*chunk.MaxSize:][:entry.GetChunk(position).Size], nil
	}}
	b.ReportAllocs()
	for b.Loop() {
		shown, err := source.ConvertToShown(b.Context(), index, func(manifest.Entry) (Stat, bool) { return Stat{ModifiedNanos: 1e9}, true })
		require.NoError(b, err)
		require.EqualValues(b, 1, shown.NewestSeconds)
	}
}
