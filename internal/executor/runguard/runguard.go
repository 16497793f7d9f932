// Package runguard hides paths from isolated runs that have already started. See journal/run-isolation.md.
//
// A run's guard is a process in its mount namespace that keeps the capability to mount there. It listens beside the run's mount,
// where no run can reach it and a restarted executor finds it. Other executors find it in a registry.
// An executor sends a path, and the guard closes the connection once it has covered it.
package runguard

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/runroot"
	"github.com/quillfern/snapws/internal/platform/socketpath"
)

const (
	socketSuffix = ".guard"
	// replyTimeout keeps a paused run from blocking mounts. Its guard finds the request when it resumes.
	replyTimeout = time.Second
)

// MayReach reports whether mountDirectory may be that of an isolated run from which path is not hidden already.
func MayReach(mountDirectory, path string) bool {
	root := runroot.Find(mountDirectory)
	return root != "" && !manifest.IsWithin(path, root)
}

// Listen creates the guard's socket for the run of ownerID in mountDirectory, and registers it. Requests wait there until Serve is called with file.
func Listen(mountDirectory string, ownerID uint32) (file *os.File, remove func(), _ error) {
	path := mountDirectory + socketSuffix
	shortPath, release, err := socketpath.Shorten(path)
	if err != nil {
		return nil, nil, err
	}
	defer release()
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: shortPath})
	if err != nil {
		return nil, nil, fmt.Errorf("listen on %q: %w", path, err)
	}
	listener.SetUnlinkOnClose(false)
	defer listener.Close()
	if file, err = listener.File(); err != nil {
		return nil, nil, errors.Join(err, os.Remove(path))
	}
	link := register(mountDirectory, ownerID)
	return file, func() {
		unregister(link)
		_, _ = file.Close(), os.Remove(path)
	}, nil
}

// Serve covers the paths that it is sent, until it fails to. The run must then end.
func Serve(file *os.File) error {
	listener, err := net.FileListener(file)
	for err == nil {
		var connection net.Conn
		if connection, err = listener.Accept(); err == nil {
			if request, _ := io.ReadAll(io.LimitReader(connection, 2*unix.PathMax)); len(request) > 0 {
				path, fileID, _ := strings.Cut(string(request), "\x00")
				err = coverFile(path, fileID)
			}
			connection.Close()
		}
	}
	return err
}

// CoverPath hides a directory or socket in this mount namespace. It follows no link, with which a run could make a privileged guard cover a file of the system.
func CoverPath(path string) error { return coverFile(path, "") }

// formatFileID identifies a file in every mount namespace.
func formatFileID(info os.FileInfo) string {
	stat := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf("%d:%d", stat.Dev, stat.Ino)
}

// coverFile is CoverPath. If fileID is set, it covers only that file: in the namespace of another executor, path can name a different one.
func coverFile(path, fileID string) error {
	target, err := openPath(path)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.EACCES) || errors.Is(err, unix.ELOOP) {
		return nil // The run cannot reach it either.
	} else if err != nil {
		return fmt.Errorf("open %q: %w", path, err)
	}
	defer target.Close()
	info, err := target.Stat()
	if err == nil && fileID != "" && fileID != formatFileID(info) {
		return nil
	}
	if err == nil && info.IsDir() {
		err = unix.Mount("tmpfs", getDescriptorPath(target), "tmpfs", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, "mode=0")
	} else if err == nil && info.Mode().Type() == os.ModeSocket {
		err = unix.Mount(os.DevNull, getDescriptorPath(target), "", unix.MS_BIND, "")
	}
	if err != nil && !errors.Is(err, unix.ENOENT) { // It has been deleted meanwhile.
		return fmt.Errorf("cover %q: %w", path, err)
	}
	return nil
}

func openPath(path string) (*os.File, error) {
	descriptor, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

func getDescriptorPath(file *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", file.Fd()) }

// Hide returns once the guard's run cannot reach path. It does nothing if that mount has no guard.
func (g Guard) Hide(path string) {
	request := path
	if g.link != "" {
		info, err := os.Lstat(path)
		if err != nil {
			return
		}
		request += "\x00" + formatFileID(info)
	}
	socket, err := openPath(g.MountDirectory + socketSuffix)
	if err != nil {
		// The run's directory is gone. If its root is missing too, that may only be outside this mount namespace.
		if _, rootErr := os.Lstat(runroot.Find(g.MountDirectory)); errors.Is(err, unix.ENOENT) && rootErr == nil {
			unregister(g.link)
		}
		return
	}
	defer socket.Close()
	var stat unix.Stat_t
	if unix.Fstat(int(socket.Fd()), &stat) != nil || stat.Uid != g.CreatorID {
		return
	}
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: getDescriptorPath(socket)})
	if errors.Is(err, unix.ECONNREFUSED) {
		unregister(g.link) // The run was killed.
		return
	} else if err == nil {
		defer connection.Close()
		_ = connection.SetDeadline(time.Now().Add(replyTimeout)) // The connection is open.
		if _, err = io.WriteString(connection, request); err == nil {
			err = connection.CloseWrite()
		}
		if err == nil {
			_, err = io.Copy(io.Discard, connection)
		}
	}
	if err != nil && !errors.Is(err, unix.ECONNRESET) && !errors.Is(err, unix.EPIPE) {
		slog.Warn("a run has not confirmed that a new path is hidden from it", "run", g.MountDirectory, "path", path, "error", err)
	}
}
