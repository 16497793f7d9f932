package snapshot

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/osthread"
)

// PropagateMount attaches a clone of the mount at path in the caller's mount namespace, if that has path's parent but has not received the mount.
// The clone is like a mount that the namespace inherited: it is no bind mount, and the kernel detaches it when the mount point is removed.
func (c Credentials) PropagateMount(path string) error {
	parent, err := c.OpenDirectory(filepath.Dir(path), unix.O_PATH)
	if err != nil {
		return nil //nolint:nilerr // The caller is not known to have the parent.
	}
	defer unix.Close(parent)
	name := filepath.Base(path)
	if !isSameFile(parent, ".", filepath.Dir(path)) || isSameFile(parent, name, path) {
		return nil
	}
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", c.ProcessID))
	if err != nil {
		return err
	}
	defer namespace.Close()
	clone, err := unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_SYMLINK_NOFOLLOW)
	if err != nil {
		return NewPathError("clone the mount at", path, err)
	}
	defer unix.Close(clone)
	return osthread.RunDisposable(func() error {
		err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS), unix.Fchdir(parent))
		if err == nil {
			_ = unix.Unmount(name, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) // Only a rebase finds an earlier clone.
			err = unix.MoveMount(clone, "", parent, name, unix.MOVE_MOUNT_F_EMPTY_PATH)
		}
		if err != nil {
			return fmt.Errorf("attach %q in the mount namespace of process %d, which needs CAP_SYS_CHROOT: %w", path, c.ProcessID, err)
		}
		return nil
	})
}

// isSameFile reports whether name in directory is the file that this process has at path.
func isSameFile(directory int, name, path string) bool {
	var first, second unix.Stat_t
	err := errors.Join(unix.Fstatat(directory, name, &first, unix.AT_SYMLINK_NOFOLLOW), unix.Lstat(path, &second))
	return err == nil && first.Dev == second.Dev && first.Ino == second.Ino
}
