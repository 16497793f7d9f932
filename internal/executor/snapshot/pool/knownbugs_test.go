package pool

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestErasureDoesNotEndBesideBlocksBeyondTheEndOfAFile(t *testing.T) {
	f := newFixture(t, 64<<20)
	f.preallocateOverMarker(f.createLayer("live", 0), "journal", unix.FALLOC_FL_KEEP_SIZE)
	expectedfailure.Run(t, "purged-content-stays-under-a-preallocated-file", `beyond the end of a file`, func() error {
		_, err := f.EraseFreedBlocks()
		return err
	})
}
