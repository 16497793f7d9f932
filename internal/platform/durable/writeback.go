package durable

import (
	"errors"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// HasWritebackFailed reports whether the kernel has failed to write a page of file since the last call, or since a sync of file.
// That page is lost when it is evicted, with no change of the file's metadata. The call starts no write, and waits for none.
func HasWritebackFailed(file *os.File) bool {
	var syncErr error
	if connection, err := file.SyscallConn(); err == nil {
		// The range is beyond the end of every file. A closed file has no error to report.
		_ = connection.Control(func(descriptor uintptr) {
			syncErr = unix.SyncFileRange(int(descriptor), math.MaxInt64/2, 1, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
		})
	}
	return errors.Is(syncErr, unix.EIO) || errors.Is(syncErr, unix.ENOSPC) || errors.Is(syncErr, unix.EDQUOT)
}
