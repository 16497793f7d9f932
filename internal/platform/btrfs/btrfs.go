// Package btrfs formats and controls a Btrfs with one device. Each descriptor parameter is an open file or directory of that file system.
package btrfs

import (
	"errors"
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
func SetQuota(descriptor int, byteCount int64) error { return setGroupLimit(descriptor, 0, byteCount) }

// parentGroupID is the quota group 1/1.
const parentGroupID = 1<<48 | 1

// SetParentQuota is SetQuota for the sum of the subvolumes that JoinParentGroup was called for.
func SetParentQuota(descriptor int, byteCount int64) error {
	if err := createParentGroup(descriptor); err != nil {
		return err
	}
	return setGroupLimit(descriptor, parentGroupID, byteCount)
}

func createParentGroup(descriptor int) error {
	return ignoreErrno(callIoctl(descriptor, "BTRFS_IOC_QGROUP_CREATE", 0x4010942a, &[2]uint64{1, parentGroupID}), unix.EEXIST)
}

func ignoreErrno(err error, errno unix.Errno) error {
	if errors.Is(err, errno) {
		return nil
	}
	return err
}

// setGroupLimit takes a groupID of 0 for descriptor's subvolume.
func setGroupLimit(descriptor int, groupID uint64, byteCount int64) error {
	const maxReferencedFlag = 1
	limit := struct{ groupID, flags, maxReferenced, _, _, _ uint64 }{groupID: groupID, flags: maxReferencedFlag, maxReferenced: uint64(byteCount)}
	if byteCount == 0 {
		limit.maxReferenced = math.MaxUint64
	}
	return callIoctl(descriptor, "BTRFS_IOC_QGROUP_LIMIT", 0x8030942b, &limit)
}

func getSubvolumeID(descriptor int) (uint64, error) {
	lookup := struct {
		treeID, objectID uint64
		_                [4080]byte
	}{objectID: firstFreeObjectID}
	err := callIoctl(descriptor, "BTRFS_IOC_INO_LOOKUP", 0xd0009412, &lookup)
	return lookup.treeID, err
}

// GetQuota returns the byteCount of the last SetQuota for descriptor's subvolume.
func GetQuota(descriptor int) (byteCount int64, _ error) {
	const maxReferencedOffset = 8
	subvolumeID, err := getSubvolumeID(descriptor)
	searchErr := new(searchArgument).visitItems(descriptor, quotaTreeID, func(i item) {
		if i.itemType == quotaLimitType && i.offset == subvolumeID {
			byteCount = i.readInteger(maxReferencedOffset)
		}
	})
	return byteCount, errors.Join(err, searchErr)
}

// JoinParentGroup makes SetParentQuota cover descriptor's subvolume. It is idempotent.
func JoinParentGroup(descriptor int) error {
	subvolumeID, err := getSubvolumeID(descriptor)
	if err := errors.Join(err, createParentGroup(descriptor)); err != nil {
		return err
	}
	return ignoreErrno(callIoctl(descriptor, "BTRFS_IOC_QGROUP_ASSIGN", 0x40189429, &[3]uint64{1, subvolumeID, parentGroupID}), unix.EEXIST)
}

// GetFreeMetadataBytes returns the unused space of the block groups for metadata, less the kernel's own reserve. It does no I/O.
func GetFreeMetadataBytes(descriptor int) (byteCount int64, _ error) {
	const metadataFlag, reserveFlag, slotCount = 1 << 2, 1 << 49, 16
	info := struct {
		slotCount, spaceCount uint64
		spaces                [slotCount]struct{ flags, totalBytes, usedBytes int64 }
	}{slotCount: slotCount}
	err := callIoctl(descriptor, "BTRFS_IOC_SPACE_INFO", 0xc0109414, &info)
	for _, space := range info.spaces {
		if space.flags&metadataFlag != 0 {
			byteCount += space.totalBytes - space.usedBytes
		} else if space.flags&reserveFlag != 0 {
			byteCount -= space.totalBytes
		}
	}
	return byteCount, err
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

// Resize makes the file system use the first byteCount bytes of its device. It relocates the block groups beyond them: see GetAssignedEnd.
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

// Trim discards the free blocks, except those from which metadata is being allocated.
func Trim(descriptor int) error {
	return callIoctl(descriptor, "FITRIM", 0xc0185879, &struct{ start, length, minLength uint64 }{length: math.MaxUint64})
}

// CommitTransaction makes the blocks that were freed so far available. Unlike syncfs, it consumes no writeback error and waits for no dirty data.
// No block that was written before the call has a higher ID than transactionID.
func CommitTransaction(descriptor int) (transactionID uint64, _ error) {
	if err := callIoctl(descriptor, "BTRFS_IOC_START_SYNC", 0x80089418, &transactionID); err != nil {
		return 0, err
	}
	return transactionID, callIoctl(descriptor, "BTRFS_IOC_WAIT_SYNC", 0x40089416, new(transactionID))
}
