package snapshot

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// DiskSpace is what a directory's files may take.
type DiskSpace struct{ TotalBytes, FreeBytes int64 }

// GetDiskSpace is statfs within the quota of a Btrfs subvolume. Other file systems report a directory's quota in statfs themselves.
func GetDiskSpace(directory string) (DiskSpace, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return DiskSpace{}, &os.PathError{Op: "statfs", Path: directory, Err: err}
	}
	space := DiskSpace{int64(status.Blocks) * status.Bsize, int64(status.Bavail) * status.Bsize}
	if uint32(status.Type) != unix.BTRFS_SUPER_MAGIC {
		return space, nil
	}
	groupPath, err := findQuotaGroupPath(directory)
	if err != nil {
		return space, err
	}
	readBytes := func(name string) int64 {
		text, _ := os.ReadFile(filepath.Join(groupPath, name)) // The group is absent while quotas are off.
		byteCount, _ := strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64)
		return byteCount
	}
	for _, kind := range []string{"referenced", "exclusive"} {
		if limit := readBytes("max_" + kind); limit > 0 {
			// A reservation becomes usage, so this order may count it twice, and never misses it.
			usedBytes := readBytes("rsv_data") + readBytes("rsv_meta_pertrans") + readBytes("rsv_meta_prealloc") + readBytes(kind)
			space = DiskSpace{min(space.TotalBytes, limit), min(space.FreeBytes, max(limit-usedBytes, 0))}
		}
	}
	return space, nil
}

// findQuotaGroupPath returns the sysfs directory of the quota group of directory's subvolume, whose ID BTRFS_IOC_INO_LOOKUP gives.
func findQuotaGroupPath(directory string) (string, error) {
	const lookupRequest, subvolumeRootInode = 0xd0009412, 256
	descriptor, err := unix.Open(directory, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", &os.PathError{Op: "open", Path: directory, Err: err}
	}
	defer unix.Close(descriptor)
	lookup := struct {
		subvolumeID, inode uint64
		_                  [4080]byte
	}{inode: subvolumeRootInode}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), lookupRequest, uintptr(unsafe.Pointer(&lookup))); errno != 0 {
		return "", &os.PathError{Op: "BTRFS_IOC_INO_LOOKUP", Path: directory, Err: errno}
	}
	return fmt.Sprintf("%s/qgroups/0_%d", FindBtrfsSysfsPath(descriptor), lookup.subvolumeID), nil
}
