package snapshot

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWriterDetectorIsOpenedAgainOnlyAfterEMFILE(t *testing.T) {
	for errno, isTransient := range map[unix.Errno]bool{unix.EMFILE: true, unix.EPERM: false} {
		callCount := 0
		getDetector := cacheWriterDetector(func() (*writerDetector, error) {
			if callCount++; callCount == 1 {
				return nil, os.NewSyscallError("fanotify_init", errno)
			}
			return &writerDetector{}, nil
		})
		require.Nil(t, getDetector())
		second := getDetector()
		require.Equal(t, isTransient, second != nil)
		require.Same(t, second, getDetector())
	}
}
