// Package usage finds the processes and sandboxes that use a directory.
//
// A bind mount counts as a use, and so does a layer of an overlay. A copy of a mount that a namespace merely inherited
// counts only while a process is inside it: every new namespace inherits all
// mounts, so otherwise unrelated sandboxes would keep each other's mounts busy.
// A process is inside by the identity of its files, because its namespace can show them at any path.
package usage

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

type request struct {
	check  func(namespaces []*namespace) error
	isDone bool
	err    error
}

// Reading /proc costs as much for one directory as for many, and delays every mount
// operation of the machine. So one caller at a time reads it, for all that were waiting.
var (
	queueMutex sync.Mutex
	queue      []*request
	readMutex  sync.Mutex
)

func statMount(descriptor int) (stat unix.Statx_t, _ error) {
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &stat)
	return stat, os.NewSyscallError("statx", err)
}

// Check returns busy if the file system whose root is open as descriptor, and is mounted at path, is in use.
// It skips the users of that very mount, which umount(2) detects faster.
func Check(descriptor int, path string) error {
	stat, err := statMount(descriptor)
	target := device{int(stat.Dev_major), int(stat.Dev_minor)}
	if err != nil || getScanState().isOnlyMount(target) {
		return err
	}
	return runCheck(func(namespaces []*namespace) error {
		// An inherited copy covers the same directory as the mount itself.
		var mountPoint location
		if mount := namespaces[0].mounts[int(stat.Mnt_id)]; mount != nil {
			mountPoint = namespaces[0].locateMountPoint(mount)
		}
		isInherited := func(n *namespace, mount *mountinfo.Info) bool {
			return n.locateMountPoint(mount) == mountPoint || n.isMountedInChrootAt(mount, path)
		}
		return cmp.Or(checkBindMounts(namespaces, location{target, "/"}, path, isInherited), checkLayers(namespaces, path),
			checkFileSystemUsers(namespaces, target, path, false))
	})
}

// CheckDetached is Check for the file system with deviceNumber, which another program has unmounted from path or moved away.
func CheckDetached(deviceNumber uint64, path string) error {
	target := device{int(unix.Major(deviceNumber)), int(unix.Minor(deviceNumber))}
	return runCheck(func(namespaces []*namespace) error {
		isInherited := func(n *namespace, mount *mountinfo.Info) bool {
			return n != namespaces[0] && strings.HasSuffix(mount.Mountpoint, path)
		}
		return cmp.Or(checkBindMounts(namespaces, location{target, "/"}, path, isInherited), checkFileSystemUsers(namespaces, target, path, true))
	})
}

// CheckChild returns busy if the directory at path, in the directory that is open as parent, is in use. A read-only bind mount may cover it.
// isNameUnique says that no other file has its name. That also finds the users of files that were deleted, or are renamed during the check.
func CheckChild(parent int, path string, isNameUnique bool) error {
	stat, err := statMount(parent)
	if err != nil {
		return err
	}
	name, target := filepath.Base(path), device{int(stat.Dev_major), int(stat.Dev_minor)}
	listInodeNumbers := sync.OnceValue(func() map[uint64]bool {
		numbers := map[uint64]bool{}
		addInodeNumbers(numbers, parent, name, target)
		return numbers
	})
	return runCheck(func(namespaces []*namespace) error {
		directory := locate(namespaces[0].mounts[int(stat.Mnt_id)], path)
		isOwnCover := func(n *namespace, mount *mountinfo.Info) bool {
			return !strings.HasPrefix(mount.Options, "rw") && (n.locateMountPoint(mount) == directory || n.isMountedInChrootAt(mount, path))
		}
		if err := cmp.Or(checkBindMounts(namespaces, directory, path, isOwnCover), checkLayers(namespaces, path), checkIndirectLayers(namespaces, path)); err != nil {
			return err
		}
		for index, n := range namespaces {
			for _, p := range n.processes {
				if p.hasReference(func(r *reference) bool {
					if p.isSelf && r.path == path { // The backend itself holds the directory open.
						return false
					}
					if !p.isSelf && r.isInDetachedBindMount(namespaces, parent, name, target, listInodeNumbers) {
						return true
					}
					return index == 0 && isWithin(r.path, path) || isNameUnique && strings.Contains(r.path, name) || r.isBelowDirectory(parent, name)
				}) {
					return apierror.New(apierror.Busy, "%q is in use by %s", path, p)
				}
			}
		}
		return nil
	})
}

