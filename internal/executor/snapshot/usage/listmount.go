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
	_           [2]uint32
	namespaceID uint64
}

type mountStatus struct {
	_            [2]uint64
	major, minor uint32
	_            [61]uint64
}

// countMounts returns the number of mounts of each device, in all namespaces.
func countMounts(cache *deviceCache) (map[device]int, error) {
	namespaceIDs, err := listNamespaceIDs()
	counts := map[device]int{}
	for _, namespaceID := range namespaceIDs {
		if err == nil {
			err = addMounts(counts, cache, namespaceID)
		}
	}
	return counts, err
}

func listNamespaceIDs() ([]uint64, error) {
	namespaceIDs := []uint64{0} // 0 is the caller's namespace.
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
			current, namespaceIDs = int(next), append(namespaceIDs, info.namespaceID)
		}
	}
	return namespaceIDs, nil
}

func addMounts(counts map[device]int, cache *deviceCache, namespaceID uint64) error {
	var mountID uint64
	for capacity := minListedCount; ; capacity = min(8*capacity, maxListedCount) {
		mountIDs := make([]uint64, capacity)
		request := mountRequest{size: mountRequestSize, mountID: listmountRoot, parameter: mountID, namespaceID: namespaceID}
		count, _, errno := unix.Syscall6(unix.SYS_LISTMOUNT, uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&mountIDs[0])), uintptr(capacity), 0, 0, 0)
		if errors.Is(errno, unix.ENOENT) {
			return nil // The namespace has just ended.
		} else if errno != 0 {
			return errno
		}
		for _, mountID = range mountIDs[:count] {
			mountDevice, err := getDevice(cache, namespaceID, mountID)
			if err == nil {
				counts[mountDevice]++
			} else if !errors.Is(err, unix.ENOENT) { // ENOENT means that the mount has just ended.
				return err
			}
		}
		if int(count) < capacity {
			return nil
		}
	}
}

func getDevice(cache *deviceCache, namespaceID, mountID uint64) (device, error) {
	if cached, ok := cache.get(mountID); ok {
		return cached, nil
	}
	var status mountStatus
	request := mountRequest{size: mountRequestSize, mountID: mountID, parameter: statmountSuperblock, namespaceID: namespaceID}
	if _, _, errno := unix.Syscall6(unix.SYS_STATMOUNT, uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&status)), unsafe.Sizeof(status), 0, 0, 0); errno != 0 {
		return device{}, errno
	}
	mountDevice := device{int(status.major), int(status.minor)}
	cache.add(mountID, mountDevice)
	return mountDevice, nil
}
