// Package btrfs formats and controls a Btrfs with one device. Each descriptor parameter is an open directory of that file system.
package btrfs

import (
	"math"
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are the smallest sizes that Format and Resize accept.
const MinFormatBytes, MinResizeBytes = 48 << 20, 256 << 20

func callIoctl[T any](descriptor int, name string, request uintptr, argument *T) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(unsafe.Pointer(argument))); errno != 0 {
		return os.NewSyscallError(name, errno)
	}
	return nil
}

// nameArgument is struct btrfs_ioctl_vol_args.
type nameArgument struct {
	_    int64
	name [4088]byte
}

func newNameArgument(name string) *nameArgument {
	argument := &nameArgument{}
	copy(argument.name[:], name)
	return argument
}

// CreateSubvolume creates an empty subvolume in the directory of descriptor.
func CreateSubvolume(descriptor int, name string) error {
	return callIoctl(descriptor, "BTRFS_IOC_SUBVOL_CREATE", 0x5000940e, newNameArgument(name))
}

// EnableQuotas gives each subvolume a quota group. The setting is stored in the file system.
func EnableQuotas(descriptor int) error {
	const enableCommand = 1
	return callIoctl(descriptor, "BTRFS_IOC_QUOTA_CTL", 0xc0109428, &[2]uint64{enableCommand})
}

// SetQuota limits the data and metadata of descriptor's subvolume to byteCount, also for root. A byteCount of 0 removes the limit.
func SetQuota(descriptor int, byteCount int64) error {
	const maxReferencedFlag = 1
	limit := struct{ _, flags, maxReferenced, _, _, _ uint64 }{flags: maxReferencedFlag, maxReferenced: uint64(byteCount)}
	if byteCount == 0 {
		limit.maxReferenced = math.MaxUint64
	}
	return callIoctl(descriptor, "BTRFS_IOC_QGROUP_LIMIT", 0x8030942b, &limit)
}

// DeviceUsage describes the device. AssignedBytes are in block groups, which Btrfs creates before it accepts the writes that need them.
type DeviceUsage struct{ AssignedBytes, TotalBytes int64 }

// GetDeviceUsage does no I/O.
func GetDeviceUsage(descriptor int) (DeviceUsage, error) {
	info := struct {
		deviceID uint64
		_        [16]byte
		usage    DeviceUsage
		_        [4056]byte
	}{deviceID: 1}
	err := callIoctl(descriptor, "BTRFS_IOC_DEV_INFO", 0xd000941e, &info)
	return info.usage, err
}

// Resize makes the file system use the first byteCount bytes of its device, and moves the block groups that lie beyond them.
func Resize(descriptor int, byteCount int64) error {
	if err := callIoctl(descriptor, "BTRFS_IOC_RESIZE", 0x50009403, newNameArgument(strconv.FormatInt(byteCount, 10))); err != nil {
		return err
	}
	// During a balance the ioctl does nothing, and returns a positive code.
	usage, err := GetDeviceUsage(descriptor)
	if err == nil && usage.TotalBytes != byteCount {
		return os.NewSyscallError("BTRFS_IOC_RESIZE", unix.EBUSY)
	}
	return err
}

// RewriteMetadata moves all metadata to new block groups. Trim skips the free blocks of the group from which metadata is being allocated.
func RewriteMetadata(descriptor int) error {
	const metadataFlag = 1 << 2
	return callIoctl(descriptor, "BTRFS_IOC_BALANCE_V2", 0xc4009420, &[128]uint64{metadataFlag})
}

// Trim discards the free blocks.
func Trim(descriptor int) error {
	return callIoctl(descriptor, "FITRIM", 0xc0185879, &struct{ start, length, minLength uint64 }{length: math.MaxUint64})
}

// CommitTransaction makes the blocks that were freed so far available. Unlike syncfs, it consumes no writeback error and waits for no dirty data.
func CommitTransaction(descriptor int) error {
	var transactionID uint64
	if err := callIoctl(descriptor, "BTRFS_IOC_START_SYNC", 0x80089418, &transactionID); err != nil {
		return err
	}
	return callIoctl(descriptor, "BTRFS_IOC_WAIT_SYNC", 0x40089416, &transactionID)
}
