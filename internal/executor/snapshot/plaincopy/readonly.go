package plaincopy

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// openPublished opens the target, and reports whether a bind mount covers it. The error is not_found unless it shows this mount's directory.
func (m *mount) openPublished() (directory int, isCovered bool, err error) {
	directory, err = unix.Openat(m.target.Parent, m.target.Name, unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, false, m.target.NewOpenError(err)
	}
	var stat unix.Statx_t
	identity, err := snapshot.GetIdentity(directory, "")
	if err = errors.Join(err, unix.Statx(directory, "", unix.AT_EMPTY_PATH, 0, &stat)); err != nil {
		err = m.target.NewOpenError(err)
	} else if identity != m.record.Identity {
		err = m.target.NewMissingError()
	}
	if err != nil {
		unix.Close(directory)
		return -1, false, err
	}
	return directory, stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, nil
}

// attachReadOnlyBind covers a published read-only copy with a read-only bind mount of itself, if this process may create mounts.
func (m *mount) attachReadOnlyBind() error {
	if !m.isReadOnly {
		return nil
	}
	directory, isCovered, err := m.openPublished()
	if apierror.HasCode(err, apierror.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer unix.Close(directory)
	if isCovered {
		return nil
	}
	bind, err := unix.OpenTree(directory, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err == nil {
		defer unix.Close(bind)
		err = unix.MountSetattr(bind, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY})
	}
	if err == nil {
		err = unix.MoveMount(bind, "", directory, "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH)
	}
	if err == nil || errors.Is(err, unix.EPERM) || errors.Is(err, unix.EACCES) || errors.Is(err, unix.ENOSYS) {
		return nil
	}
	return snapshot.NewPathError("create a read-only bind mount at", m.target.Path, err)
}

// detachReadOnlyBind undoes attachReadOnlyBind, also for a mount of an earlier process.
func (m *mount) detachReadOnlyBind() error {
	directory, isCovered, err := m.openPublished()
	if apierror.HasCode(err, apierror.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer unix.Close(directory)
	var fileSystem unix.Statfs_t
	if !isCovered || unix.Fstatfs(directory, &fileSystem) != nil || fileSystem.Flags&unix.ST_RDONLY == 0 {
		return nil
	}
	if err := unix.Unmount(snapshot.GetDescriptorPath(directory), unix.MNT_DETACH); err != nil {
		return snapshot.NewPathError("remove the read-only bind mount at", m.target.Path, err)
	}
	return nil
}
