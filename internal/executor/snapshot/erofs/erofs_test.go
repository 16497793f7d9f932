package erofs

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	reference "github.com/erofs/go-erofs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// The conformance suite in package backends checks images against the kernel.
// This test needs no privilege: it reads one with two independent implementations.
func TestIndependentReadersAcceptAnImage(t *testing.T) {
	t.Run("compact", func(t *testing.T) { checkImage(t, true, ContentDirectory+"/", 80_000) })
	t.Run("spaced", func(t *testing.T) { checkImage(t, false, "", 8000) })
}

// An extentRecorder rejects a write that would extend its file, for which XFS allocates more than was written.
type extentRecorder struct {
	*os.File
	truncatedSize, writtenEnd int64
}

func (r *extentRecorder) Truncate(size int64) error {
	r.truncatedSize = size
	return r.File.Truncate(size)
}

func (r *extentRecorder) WriteAt(data []byte, offset int64) (int, error) {
	if r.writtenEnd = max(r.writtenEnd, offset+int64(len(data))); r.writtenEnd > r.truncatedSize {
		return 0, fmt.Errorf("a write ends at offset %d, beyond the size %d", r.writtenEnd, r.truncatedSize)
	}
	return r.File.WriteAt(data, offset)
}

func checkImage(t *testing.T, isCompact bool, prefix string, fileCount int) {
	content := append(bytes.Repeat([]byte{1}, chunk.MaxSize), bytes.Repeat([]byte{2}, 5000)...)
	hashes := chunk.Split(content)
	directory := t.TempDir()
	segments := map[chunk.Hash]string{hashes[0]: filepath.Join(directory, "first"), hashes[1]: filepath.Join(directory, "second")}
	first := slices.Concat(make([]byte, BlockSize), content[:chunk.MaxSize])
	second := slices.Concat(make([]byte, BlockSize), content[chunk.MaxSize:], make([]byte, 2*BlockSize-5000))
	require.NoError(t, os.WriteFile(segments[hashes[0]], first, 0o600))
	require.NoError(t, os.WriteFile(segments[hashes[1]], second, 0o600))

	children := map[string][]*manifest.Entry{"": {
		{Path: "-sorts-before-dot", Kind: manifest.File, Mode: 0o640, Size: int64(len(content)), Chunks: hashes, ModifiedNanos: 1234567890123456789},
		{Path: "flat", Kind: manifest.Directory, Mode: 0o755},
		{Path: "link", Kind: manifest.Symlink, Target: strings.Repeat("t", 3000)},
		{Path: "whiteout"},
	}}
	for index := range fileCount {
		children["flat"] = append(children["flat"], &manifest.Entry{Path: fmt.Sprintf("flat/%05d%s", index, strings.Repeat("n", index%31)), Kind: manifest.File})
	}
	image, err := NewLayout(children, isCompact).Build(func(hash chunk.Hash) (string, int64, bool) { return segments[hash], BlockSize, true }, 4)
	require.NoError(t, err)
	require.Equal(t, fileCount+4, image.EntryCount)
	file, err := os.Create(filepath.Join(directory, "image"))
	require.NoError(t, err)
	defer file.Close()
	recorder := &extentRecorder{File: file}
	require.NoError(t, image.Write(recorder))
	require.Equal(t, recorder.truncatedSize, recorder.writtenEnd)

	root, err := reference.Open(file, reference.WithExtraDevices(bytes.NewReader(first), bytes.NewReader(second)))
	require.NoError(t, err)
	actual, err := fs.ReadFile(root, prefix+"-sorts-before-dot")
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, actual))
	info, err := fs.Stat(root, prefix+"-sorts-before-dot")
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o640), info.Mode().Perm())
	require.EqualValues(t, 1234567890123456789, info.ModTime().UnixNano())
	target, err := fs.ReadLink(root, prefix+"link")
	require.NoError(t, err)
	require.Len(t, target, 3000)
	entries, err := fs.ReadDir(root, prefix+"flat")
	require.NoError(t, err)
	require.Len(t, entries, fileCount)

	if checker, err := exec.LookPath("fsck.erofs"); err == nil {
		output, err := exec.Command(checker, "--device="+image.Devices[0], "--device="+image.Devices[1], "--extract", file.Name()).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}

func TestChunkWithoutAlignedPositionIsRefused(t *testing.T) {
	children := map[string][]*manifest.Entry{"": {{Path: "file", Kind: manifest.File, Size: 1, Chunks: make([]chunk.Hash, 1)}}}
	for offset, isFound := range map[int64]bool{0: false, 512: true, BlockSize << 32: true} {
		_, err := NewLayout(children, false).Build(func(chunk.Hash) (string, int64, bool) { return "segment", offset, isFound }, 1)
		require.ErrorContains(t, err, `"file" has no aligned position`)
	}
}
