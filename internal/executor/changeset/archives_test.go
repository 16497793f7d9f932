package changeset

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// searchArchives returns the targets of the deleted file data/report among archives, and the bytes that the search has read.
func searchArchives(t *testing.T, report []byte, archives map[string][]byte) (targets []string, byteCount int) {
	newEntry := func(path string, content []byte) manifest.Entry {
		return manifest.Entry{Path: path, Kind: manifest.File, Size: int64(len(content)), Chunks: chunk.Split(content)}
	}
	var entries []manifest.Entry
	for _, path := range sortKeys(archives) {
		entries = append(entries, newEntry(path, archives[path]))
	}
	capture := snapshot.NewCapture(manifest.Tree{}, nil, func(_ context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
		byteCount += entry.GetChunk(index).Size
		return append(buffer[:0], archives[entry.Path][index*chunk.MaxSize:][:entry.GetChunk(index).Size]...), nil
	})
	source := newEntry("data/report", report)
	for _, move := range (deletedSources{getContentID(source): {source}}).findArchivedCopies(t.Context(), capture, entries) {
		targets = append(targets, move.Target)
	}
	slices.Sort(targets)
	return slices.Compact(targets), byteCount
}

func encodeContent(t *testing.T, format string, content []byte) []byte {
	var buffer bytes.Buffer
	var writer io.Writer
	var closer io.Closer
	var err error
	switch format {
	case "gz":
		encoder := gzip.NewWriter(&buffer)
		writer, closer = encoder, encoder
	case "zst":
		encoder, encoderErr := zstd.NewWriter(&buffer)
		writer, closer, err = encoder, encoder, encoderErr
	case "tar":
		archive := tar.NewWriter(&buffer)
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: "empty"}))
		writer, closer, err = archive, archive, archive.WriteHeader(&tar.Header{Name: "member", Size: int64(len(content))})
	case "zip":
		archive := zip.NewWriter(&buffer)
		closer = archive
		writer, err = archive.Create("member")
	}
	require.NoError(t, err)
	_, err = writer.Write(content)
	require.NoError(t, err)
	require.NoError(t, closer.Close())
	return buffer.Bytes()
}

func TestArchiveIsATargetOnlyIfItHasTheContent(t *testing.T) {
	for _, size := range []int{1, chunk.MaxSize, chunk.MaxSize + 1} {
		report, other := bytes.Repeat([]byte("r"), size), append(bytes.Repeat([]byte("r"), size-1), 'o')
		archives := map[string][]byte{"x.tar.zst": encodeContent(t, "zst", encodeContent(t, "tar", report)), "x.xz": other, "report.xz": other}
		for _, format := range []string{"gz", "zst", "tar", "zip"} {
			archives["x."+format], archives["report."+format] = encodeContent(t, format, report), encodeContent(t, format, other)
		}
		archives["longer/report.gz"] = encodeContent(t, "gz", slices.Concat(report, report))
		archives["truncated/report.gz"] = archives["x.gz"][:12]
		targets, _ := searchArchives(t, report, archives)
		require.Equal(t, []string{"report.xz", "truncated/report.gz", "x.gz", "x.tar", "x.tar.zst", "x.zip", "x.zst"}, targets, size)
	}
}

func TestCompressedTarArchiveIsACopyOfItself(t *testing.T) {
	archive := encodeContent(t, "tar", []byte("content"))
	targets, _ := searchArchives(t, archive, map[string][]byte{"x.gz": encodeContent(t, "gz", archive)})
	require.Equal(t, []string{"x.gz"}, targets)
}

func TestSearchOfArchivesIsBounded(t *testing.T) {
	report, large := []byte("report"), encodeContent(t, "tar", make([]byte, spareArchiveBytes/4))
	archives := map[string][]byte{"x.gz": encodeContent(t, "gz", report)}
	for index := range 8 {
		archives[fmt.Sprint(index, ".tar")] = large
	}
	targets, byteCount := searchArchives(t, report, archives)
	require.Equal(t, []string{"x.gz"}, targets)
	require.Less(t, byteCount, spareArchiveBytes+2*chunk.MaxSize)
}

// encodeTar returns an archive whose only member has name and content.
func encodeTar(t *testing.T, name string, content []byte) []byte {
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	require.NoError(t, archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}))
	_, err := archive.Write(content)
	require.NoError(t, err)
	require.NoError(t, archive.Close())
	return buffer.Bytes()
}

// convertToV7 clears the ustar fields of the first header of archive, and recomputes its checksum.
func convertToV7(t *testing.T, archive []byte) []byte {
	const checksumOffset, magicOffset = 148, 257
	clear(archive[magicOffset:tarBlockBytes])
	copy(archive[checksumOffset:], "        ")
	checksum := 0
	for _, value := range archive[:tarBlockBytes] {
		checksum += int(value)
	}
	copy(archive[checksumOffset:], fmt.Sprintf("%06o\x00", checksum))
	_, err := tar.NewReader(bytes.NewReader(archive)).Next()
	require.NoError(t, err)
	return archive
}

func TestArchiveIsRecognizedInEachForm(t *testing.T) {
	report := []byte("the only copy")
	for path, archive := range map[string][]byte{
		"pk.tar":        encodeTar(t, "PKG-INFO", report),
		"bz.tar":        encodeTar(t, "BZh", report),
		"long.tar":      encodeTar(t, strings.Repeat("n", 200), report),
		"v7.tar":        convertToV7(t, encodeTar(t, "report", report)),
		"v7.tgz":        encodeContent(t, "gz", convertToV7(t, encodeTar(t, "report", report))),
		"X.ZIP":         encodeContent(t, "zip", report),
		"report.tar.xz": []byte("not decoded"),
		"report.TXZ":    []byte("not decoded"),
		"data.tar.xz":   []byte("not decoded"),
	} {
		require.True(t, hasArchiveExtension(path), path)
		targets, _ := searchArchives(t, report, map[string][]byte{path: archive})
		require.Equal(t, []string{path}, targets)
	}
}

func TestOnlyADeletedDirectoryNamesAnArchive(t *testing.T) {
	source := manifest.Entry{Path: "src/old/report.csv", Kind: manifest.File}
	own := manifest.Tree{}.Apply([]manifest.Entry{{Path: "src", Kind: manifest.Directory}})
	require.Equal(t, []string{"old", "report", "report.csv"}, sortKeys(deletedSources{{}: {source}}.indexByName(own)))
}
