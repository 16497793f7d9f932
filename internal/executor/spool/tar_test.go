package spool

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
)

func TestArchiveThatIsCutAnywhereBeforeItsEndMarkerIsRefused(t *testing.T) {
	for _, format := range []tar.Format{tar.FormatPAX, tar.FormatGNU} {
		var archive bytes.Buffer
		writer := tar.NewWriter(&archive)
		for _, name := range []string{"a", "b"} { // A long name needs a header of its own.
			require.NoError(t, writer.WriteHeader(&tar.Header{Name: strings.Repeat(name, 200), Typeflag: tar.TypeDir, Format: format}))
		}
		markerOffset := archive.Len()
		require.NoError(t, writer.Close())
		readPrefix := func(length int) error {
			reader := &archiveReader{spool: &Spool{}, entries: map[string]manifest.Entry{}}
			return reader.readMembers(bytes.NewReader(archive.Bytes()[:length]))
		}
		for length := range markerOffset + 1 {
			require.True(t, apierror.HasCode(readPrefix(length), apierror.InvalidArgument), "%v archive cut at %d", format, length)
		}
		require.NoError(t, readPrefix(archive.Len()))
	}
}

func TestHardLinkCountsAtTheSizeOfItsTarget(t *testing.T) {
	const fileBytes, linkCount = 100_000, 9
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.WriteHeader(&tar.Header{Name: "file", Size: fileBytes}))
	_, err := writer.Write(make([]byte, fileBytes))
	require.NoError(t, err)
	for index := range linkCount {
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: fmt.Sprint(index), Typeflag: tar.TypeLink, Linkname: "file"}))
	}
	require.NoError(t, writer.Close())
	files, err := New(t.TempDir(), func(_ int64, write func() error) error { return write() })
	require.NoError(t, err)
	defer files.Close()
	var unpackedBytes int64
	files.LimitSize(func(byteCount int64) error { unpackedBytes = byteCount; return nil })
	_, err = files.ReadTar(&archive)
	require.NoError(t, err)
	require.Greater(t, unpackedBytes, int64((1+linkCount)*fileBytes))
}

func TestWindowOfEachZstdFrameIsChargedBeforeItsContentIsRead(t *testing.T) {
	const smallWindowBytes, largeWindowBytes, fileBytes = 64 << 10, 32 << 20, 1 << 20
	var plain, archive bytes.Buffer
	writer := tar.NewWriter(&plain)
	require.NoError(t, writer.WriteHeader(&tar.Header{Name: "file", Size: fileBytes}))
	_, err := writer.Write(make([]byte, fileBytes))
	require.NoError(t, errors.Join(err, writer.Close()))
	for _, windowBytes := range []int{smallWindowBytes, largeWindowBytes} {
		encoder, err := zstd.NewWriter(&archive, zstd.WithWindowSize(windowBytes), zstd.WithEncoderConcurrency(1))
		require.NoError(t, err)
		_, err = encoder.Write(plain.Next(fileBytes * 2 / 3))
		require.NoError(t, errors.Join(err, encoder.Close()))
	}
	for _, maxBytes := range []int64{largeWindowBytes - 1, 2 * largeWindowBytes} {
		files, err := New(t.TempDir(), func(_ int64, write func() error) error { return write() })
		require.NoError(t, err)
		files.LimitMemory(func(byteCount int64) error {
			if byteCount > maxBytes {
				return apierror.New(apierror.Busy, "no memory")
			}
			return nil
		})
		_, err = files.ReadTar(iotest.OneByteReader(bytes.NewReader(archive.Bytes())))
		files.Close()
		if maxBytes < largeWindowBytes {
			require.True(t, apierror.HasCode(err, apierror.Busy), err)
		} else {
			require.NoError(t, err)
		}
	}
}
