package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/moby/sys/capability"
	"golang.org/x/sys/unix"
)

// CanMount reports whether this process has CAP_SYS_ADMIN.
func CanMount() bool {
	capabilities, err := capability.NewPid2(0)
	return err == nil && capabilities.Load() == nil && capabilities.Get(capability.EFFECTIVE, capability.CAP_SYS_ADMIN)
}

// RequestNamespace makes a new process start in its own mount namespace. Without CAP_SYS_ADMIN
// that takes a user namespace, in which the user keeps the same IDs.
func RequestNamespace(attributes *syscall.SysProcAttr) {
	attributes.Cloneflags = unix.CLONE_NEWNS
	if !CanMount() {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}}
		if os.Geteuid() == 0 {
			attributes.UidMappings, attributes.GidMappings = listIdentityMappings("/proc/self/uid_map"), listIdentityMappings("/proc/self/gid_map")
			attributes.GidMappingsEnableSetgroups = true
		}
		attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SYS_CHROOT}
	}
}

// listIdentityMappings maps every ID of this user namespace to itself, so that root keeps its access to other users' files.
func listIdentityMappings(mapPath string) (mappings []syscall.SysProcIDMap) {
	data, _ := os.ReadFile(mapPath) // Without a mapping, the helper fails to start.
	for line := range strings.Lines(string(data)) {
		var first, outer, count int
		if _, err := fmt.Sscan(line, &first, &outer, &count); err == nil {
			mappings = append(mappings, syscall.SysProcIDMap{ContainerID: first, HostID: first, Size: count})
		}
	}
	return mappings
}

// buildNamespace arranges the mounts of this process's new mount namespace.
func buildNamespace(p plan) error {
	defer unix.Umask(unix.Umask(0o022))
	// A slave loses the mounts that the host unmounts, but it also receives the later ones, which nothing would hide.
	propagation := uintptr(unix.MS_SLAVE)
	if p.Hidden != nil {
		propagation = unix.MS_PRIVATE
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|propagation, ""); err != nil {
		return fmt.Errorf("change the propagation of /: %w", err)
	}
	sources := make([]int, len(p.Binds))
	for index, bind := range p.Binds {
		var err error
		if sources[index], err = cloneMount(bind.Source); err != nil {
			return fmt.Errorf("clone %q: %w", bind.Source, err)
		}
		defer unix.Close(sources[index])
	}
	if p.Hidden != nil {
		if err := hidePaths(*p.Hidden, p.Owner); err != nil {
			return err
		}
	}
	for index, bind := range p.Binds {
		err := createMountPoint(bind.Target)
		if err == nil {
			err = attachMount(sources[index], bind.Target)
		}
		if err != nil {
			return fmt.Errorf("mount at %q: %w", bind.Target, err)
		}
	}
	return nil
}

// createMountPoint leaves an empty directory on the host: removing it would detach other runs' mounts.
// One that the user may not create, such as /workspace, exists only in this namespace.
func createMountPoint(path string) error {
	err := os.MkdirAll(path, 0o755)
	if !errors.Is(err, fs.ErrPermission) && !errors.Is(err, unix.EROFS) {
		return err
	}
	ancestor := filepath.Dir(path)
	for _, err := os.Stat(ancestor); errors.Is(err, fs.ErrNotExist); _, err = os.Stat(ancestor) {
		ancestor = filepath.Dir(ancestor)
	}
	if err := shadowDirectory(ancestor, nil); err != nil {
		return err
	}
	return os.MkdirAll(path, 0o755)
}

func cloneMount(path string) (int, error) {
	return unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
}

func attachMount(descriptor int, path string) error {
	return unix.MoveMount(descriptor, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS)
}

// shadowDirectory covers directory with a tmpfs that shows its present entries, apart from the omitted names.
func shadowDirectory(directory string, omitted []string) error {
	var stat unix.Stat_t
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrPermission) && len(omitted) > 0 {
		err = nil // An entry that cannot be listed is omitted too.
	}
	if err = errors.Join(err, unix.Stat(directory, &stat)); err != nil {
		return err
	}
	var shown []fs.DirEntry
	clones, targets := map[string]int{}, map[string]string{}
	for _, entry := range entries {
		switch name := entry.Name(); {
		case slices.Contains(omitted, name):
			continue
		case entry.Type() == fs.ModeSymlink:
			targets[name], err = os.Readlink(filepath.Join(directory, name))
		default:
			if clones[name], err = cloneMount(filepath.Join(directory, name)); err == nil {
				defer unix.Close(clones[name])
			}
		}
		if err == nil {
			shown = append(shown, entry)
		} else if !isUnreachable(err) {
			return fmt.Errorf("clone %q in %q: %w", entry.Name(), directory, err)
		}
	}
	if err := enterNewTmpfs(directory); err != nil {
		return fmt.Errorf("cover %q with a tmpfs: %w", directory, err)
	}
	// The tmpfs admits no user whom the directory excluded. Only root can keep its owner.
	_ = unix.Chown(".", int(stat.Uid), int(stat.Gid))
	if err := unix.Chmod(".", stat.Mode&0o7777|0o700); err != nil {
		return err
	}
	for _, entry := range shown {
		switch name := entry.Name(); {
		case entry.Type() == fs.ModeSymlink:
			err = os.Symlink(targets[name], name)
		case entry.IsDir():
			err = errors.Join(os.Mkdir(name, 0o755), attachMount(clones[name], name))
		default:
			err = errors.Join(os.WriteFile(name, nil, 0o644), attachMount(clones[name], name))
		}
		if errors.Is(err, unix.ENOENT) { // The entry was deleted after it was cloned.
			err = os.Remove(entry.Name())
		}
		if err != nil {
			return fmt.Errorf("attach %q in %q: %w", entry.Name(), directory, err)
		}
	}
	return nil
}

// enterNewTmpfs mounts a tmpfs at path and makes it the working directory.
func enterNewTmpfs(path string) error {
	filesystem, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return err
	}
	if err := errors.Join(unix.FsconfigSetString(filesystem, "mode", "755"), unix.FsconfigCreate(filesystem)); err != nil {
		return err
	}
	defer unix.Close(filesystem)
	mount, err := unix.Fsmount(filesystem, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV)
	if err != nil {
		return err
	}
	defer unix.Close(mount)
	if err := errors.Join(attachMount(mount, path), unix.Fchdir(mount)); err != nil {
		return err
	}
	if resolved, err := filepath.EvalSymlinks(path); err != nil || resolved != "/" {
		return err
	}
	// A lookup starts below a mount over the root, until the process moves its root there.
	return unix.Chroot(".")
}
