package snapshot

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// AttachmentRecord is the part of a mount's stored record from which Mount.GetAttachments takes the initial attachment.
type AttachmentRecord struct {
	// Attachment is the result of GetAttachment when the mount was created.
	Attachment string `json:"attachment,omitempty"`
	// Only releases up to 53cc2b5 set these, when they replaced Attachment after a reboot.
	RestartNanos  int64      `json:"restart_nanos,omitempty"`
	LossIntervals []struct{} `json:"loss_intervals,omitempty"`
}

// GetInitialAttachment returns "" if an earlier release has recorded a reboot, or torn files in the mount's private stateDirectory.
func (r AttachmentRecord) GetInitialAttachment(stateDirectory string) string {
	_, err := os.Lstat(filepath.Join(stateDirectory, "torn-files.json"))
	if r.RestartNanos != 0 || len(r.LossIntervals) > 0 || !errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	return r.Attachment
}

// GetBootID returns the kernel's ID of the current boot.
func GetBootID() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bootID), err
}

// GetAttachment identifies the boot, and the superblock or else the mount of directory. While it stays the same, so does the page cache.
func GetAttachment(bootID string, directory int) string {
	if superblockID := findSuperblockID(directory); superblockID != "" {
		return bootID + superblockID
	}
	var stat unix.Statx_t
	_ = unix.Statx(directory, "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID|unix.STATX_MNT_ID_UNIQUE, &stat) // The boot ID then decides alone.
	return bootID + strconv.FormatUint(stat.Mnt_id, 10)
}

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
		return FindBtrfsSysfsPath(descriptor)
	default:
		return ""
	}
	devicePath, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	if err != nil {
		return ""
	}
	return filepath.Join("/sys/fs", typeName, filepath.Base(devicePath))
}

// FindBtrfsSysfsPath returns the sysfs directory of a Btrfs, which is named by the UUID that BTRFS_IOC_FS_INFO gives.
func FindBtrfsSysfsPath(descriptor int) string {
	const fsInfoRequest, uuidOffset = 0x8400941f, 16
	var info [1024]byte
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), fsInfoRequest, uintptr(unsafe.Pointer(&info))); errno != 0 {
		return ""
	}
	uuid := info[uuidOffset:]
	return fmt.Sprintf("/sys/fs/btrfs/%x-%x-%x-%x-%x", uuid[:4], uuid[4:6], uuid[6:8], uuid[8:10], uuid[10:16])
}
