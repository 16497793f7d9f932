package overlay

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDropperStopsPollingUnusedFiles(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "wrapper"))
	require.NoError(t, err)
	dropper, unused := pageDropper{files: []*watchedFile{{file: file}}}, make(chan struct{})
	dropper.start(unused)
	defer dropper.close()
	close(unused)
	<-dropper.done
}

func TestPartlyCachedRegionCountsAsReadOnlyOnRequest(t *testing.T) {
	descriptor, err := unix.MemfdCreate("wrapper", unix.MFD_CLOEXEC) // The kernel cannot evict its pages without swap space.
	require.NoError(t, err)
	file := os.NewFile(uintptr(descriptor), "wrapper")
	defer file.Close()
	_, err = file.WriteAt([]byte{1}, regionBytes)
	require.NoError(t, err)
	if _, err := countResidentBytes(file, 0, 0); err != nil {
		t.Skip("this test needs cachestat: ", err)
	}
	for dropsPartialRegions, expectedOffsets := range map[bool][]int64{false: nil, true: {regionBytes}} {
		watched := watchedFile{file: file, size: 2 * regionBytes}
		watched.dropReadRegions(dropsPartialRegions)
		require.Equal(t, expectedOffsets, watched.readOffsets)
	}
}
