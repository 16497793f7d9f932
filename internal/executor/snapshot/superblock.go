package snapshot

import (
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

// findSuperblockID identifies the superblock of directory within one boot, in every mount namespace. It returns "" if sysfs has no entry for it.
// The kernel creates that entry with the superblock and deletes it with it, and sysfs does not reuse inode numbers.
func findSuperblockID(directory int) string {
	descriptor, err := unix.Openat(directory, ".", unix.O_DIRECTORY|unix.O_CLOEXEC, 0) // An ioctl fails on an O_PATH descriptor.
	if err != nil {
		return ""
	}
	defer unix.Close(descriptor)
	var stat unix.Stat_t
	path := findSysfsPath(descriptor)
	if path == "" || unix.Stat(path, &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%s:%d", path, stat.Ino)
}

// findSysfsPath returns the sysfs directory of an ext4, XFS or Btrfs file system, and otherwise "".
func findSysfsPath(descriptor int) string {
	var fileSystem unix.Statfs_t
	var stat unix.Stat_t
	if unix.Fstatfs(descriptor, &fileSystem) != nil || unix.Fstat(descriptor, &stat) != nil {
		return ""
	}
	typeName := "ext4"
	switch uint32(fileSystem.Type) {
	case unix.EXT4_SUPER_MAGIC:
	case unix.XFS_SUPER_MAGIC:
		typeName = "xfs"
	case unix.BTRFS_SUPER_MAGIC:
		return findBtrfsSysfsPath(descriptor)
	default:
		return ""
	}
	devicePath, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	if err != nil {
		return ""
	}
	return filepath.Join("/sys/fs", typeName, filepath.Base(devicePath))
}

// findBtrfsSysfsPath uses BTRFS_IOC_FS_INFO, because Btrfs names its sysfs directory by UUID.
func findBtrfsSysfsPath(descriptor int) string {
	const fsInfoRequest, uuidOffset = 0x8400941f, 16
	var info [1024]byte
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), fsInfoRequest, uintptr(unsafe.Pointer(&info))); errno != 0 {
		return ""
	}
	uuid := info[uuidOffset:]
	return fmt.Sprintf("/sys/fs/btrfs/%x-%x-%x-%x-%x", uuid[:4], uuid[4:6], uuid[6:8], uuid[8:10], uuid[10:16])
}
