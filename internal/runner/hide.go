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

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/runguard"
	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// HiddenPaths are the paths that a run must not reach.
type HiddenPaths struct {
	client.ProtectedPaths
	// GuardedSockets are sockets that the run's guard is asked to cover again when their executor replaces them.
	GuardedSockets []string
}

// hidePaths makes the protected paths, every executor's overlay mounts and the other processes unreachable in this mount namespace.
// The command cannot remove a cover: it has no capability here, and a namespace that it creates inherits the mounts locked together.
func hidePaths(hidden HiddenPaths, owner *client.Owner) error {
	isInit := os.Getpid() == 1
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		isOtherProc := isInit && mount.FSType == "proc" && !strings.HasPrefix(mount.Mountpoint+"/", "/proc/")
		return !snapshot.IsOverlayMount(mount) && !isOtherProc, false
	})
	if err != nil {
		return err
	}
	directories := hidden.Directories
	for _, mount := range mounts {
		directories = append(directories, mount.Mountpoint)
	}
	// A parent comes first, so the paths below it are absent when they are covered.
	slices.Sort(directories)
	for _, directory := range slices.Compact(directories) {
		if err := unix.Mount("tmpfs", directory, "tmpfs", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, "mode=0"); err != nil && !isUnreachable(err) {
			return fmt.Errorf("cover %q: %w", directory, err)
		}
	}
	if err := hideSockets(hidden, owner); err != nil || !isInit {
		return err
	}
	return mountProc()
}

// hideSockets shadows the directory of each socket, because a cover over a socket itself vanishes when a restarting executor replaces it.
// A shadow cannot keep new files, so a guarded socket in a directory that the run may write gets such a cover instead.
func hideSockets(hidden HiddenPaths, owner *client.Owner) error {
	socketNames := map[string][]string{}
	for index, socket := range slices.Concat(hidden.GuardedSockets, hidden.Sockets) {
		switch directory := filepath.Dir(socket); {
		case !mayWrite(socket, owner):
		case index < len(hidden.GuardedSockets) && mayWrite(directory, owner):
			if err := runguard.CoverPath(socket); err != nil {
				return err
			}
		default:
			socketNames[directory] = append(socketNames[directory], filepath.Base(socket))
		}
	}
	for directory, names := range socketNames {
		if err := hideEntries(directory, names); err != nil && !isRemoved(directory) { // The directory of a mount socket ends with its run.
			return err
		}
	}
	return nil
}

// hideEntries shadows directory without the entries of the given names.
func hideEntries(directory string, names []string) error {
	info, err := os.Stat(directory + "/.")
	if isUnreachable(err) {
		return nil
	} else if err != nil {
		return err
	}
	if err := shadowDirectory(directory, names); err != nil {
		return err
	}
	// Programs cannot work without a directory for temporary files, such as /tmp. Elsewhere, creating a file that would vanish must fail.
	if info.Mode()&fs.ModeSticky == 0 {
		if err := unix.Mount("", ".", "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, ""); err != nil {
			return fmt.Errorf("make the cover of %q read-only: %w", directory, err)
		}
	}
	return nil
}

// isRemoved reports whether directory no longer exists, or is losing its name.
func isRemoved(directory string) bool {
	var stat unix.Stat_t
	err := unix.Stat(directory, &stat)
	return errors.Is(err, unix.ENOENT) || err == nil && stat.Nlink == 0
}

// isUnreachable reports whether err means that this process, and so the command, cannot reach a path.
func isUnreachable(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.EACCES)
}

// mayWrite returns false if the mode of path keeps owner, who has no supplementary group, from writing or connecting to it.
func mayWrite(path string, owner *client.Owner) bool {
	info, err := os.Stat(path)
	if owner == nil || err != nil {
		return true
	}
	const groupWrite, otherWrite fs.FileMode = 0o020, 0o002
	stat := info.Sys().(*syscall.Stat_t)
	return stat.Uid == owner.UID || stat.Gid == owner.GID && info.Mode()&groupWrite != 0 || info.Mode()&otherWrite != 0
}

// mountProc shows only the processes of this PID namespace.
func mountProc() error {
	outerID, err := os.Readlink("/proc/self")
	if err == nil {
		err = unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "")
	}
	if err != nil {
		return fmt.Errorf("mount /proc: %w", err)
	}
	// Runs share /tmp, where scripts name files after their process ID. Some kernels lack this file.
	_ = os.WriteFile("/proc/sys/kernel/ns_last_pid", []byte(outerID), 0)
	return nil
}
