package runner

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

// A hostMountPoint is the host's directory on which a run's namespace mounts the snapshot.
// If another process removes or replaces it, the kernel detaches that mount, and the command's absolute paths reach the host.
type hostMountPoint struct {
	path string
	// directory is nil if the mount point exists only in the namespace. resolvedPath is the kernel's name for it at the start.
	directory    *os.File
	resolvedPath string
	// parent is the directory that had it at the start.
	parent os.FileInfo
}

// openHostMountPoint creates the directory at path if the user may. The caller calls close.
func openHostMountPoint(path string) hostMountPoint {
	defer unix.Umask(unix.Umask(0o022))
	_ = os.MkdirAll(path, 0o755)                                       // createMountPoint handles the error.
	directory, _ := os.OpenFile(path, unix.O_PATH|unix.O_DIRECTORY, 0) // Likewise.
	m := hostMountPoint{path: path, directory: directory}
	m.resolvedPath = m.readResolvedPath()
	m.parent = m.findParent()
	return m
}

// readResolvedPath changes if the directory is moved or removed, and not if another mount covers it. It is empty without a directory.
func (m hostMountPoint) readResolvedPath() string {
	path, _ := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", m.directory.Fd())) // The descriptor of a nil file is invalid.
	return path
}

// findParent returns the directory in which path now resolves to resolvedPath, or nil.
func (m hostMountPoint) findParent() os.FileInfo {
	if resolved, err := filepath.EvalSymlinks(m.path); err != nil || resolved != m.resolvedPath {
		return nil
	}
	parent, _ := os.Stat(filepath.Dir(m.resolvedPath)) // It is nil after an error.
	return parent
}

// checkInPlace returns an error unless the directory still has its path.
func (m hostMountPoint) checkInPlace() error {
	if m.readResolvedPath() == m.resolvedPath && (m.parent == nil || os.SameFile(m.parent, m.findParent())) {
		return nil
	}
	return apierror.New(apierror.CommandFailed,
		"the host's directory %q was removed or replaced during the run, so the command lost its snapshot there, and nothing was committed", m.path)
}

func (m hostMountPoint) close() {
	if m.directory != nil {
		m.directory.Close()
	}
}
