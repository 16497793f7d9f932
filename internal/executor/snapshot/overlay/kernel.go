package overlay

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
)

// cloneMount returns a detached bind mount of a descriptor's directory.
func cloneMount(descriptor int) (int, error) {
	clone, err := unix.OpenTree(descriptor, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	return clone, os.NewSyscallError("open_tree", err)
}

// openImageRoot returns the descriptor of a mounted image that openImageFile needs.
func openImageRoot(mount int) (int, error) {
	root, err := unix.Openat(mount, ".", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	return root, os.NewSyscallError("open the root of an image", err)
}

func openImageFile(root int, nid uint64) (*os.File, error) {
	descriptor, err := unix.OpenByHandleAt(root, erofs.NewHandle(nid), unix.O_RDONLY|unix.O_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("open nid %d of an image: %w", nid, err)
	}
	return os.NewFile(uintptr(descriptor), "image file"), nil
}

// evictPages drops the whole pages in a range. A length of 0 means the rest of the file. A failure only keeps them.
func evictPages(file *os.File, offset, length int64) {
	_ = unix.Fadvise(int(file.Fd()), offset, length, unix.FADV_DONTNEED)
}

// reconfigure remounts a mount's superblock. The flag "ro" or "rw" applies to all of its mounts in all namespaces.
func reconfigure(mount int, flags ...string) error {
	context, err := prepareReconfiguration(mount, flags...)
	if err != nil {
		return err
	}
	defer unix.Close(context)
	return applyReconfiguration(context)
}

// prepareReconfiguration returns the descriptor that applyReconfiguration needs. It refers to the superblock's root until the caller closes it.
func prepareReconfiguration(mount int, flags ...string) (context int, err error) {
	if context, err = unix.Fspick(mount, "", unix.FSPICK_CLOEXEC|unix.FSPICK_EMPTY_PATH); err != nil {
		return -1, os.NewSyscallError("fspick", err)
	}
	for _, flag := range flags {
		if err := unix.FsconfigSetFlag(context, flag); err != nil {
			unix.Close(context)
			return -1, os.NewSyscallError("set the flag "+flag, err)
		}
	}
	return context, nil
}

func applyReconfiguration(context int) error {
	return os.NewSyscallError("remount", unix.FsconfigReconfigure(context))
}

// setReadOnly changes one mount, and not its superblock.
func setReadOnly(mount int, isReadOnly bool) error {
	attributes := unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY}
	if isReadOnly {
		attributes = unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}
	}
	return os.NewSyscallError("mount_setattr", unix.MountSetattr(mount, "", unix.AT_EMPTY_PATH, &attributes))
}

// owner is the user and group of a mount's files.
type owner struct{ uid, gid uint32 }

// createUserNamespace returns a namespace that maps ID 0, which owns the files of every image, to o.
func createUserNamespace(o owner) (*os.File, error) {
	// Only a process can create a namespace. Tracing stops it before its first instruction, and binds it to this thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	process, err := os.StartProcess("/proc/self/exe", []string{"snapws-user-namespace"}, &os.ProcAttr{Sys: &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{HostID: int(o.uid), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: int(o.gid), Size: 1}},
		Ptrace:      true,
		Pdeathsig:   unix.SIGKILL,
	}})
	if o.uid == 0 && errors.Is(err, unix.EPERM) {
		return nil, apierror.New(apierror.PermissionDenied, "the executor needs CAP_SETFCAP and CAP_SETGID to mount for owner 0:%d: %w", o.gid, err)
	} else if err != nil {
		return nil, fmt.Errorf("create a user namespace for owner %d:%d: %w", o.uid, o.gid, err)
	}
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/user", process.Pid))
	_ = process.Kill()
	for status := unix.WaitStatus(0x7f); status.Stopped(); {
		if _, err := unix.Wait4(process.Pid, &status, 0, nil); err != nil && !errors.Is(err, unix.EINTR) {
			break
		}
	}
	_ = process.Release()
	return namespace, err
}
