// Package usage finds the processes and sandboxes that use a directory.
//
// A bind mount counts as a use. A copy of a mount that a namespace merely inherited
// counts only while a process is inside it: every new namespace inherits all
// mounts, so otherwise unrelated sandboxes would keep each other's mounts busy.
package usage

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

type request struct {
	mountID int
	path    string
	isDone  bool
	err     error
}

// Reading /proc costs as much for one directory as for many, and delays every mount
// operation of the machine. So one caller at a time reads it, for all that were waiting.
var (
	queueMutex sync.Mutex
	queue      []*request
	readMutex  sync.Mutex
)

// Check returns busy if the directory, which is open as descriptor and is at path, is in use.
// For the root of a mount it skips the processes of this namespace, which umount(2) detects faster.
func Check(descriptor int, path string) error { return checkPath(descriptor, path, false) }

// CheckChild is Check for the directory at path in the file system of parent, even if a read-only bind mount covers it.
func CheckChild(parent int, path string) error { return checkPath(parent, path, true) }

func checkPath(descriptor int, path string, isParent bool) error {
	var stat unix.Statx_t
	if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &stat); err != nil {
		return os.NewSyscallError("statx", err)
	}
	if !isParent && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 && getScanState().isOnlyMount(device{int(stat.Dev_major), int(stat.Dev_minor)}) {
		return nil
	}
	own := &request{mountID: int(stat.Mnt_id), path: path}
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
		namespaces, err := listNamespaces()
		for _, r := range batch {
			if r.isDone, r.err = true, err; err == nil {
				r.err = r.check(namespaces)
			}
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

func isWritable(mount *mountinfo.Info) bool { return strings.HasPrefix(mount.Options, "rw") }

// check examines every namespace. The first is this process's own.
func (r *request) check(namespaces []*namespace) error {
	ownMounts := namespaces[0].mounts
	mount := ownMounts[r.mountID]
	directory, isMountRoot := locate(mount, r.path), mount != nil && mount.Mountpoint == r.path
	// An inherited copy covers the same directory as the mount itself.
	mountPoint := location{path: "none"}
	if isMountRoot {
		mountPoint = locate(ownMounts[mount.Parent], r.path)
	}
	// Every bind mount of a directory that its own read-only bind mount covers is read-only too, and counts nevertheless.
	isCovered := !isMountRoot && slices.ContainsFunc(namespaces[0].mountsByDevice[directory.device], func(other *mountinfo.Info) bool {
		return other.Mountpoint == r.path && !isWritable(other)
	})
	if isCovered {
		mountPoint = directory
	}
	for index, n := range namespaces {
		for _, other := range n.mountsByDevice[directory.device] {
			if isWithin(other.Root, directory.path) && (isCovered || isWritable(other)) && locate(n.mounts[other.Parent], other.Mountpoint) != mountPoint {
				return apierror.New(apierror.Busy, "%q is in use: it is bind-mounted at %q in the mount namespace of %s", r.path, other.Mountpoint, n.processes[0])
			}
		}
		if isMountRoot && (index == 0 || len(n.mountsByDevice[directory.device]) == 0) {
			continue
		}
		for _, p := range n.processes {
			if p.isUsing(r.path) {
				return apierror.New(apierror.Busy, "%q is in use by %s", r.path, p)
			}
		}
	}
	return nil
}
