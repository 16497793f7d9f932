package snapshot

import (
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// fileVersion changes with every modification of a file, provided that
// waitUntilSettled was called for it and that nobody had the file open for writing.
type fileVersion struct {
	device, inode               uint64
	mode                        uint32
	size                        int64
	modifiedNanos, changedNanos int64
}

func newFileVersion(stat *unix.Stat_t) fileVersion {
	return fileVersion{stat.Dev, stat.Ino, stat.Mode, stat.Size, convertToNanos(stat.Mtim), convertToNanos(stat.Ctim)}
}

// convertToNanos saturates outside the years 1678 to 2262.
func convertToNanos(timestamp unix.Timespec) int64 {
	const maxSeconds = math.MaxInt64/int64(time.Second) - 1
	seconds, nanos := timestamp.Unix()
	return min(max(seconds, -maxSeconds), maxSeconds)*int64(time.Second) + nanos
}

var hasMultigrainKernel = sync.OnceValue(func() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // A release that cannot be read counts as old.
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major > 6 || major == 6 && minor >= 13
})

// hasMultigrainTimestamps reports whether the file system of descriptor gives the
// first change after a stat call a new ctime, even within the same clock tick.
func hasMultigrainTimestamps(descriptor int) bool {
	var fileSystem unix.Statfs_t
	if !hasMultigrainKernel() || unix.Fstatfs(descriptor, &fileSystem) != nil {
		return false
	}
	switch fileSystem.Type {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		return true
	}
	return false
}

// waitUntilSettled returns once any further change would get a ctime other than
// changedNanos. Content that is read afterwards is therefore identified by its fileVersion.
func waitUntilSettled(changedNanos int64, isMultigrain bool) {
	granularity := time.Nanosecond
	if changedNanos%int64(time.Second) == 0 {
		granularity = time.Second
	} else if isMultigrain {
		return
	}
	const maxTick = 20 * time.Millisecond
	for {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // This clock always exists.
		// A ctime beyond the current tick stems from a clock step, and differs from the next one too.
		if remaining := time.Duration(changedNanos-now.Nano()) + granularity; remaining <= 0 || remaining > granularity+maxTick {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// isOpenForWriting reports whether any process has the file open or mapped for writing.
// It reports false where leases are not available.
func isOpenForWriting(descriptor int) bool {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_UNLCK) // Closing the file also ends the lease.
	}
	return err == unix.EAGAIN //nolint:errorlint // FcntlInt returns a bare errno.
}
