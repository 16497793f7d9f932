package usage

import (
	"errors"
	"math"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"
)

// These definitions are from linux/mount.h and linux/nsfs.h, and need Linux 6.12.
const (
	listmountRoot        = math.MaxUint64
	statmountSuperblock  = 1
	getNextNamespace     = 0x8010b70b
	getPreviousNamespace = 0x8010b70c
)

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

// mountDevices caches the device of each unique mount ID, which is never reused.
var mountDevices, _ = lru.New[uint64, device](1 << 15)

// isOnlyMount reports whether it could establish that no namespace has another mount of the file system
// whose first mount descriptor is open on. Unlike /proc, it costs little per mount and nothing per process.
func isOnlyMount(descriptor int) bool {
	var stat unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID_UNIQUE, &stat)
	if err != nil || stat.Mask&unix.STATX_MNT_ID_UNIQUE == 0 {
		return false
	}
	namespaceIDs, err := listNamespaceIDs()
	for _, namespaceID := range namespaceIDs {
		if mayHaveLaterMount(namespaceID, stat.Mnt_id, device{int(stat.Dev_major), int(stat.Dev_minor)}) {
			return false
		}
	}
	return err == nil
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

// mayHaveLaterMount examines the mounts that were created after the one with the ID after, as any copy of it was.
func mayHaveLaterMount(namespaceID, after uint64, expected device) bool {
	var mountIDs [1024]uint64
	for {
		request := mountRequest{size: uint32(unsafe.Sizeof(mountRequest{})), mountID: listmountRoot, parameter: after, namespaceID: namespaceID}
		count, _, errno := unix.Syscall6(unix.SYS_LISTMOUNT, uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&mountIDs)), uintptr(len(mountIDs)), 0, 0, 0)
		if errno != 0 {
			return !errors.Is(errno, unix.ENOENT) // ENOENT means that the namespace or mount has just ended.
		}
		for _, after = range mountIDs[:count] {
			actual, ok := mountDevices.Peek(after)
			if !ok {
				var status mountStatus
				request.mountID, request.parameter = after, statmountSuperblock
				_, _, errno := unix.Syscall6(unix.SYS_STATMOUNT, uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&status)), unsafe.Sizeof(status), 0, 0, 0)
				if errors.Is(errno, unix.ENOENT) {
					continue
				} else if errno != 0 {
					return true
				}
				actual = device{int(status.major), int(status.minor)}
				mountDevices.Add(after, actual)
			}
			if actual == expected {
				return true
			}
		}
		if int(count) < len(mountIDs) {
			return false
		}
	}
}
