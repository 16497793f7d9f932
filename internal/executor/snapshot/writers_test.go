package snapshot

import (
	"errors"
	"os"
	"testing"
	"time"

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

func TestWriterDetectorReleasesItsIdleGroup(t *testing.T) {
	detector, err := openWriterDetector()
	if err != nil {
		t.Skip("this process cannot use fanotify: ", err)
	}
	require.Eventually(t, func() bool {
		detector.groupMutex.RLock()
		defer detector.groupMutex.RUnlock()
		return detector.group < 0
	}, time.Minute, 10*time.Millisecond)
	if err := detector.runSelfTest(); !errors.Is(err, unix.EMFILE) { // Other processes may hold all groups.
		require.NoError(t, err)
	}
}
