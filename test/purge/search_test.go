//go:build integration

package purge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/testcluster"
)

var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

// A searcher finds markers in files, whatever their container and compression. It uses none of the product's bookkeeping.
type searcher struct {
	t       *testing.T
	decoder *zstd.Decoder
	markers []string
	// paths has the files in which each marker was found.
	paths map[string][]string
}

func newSearcher(t *testing.T, markers ...string) *searcher {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	require.NoError(t, err)
	t.Cleanup(decoder.Close)
	return &searcher{t: t, decoder: decoder, markers: markers, paths: map[string][]string{}}
}

// searchDirectory returns the paths found so far, which start with the last element of root.
func (s *searcher) searchDirectory(root string) map[string][]string {
	require.NoError(s.t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			s.searchFile(path, filepath.Base(root)+strings.TrimPrefix(path, root))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return s.paths
}

// findMarkers searches every file of the nodes, also those that a running node has open after their deletion.
func findMarkers(t *testing.T, nodes []*testcluster.Node, markers ...string) map[string][]string {
	t.Helper()
	s := newSearcher(t, markers...)
	for _, node := range nodes {
		root := filepath.Dir(node.DataDirectory)
		s.searchDirectory(root)
		pid, _ := pidfile.GetHolder(node.PIDFile) // A stopped node has no descriptors.
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, path := range descriptors {
			if target, _ := os.Readlink(path); strings.HasPrefix(target, root) && strings.HasSuffix(target, " (deleted)") {
				s.searchFile(path, node.Name+strings.TrimPrefix(target, root))
			}
		}
	}
	return s.paths
}

// readDataExtents skips the holes, of which a pool's image has gigabytes.
func readDataExtents(file *os.File) (data []byte) {
	for end := int64(0); ; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if err == nil {
			end, err = file.Seek(start, unix.SEEK_HOLE)
		}
		if err != nil || end <= start {
			return data
		}
		extent := make([]byte, end-start)
		count, _ := file.ReadAt(extent, start) // A file that shrinks meanwhile has less.
		data = append(data, extent[:count]...)
	}
}

func (s *searcher) searchFile(path, name string) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	require.NoError(s.t, err)
	defer file.Close()
	data := readDataExtents(file)
	s.searchBytes(data, name)
	base := strings.TrimSuffix(filepath.Base(name), " (deleted)")
	if shardID, err := pack.ParseShardID(base); err == nil {
		var content bytes.Buffer
		if header, err := pack.ReadShardHeader(bytes.NewReader(data), shardID); err == nil {
			require.NoError(s.t, header.CopyRange(&content, bytes.NewReader(data), 0, header.DataSize))
		}
		s.searchBytes(content.Bytes(), name)
	} else if strings.HasSuffix(base, ".sst") {
		s.searchTable(data, name)
	} else if strings.HasSuffix(base, ".log") {
		s.searchBytes(removeFragmentHeaders(data), name)
	}
}

// searchTable reads every version of every key. A table that is still being written has only its raw bytes searched.
func (s *searcher) searchTable(data []byte, name string) {
	readable, err := sstable.NewSimpleReadable(vfs.NewMemFile(data))
	require.NoError(s.t, err)
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	require.NoError(s.t, err)
	defer iterator.Close()
	for row := iterator.First(); row != nil; row = iterator.Next() {
		value, _, err := row.Value(nil)
		require.NoError(s.t, err)
		s.searchBytes(value, name)
	}
}

// removeFragmentHeaders joins the records of a write-ahead log that span its blocks, also the old ones in a recycled log.
func removeFragmentHeaders(data []byte) (joined []byte) {
	const blockSize = 32 << 10
	for block := range slices.Chunk(data, blockSize) {
		headerSize := 0
		if len(block) > 19 {
			headerSize = []int{7, 11, 19}[min(max(int(block[6])-1, 0)/4, 2)] // The fragment's type gives the format.
		}
		joined = append(joined, block[headerSize:]...)
	}
	return joined
}

// searchBytes also decompresses each zstd frame in data, as far as it is intact.
func (s *searcher) searchBytes(data []byte, name string) {
	for _, marker := range s.markers {
		if bytes.Contains(data, []byte(marker)) && !slices.Contains(s.paths[marker], name) {
			s.paths[marker] = append(s.paths[marker], name)
		}
	}
	for start := bytes.Index(data, zstdMagic); start >= 0; start = bytes.Index(data, zstdMagic) {
		content, _ := s.decoder.DecodeAll(data[start:], nil) // What follows the frame is an error.
		data = data[start+1:]
		s.searchBytes(content, name)
	}
}
