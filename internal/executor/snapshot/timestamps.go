package snapshot

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// fileVersion changes with every modification of a file, provided that
// waitForNewerChangeTime was called for it and that nobody had the file open for writing.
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

// waitForNewerChangeTime returns once any further change would get a ctime other than
// changedNanos. Content that is read afterwards is therefore identified by its fileVersion.
func waitForNewerChangeTime(changedNanos int64, isMultigrain bool) {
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

// tracksMappedWrites reports whether the first write through each new shared mapping changes
// a timestamp in the file system of directory. On tmpfs it does not if the page was read first.
func tracksMappedWrites(directory int) bool {
	var fileSystem unix.Statfs_t
	_ = unix.Fstatfs(directory, &fileSystem) // A type that cannot be read is tested.
	switch fileSystem.Type {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC:
		return true
	case unix.TMPFS_MAGIC:
		return false
	}
	// The test file is beside the directory, where no run sees it.
	name := "../.snapws-probe-" + rand.Text()
	file, err := openAt(directory, name, unix.O_RDWR|unix.O_CREAT|unix.O_EXCL, unix.RESOLVE_NO_XDEV)
	if err != nil {
		return false
	}
	defer unix.Close(file)
	if unix.Unlinkat(directory, name, 0) != nil {
		return false
	}
	const oldSeconds = 1 << 30
	if _, err := unix.Write(file, []byte{1}); err != nil {
		return false
	}
	mapping, err := unix.Mmap(file, 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	// System calls read the mapping and then write to it, so that a full disk gives an error instead of SIGBUS.
	_, readErr := unix.Pwrite(file, mapping, 1)
	resetErr := unix.Futimes(file, []unix.Timeval{{Sec: oldSeconds}, {Sec: oldSeconds}})
	_, writeErr := unix.Pread(file, mapping, 1)
	var stat unix.Stat_t
	return errors.Join(readErr, resetErr, writeErr, unix.Munmap(mapping), unix.Fstat(file, &stat)) == nil && stat.Mtim.Sec != oldSeconds
}
