package snapshot

import (
	"errors"

	"golang.org/x/sys/unix"
)

// An append to an empty file leaves the same bytes and metadata as a rewrite with O_TRUNC. A sentinel extent tells them apart,
// also across restarts: it is one preallocated block beyond the end of the file, which a truncation frees and a write keeps.

// sentinelOffset is beyond the size limit of a workspace.
const sentinelOffset = 1 << 39

// hasSpaceForSentinels reports whether fileCount sentinel extents take at most a tenth of the free space of the file system of directory.
func hasSpaceForSentinels(directory, fileCount int) bool {
	var fileSystem unix.Statfs_t
	return unix.Fstatfs(directory, &fileSystem) == nil && uint64(fileCount)*blockSize <= fileSystem.Bavail*uint64(fileSystem.Bsize)/10
}

// allocateSentinelExtent reports whether it gave the file of descriptor a sentinel extent. The file keeps its size, mtime and atime.
func allocateSentinelExtent(descriptor int) bool {
	path := GetDescriptorPath(descriptor)
	writer, err := unix.Open(path, unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(writer)
	var stat unix.Stat_t
	if unix.Fstat(writer, &stat) != nil || stat.Size > sentinelOffset {
		return false
	}
	if _, err := unix.Fgetxattr(writer, "security.capability", nil); err == nil || stat.Mode&(unix.S_ISUID|unix.S_ISGID) != 0 {
		return false // fallocate may remove these privileges.
	}
	restoreTime := func() error { return unix.UtimesNano(path, []unix.Timespec{{Nsec: unix.UTIME_OMIT}, stat.Mtim}) }
	// fallocate sets the mtime, so the first call checks the permission to restore it.
	if restoreTime() != nil || errors.Join(unix.Fallocate(writer, unix.FALLOC_FL_KEEP_SIZE, sentinelOffset, blockSize), restoreTime()) != nil {
		return false
	}
	hasSentinel, _ := hasSentinelExtent(descriptor) // A sentinel that cannot be read counts as none.
	return hasSentinel
}

// hasSentinelExtent accepts an O_PATH descriptor.
func hasSentinelExtent(descriptor int) (bool, error) {
	reader, err := unix.Open(GetDescriptorPath(descriptor), fileFlags|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, err
	}
	defer unix.Close(reader)
	found, err := findFirstExtent(reader, sentinelOffset, blockSize)
	return found.length > 0, err
}