// runCheck calls check with the namespaces as they are after the call has begun. The first is this process's own.
func runCheck(check func(namespaces []*namespace) error) error {
	own := &request{check: check}
	queueMutex.Lock()
	queue = append(queue, own)
	queueMutex.Unlock()

	readMutex.Lock()
	defer readMutex.Unlock()
	if !own.isDone {
		queueMutex.Lock()
		batch := queue
		queue = nil
		queueMutex.Unlock()
		err := runCompleteScan(func() error {
			namespaces, err := listNamespaces()
			for _, r := range batch {
				if r.isDone = true; err == nil {
					r.err = r.check(namespaces)
				}
			}
			return err
		})
		for _, r := range batch {
			r.err = cmp.Or(r.err, err)
		}
	}
	return own.err
}

// location names a directory independently of where its file system is mounted.
type location struct {
	device device
	path   string
}

func locate(mount *mountinfo.Info, path string) location {
	if mount == nil {
		return location{}
	}
	return location{device{mount.Major, mount.Minor}, filepath.Join(mount.Root, strings.TrimPrefix(path, mount.Mountpoint))}
}

func isWithin(path, directory string) bool {
	rest, ok := strings.CutPrefix(path, directory)
	return ok && (rest == "" || rest[0] == '/' || directory == "/")
}

func (n *namespace) locateMountPoint(mount *mountinfo.Info) location {
	return locate(n.mounts[mount.Parent], mount.Mountpoint)
}

// isMountedInChrootAt reports whether mount, whose parent mount a partial table lacks, covers the directory that this process has at path.
func (n *namespace) isMountedInChrootAt(mount *mountinfo.Info, path string) bool {
	if !n.isPartial || n.mounts[mount.Parent] != nil || filepath.Base(mount.Mountpoint) != filepath.Base(path) {
		return false
	}
	const flags, mask = unix.AT_STATX_DONT_SYNC, unix.STATX_INO | unix.STATX_MNT_ID
	var actual, expected unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, "/proc/"+n.processes[0].pid+"/root"+filepath.Dir(mount.Mountpoint), flags, mask, &actual) == nil &&
		unix.Statx(unix.AT_FDCWD, filepath.Dir(path), flags, mask, &expected) == nil &&
		int(actual.Mnt_id) == mount.Parent && actual.Ino == expected.Ino && actual.Dev_major == expected.Dev_major && actual.Dev_minor == expected.Dev_minor
}

// checkBindMounts returns busy if directory, which is at path, or a descendant is the root of a mount that isExempt does not accept.
func checkBindMounts(namespaces []*namespace, directory location, path string, isExempt func(*namespace, *mountinfo.Info) bool) error {
	for _, n := range namespaces {
		for _, mount := range n.mountsByDevice[directory.device] {
			if isWithin(mount.Root, directory.path) && !isExempt(n, mount) {
				return apierror.New(apierror.Busy, "%q is in use: it is bind-mounted at %q in the mount namespace of %s", path, mount.Mountpoint, n.processes[0])
			}
		}
	}
	return nil
}

// checkFileSystemUsers returns busy if another process refers to a file of target. Unless isDetached, it skips the namespaces that have no further mount of it.
func checkFileSystemUsers(namespaces []*namespace, target device, path string, isDetached bool) error {
	for index, n := range namespaces {
		if mountCount := len(n.mountsByDevice[target]); !isDetached && !n.isPartial && (mountCount == 0 || index == 0 && mountCount == 1) {
			continue
		}
		for _, p := range n.processes {
			if !p.isSelf && p.hasReference(func(r *reference) bool { return r.getInode().device == target }) {
				return apierror.New(apierror.Busy, "%q is in use by %s", path, p)
			}
		}
	}
	return nil
}
