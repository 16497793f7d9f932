package erofs

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// writeRedirectedImage builds an image of files whose chunk counts getChunkCount returns. The n-th chunk is at block n of one segment.
func writeRedirectedImage(t *testing.T, isCompact bool, fileCount int, getChunkCount func() int) (*Layout, Image, *os.File) {
	entries := make([]*manifest.Entry, fileCount)
	for index := range entries {
		count := getChunkCount()
		entries[index] = &manifest.Entry{Path: fmt.Sprintf("%05d", index), Kind: manifest.File, Size: int64(count) * chunk.MaxSize, Chunks: make([]chunk.Hash, count)}
	}
	layout, offset := NewLayout(map[string][]*manifest.Entry{"": entries}, isCompact), int64(-BlockSize)
	layout.EnableRedirects(func(string) bool { return true })
	image, err := layout.Build(func(chunk.Hash) (string, int64, bool) { offset += BlockSize; return "segment", offset, true }, 1)
	require.NoError(t, err)
	file, err := os.Create(filepath.Join(t.TempDir(), "image"))
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	require.NoError(t, image.Write(file))
	return layout, image, file
}

func TestInodesOfAMetaboxShareBlocks(t *testing.T) {
	const fileCount = 4000
	for _, isCompact := range []bool{true, false} {
		_, image, file := writeRedirectedImage(t, isCompact, fileCount, func() int { return 1 })
		info, err := file.Stat()
		require.NoError(t, err)
		require.Less(t, int(info.Size()-image.bodyOffset), fileCount*256)
	}
}

// The test reads the metabox as the kernel does. Some files have indexes that exceed a slot, or a page.
func TestRedirectChangesTheIndexesThatTheMetaboxShows(t *testing.T) {
	for _, isCompact := range []bool{true, false} {
		random := rand.New(rand.NewPCG(1, 2))
		layout, image, file := writeRedirectedImage(t, isCompact, 1000, func() int { return random.IntN([]int{3, 3, 3, 40, 130, 1200}[random.IntN(6)]) })
		content, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		readMetabox := func(offset int64) []byte {
			block := littleEndian.Uint32(content[int64(len(image.header))+offset/BlockSize*blockMapEntrySize:])
			return content[int64(block)*BlockSize+offset%BlockSize:]
		}
		const firstBlock, endBlock = 20_000, 70_000
		change, err := image.Redirects.ListTables()[0].Redirect(file, firstBlock*BlockSize, (endBlock-firstBlock)*BlockSize)
		require.NoError(t, err)
		require.Equal(t, endBlock-firstBlock, change.IndexCount)
		_, err = file.ReadAt(content[image.bodyOffset:], image.bodyOffset)
		require.NoError(t, err)
		block := uint32(0)
		for _, listed := range layout.ListFiles(1, math.MaxInt64) {
			offset := int64(listed.Nid&^metaboxNidFlag) * nidUnit
			require.EqualValues(t, listed.Size, littleEndian.Uint64(readMetabox(offset)[8:]))
			for position := range int64(chunk.Count(listed.Size)) {
				indexOffset, expectedID := offset+inodeSize+position*chunkIndexSize, uint16(1)
				if block >= firstBlock && block < endBlock {
					expectedID = 2
					require.True(t, change.Start <= indexOffset+deviceIDOffset && indexOffset+deviceIDOffset < change.End)
				}
				index := readMetabox(indexOffset)
				require.True(t, littleEndian.Uint16(index[deviceIDOffset:]) == expectedID && littleEndian.Uint32(index[4:]) == block, "index of block %d", block)
				block++
			}
		}
	}
}
