package pool

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/expectedfailure"
)

// preallocateOverMarker returns a live layer's file that is preallocated over a deleted layer's content, and the marker of that content.
func (f *fixture) preallocateOverMarker(t *testing.T) (*os.File, []byte) {
	l, marker := f.createLayer("live", 0), f.deleteMarkedLayer()
	file, err := os.Create(getFilePath(l, "table"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	require.NoError(t, errors.Join(unix.Fallocate(int(file.Fd()), 0, 0, 256<<10), file.Sync()))
	require.True(t, f.hasInImage(marker))
	return file, marker
}

func TestErasureMissesTheRestOfAShortenedFile(t *testing.T) {
	f := newFixture(t, 64<<20)
	file, marker := f.preallocateOverMarker(t)
	_, err := file.Write(make([]byte, pageBytes))
	require.NoError(t, errors.Join(err, file.Sync(), file.Truncate(pageBytes)))
	expectedfailure.Run(t, "purged-content-stays-under-a-shortened-file", `^the erasure has ended`, func() error {
		if _, err := f.EraseFreedBlocks(); err == nil && f.hasInImage(marker) {
			return errors.New("the erasure has ended, and the image has the marker")
		}
		return nil
	})
}

func TestErasureDoesNotEndBesideAPreallocatedFile(t *testing.T) {
	f := newFixture(t, 64<<20)
	f.preallocateOverMarker(t)
	expectedfailure.Run(t, "purged-content-stays-under-a-preallocated-file", `preallocated`, func() error {
		_, err := f.EraseFreedBlocks()
		return err
	})
}
