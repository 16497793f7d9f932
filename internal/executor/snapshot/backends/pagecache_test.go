package backends

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/test/testcluster"
)

// countResidentPages uses a mapping, because cachestat does not see through an overlay.
func countResidentPages(t testing.TB, path string, size int) int {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer unix.Munmap(mapping) //nolint:errcheck // The mapping is valid.
	isResident := make([]byte, size/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(size), uintptr(unsafe.Pointer(&isResident[0])))
	require.Zero(t, errno)
	return bytes.Count(isResident, []byte{1})
}

// The files share one chunk. The last 16 MiB that were read keep their pages.
func TestScanLeavesOneCopyOfLargeFiles(t *testing.T) {
	const fileCount, fileBytes, retainedCount = 64, 4 * chunk.MaxSize, 16
	f := newFixture(t, variantUnlimited)
	if f.backend.GetTraits().UsesLoopDevices {
		t.Skip("this kernel cannot mount an image from a file")
	}
	base := f.createBase(fmt.Sprintf("seq 100000 | head -c %d >chunk", chunk.MaxSize))
	files := make([]manifest.Entry, fileCount)
	for index := range files {
		files[index] = base.tree.Get("chunk")
		files[index].Path, files[index].Size, files[index].Chunks = fmt.Sprint(100+index), fileBytes, slices.Repeat(files[index].Chunks, 4)
	}
	mount := f.mount(base.applyChanges(files))
	readFiles := func() {
		for _, file := range files {
			content, err := os.ReadFile(filepath.Join(mount.Target, file.Path))
			require.NoError(t, err)
			require.Equal(t, file.Chunks, chunk.Split(content))
		}
	}
	const metric, expectedBytes = "snapws_overlay_recycled_bytes_total", (fileCount - retainedCount) * fileBytes
	initialBytes := f.readCounter(metric)
	readFiles()
	testcluster.WaitUntil(t, "the first files are dropped", func() bool { return f.readCounter(metric)-initialBytes >= expectedBytes })
	pageCount := 0
	for _, file := range files {
		pageCount += countResidentPages(t, filepath.Join(mount.Target, file.Path), fileBytes)
	}
	require.Less(t, pageCount*os.Getpagesize(), fileCount*fileBytes/2)
	readFiles()
	require.Equal(t, expectedBytes, f.readCounter(metric)-initialBytes, "a file is dropped only once")
}
