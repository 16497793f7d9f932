package usage

import (
	"errors"
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These definitions are from linux/mount.h and linux/nsfs.h, and need Linux 6.12.
const (
	listmountRoot        = math.MaxUint64
	statmountSuperblock  = 1
	statmountMount       = 2
	getNextNamespace     = 0x8010b70b
	getPreviousNamespace = 0x8010b70c
)

// Each call waits for the lock of all namespaces, but allocates a buffer as large as the caller's.
const minListedCount, maxListedCount = 256, 16384

const mountRequestSize = uint32(unsafe.Sizeof(mountRequest{}))

type mountRequest struct {
	size, _                         uint32
	mountID, parameter, namespaceID uint64
}

type namespaceInfo struct {
	// mountCount leaves out the topmost mount.
	_, mountCount uint32
	namespaceID   uint64
}

type mountStatus struct {
	_            [2]uint64
	major, minor uint32
	_            [3]uint64
	parentID     uint64
	_            [57]uint64
}

// countMounts returns the number of mounts of each device, in all namespaces.
func countMounts(cache *deviceCache) (map[device]int, error) {
	namespaces, err := listNamespaceInfos()
	counts := map[device]int{}
	for _, namespace := range namespaces {
		if err == nil {
			err = addMounts(counts, cache, namespace)
		}
	}
	return counts, err
}

func listNamespaceInfos() ([]namespaceInfo, error) {
	namespaces := []namespaceInfo{{}} // ID 0 is the caller's namespace.
	for _, direction := range []uintptr{getNextNamespace, getPreviousNamespace} {
		current, err := unix.Open("/proc/self/ns/mnt", unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		for {
			var info namespaceInfo
			next, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(current), direction, uintptr(unsafe.Pointer(&info)))
			unix.Close(current)
			if errors.Is(errno, unix.ENOENT) {
				break
			} else if errno != 0 {
				return nil, errno
			}
			current, namespaces = int(next), append(namespaces, info)
		}
	}
	return namespaces, nil
}

func addMounts(counts map[device]int, cache *deviceCache, namespace namespaceInfo) error {
	mountIDs, err := listMountIDs(namespace.namespaceID, listmountRoot)
	if err == nil && len(mountIDs) > 0 && int(namespace.mountCount) > len(mountIDs) {
		// The kernel takes the first mount on another namespace's initramfs for its root. That may be a /dev which was left there.
		mountIDs, err = listFromTopMount(namespace.namespaceID, mountIDs)
	}
	if err != nil {
		return err
	}
	for _, mountID := range mountIDs {
		mountDevice, err := getDevice(cache, namespace.namespaceID, mountID)
		if err == nil {
			counts[mountDevice]++
		} else if !errors.Is(err, unix.ENOENT) { // ENOENT means that the mount has just ended.
			return err
		}
	}
	return nil
}

// listMountIDs returns the mounts below parentID.
func listMountIDs(namespaceID, parentID uint64) (mountIDs []uint64, _ error) {
	request := mountRequest{size: mountRequestSize, mountID: parentID, namespaceID: namespaceID}
	for capacity := minListedCount; ; capacity = min(8*capacity, maxListedCount) {
		page := make([]uint64, capacity)
		count, _, errno := unix.Syscall6(unix.SYS_LISTMOUNT, uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&page[0])), uintptr(capacity), 0, 0, 0)
		if errors.Is(errno, unix.ENOENT) {
			return nil, nil // The namespace has just ended.
		} else if errno != 0 {
			return nil, errno
		}
		if mountIDs = append(mountIDs, page[:count]...); int(count) < capacity {
			return mountIDs, nil
		}
		request.parameter = page[count-1]
	}
}

// listFromTopMount returns the mounts below the topmost ancestor of mountIDs, which is its own parent.
func listFromTopMount(namespaceID uint64, mountIDs []uint64) ([]uint64, error) {
	for _, mountID := range mountIDs {
		status, err := getMountStatus(namespaceID, mountID, statmountMount)
		for err == nil && status.parentID != mountID {
			mountID = status.parentID
			status, err = getMountStatus(namespaceID, mountID, statmountMount)
		}
		if err == nil {
			return listMountIDs(namespaceID, mountID)
		} else if !errors.Is(err, unix.ENOENT) {
			return nil, err
		}
	}
	return nil, nil // The namespace has just ended.
}

func getMountStatus(namespaceID, mountID, fields uint64) (status mountStatus, _ error) {
	request := mountRequest{size: mountRequestSize, mountID: mountID, parameter: fields, namespaceID: namespaceID}
	_, _, errno := unix.Syscall6(unix.SYS_STATMOUNT, uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&status)), unsafe.Sizeof(status), 0, 0, 0)
	if errno != 0 {
		return status, errno
	}
	return status, nil
}

func getDevice(cache *deviceCache, namespaceID, mountID uint64) (device, error) {
	if cached, ok := cache.get(mountID); ok {
		return cached, nil
	}
	status, err := getMountStatus(namespaceID, mountID, statmountSuperblock)
	if err != nil {
		return device{}, err
	}
	mountDevice := device{int(status.major), int(status.minor)}
	cache.add(mountID, mountDevice)
	return mountDevice, nil
}
