package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/moby/sys/capability"
	"golang.org/x/sys/unix"
)

// helperName is argv[0] of this executable when it prepares a namespace. Its arguments are DIRECTORY AT OWNER CMD...
const helperName = "snapws-namespace-helper"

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
		attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SYS_CHROOT}
	}
}

func newHelperCommand(spec Spec) *exec.Cmd {
	owner := ""
	if spec.Owner != nil {
		owner = fmt.Sprintf("%d:%d", spec.Owner.UID, spec.Owner.GID)
	}
	return &exec.Cmd{Path: "/proc/self/exe", Args: append([]string{helperName, spec.Directory, spec.At, owner}, spec.Argv...)}
}

// RunHelper returns at once, unless Run started this process as its namespace helper. Call it first in main.
func RunHelper() {
	if len(os.Args) < 5 || os.Args[0] != helperName {
		return
	}
	const failureDescriptor = 3
	unix.CloseOnExec(failureDescriptor)
	// Capabilities and the parent-death signal belong to the thread that calls exec.
	runtime.LockOSThread()
	err := executeAt(os.Args[1], os.Args[2], os.Args[3], os.Args[4:])
	_, _ = unix.Write(failureDescriptor, []byte(err.Error())) // The exit code also tells.
	os.Exit(exitCodeNotStarted)
}

// executeAt returns only after a failure.
func executeAt(directory, at, owner string, argv []string) error {
	if err := bindPrivately(directory, at); err != nil {
		return fmt.Errorf("mount at %q: %w", at, err)
	}
	if err := errors.Join(os.Chdir(at), os.Setenv("PWD", at), unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0)); err != nil {
		return err
	}
	var uid, gid int
	if _, err := fmt.Sscanf(owner, "%d:%d", &uid, &gid); err == nil {
		if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(gid), syscall.Setuid(uid)); err != nil {
			return fmt.Errorf("become user %s: %w", owner, err)
		}
	}
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	path, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	return fmt.Errorf("execute %q: %w", path, syscall.Exec(path, argv, os.Environ()))
}

func bindPrivately(directory, at string) error {
	// As a slave, the namespace still loses the mounts that the host unmounts.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return err
	}
	source, err := cloneMount(directory)
	if err != nil {
		return err
	}
	// An empty directory stays on the host: removing it would detach other runs' mounts.
	err = os.MkdirAll(at, 0o755)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) {
		if err = shadowAncestor(at); err == nil {
			err = os.MkdirAll(at, 0o755)
		}
	}
	if err != nil {
		return err
	}
	return attachMount(source, at)
}

func cloneMount(path string) (int, error) {
	return unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
}

func attachMount(descriptor int, path string) error {
	return unix.MoveMount(descriptor, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS)
}

// shadowAncestor makes room for a mount point, such as /workspace, that the user may not
// create. It covers the nearest existing ancestor with a tmpfs that shows the same entries.
func shadowAncestor(path string) error {
	ancestor := filepath.Dir(path)
	entries, err := os.ReadDir(ancestor)
	if errors.Is(err, fs.ErrNotExist) {
		return shadowAncestor(ancestor)
	} else if err != nil {
		return err
	}
	clones, targets := map[string]int{}, map[string]string{}
	for _, entry := range entries {
		if name := entry.Name(); entry.Type() == fs.ModeSymlink {
			targets[name], err = os.Readlink(filepath.Join(ancestor, name))
		} else {
			clones[name], err = cloneMount(filepath.Join(ancestor, name))
		}
		if err != nil {
			return fmt.Errorf("clone %q in %q: %w", entry.Name(), ancestor, err)
		}
	}
	if err := enterNewTmpfs(ancestor); err != nil {
		return fmt.Errorf("cover %q with a tmpfs: %w", ancestor, err)
	}
	for _, entry := range entries {
		switch name := entry.Name(); {
		case entry.Type() == fs.ModeSymlink:
			err = os.Symlink(targets[name], name)
		case entry.IsDir():
			err = errors.Join(os.Mkdir(name, 0o755), attachMount(clones[name], name))
		default:
			err = errors.Join(os.WriteFile(name, nil, 0o644), attachMount(clones[name], name))
		}
		if err != nil {
			return fmt.Errorf("attach %q in %q: %w", entry.Name(), ancestor, err)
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
	mount, err := unix.Fsmount(filesystem, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV)
	if err != nil {
		return err
	}
	if err := errors.Join(attachMount(mount, path), unix.Fchdir(mount)); err != nil {
		return err
	}
	if resolved, err := filepath.EvalSymlinks(path); err != nil || resolved != "/" {
		return err
	}
	// A lookup starts below a mount over the root, until the process moves its root there.
	return unix.Chroot(".")
}
