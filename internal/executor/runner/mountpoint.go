package runner

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

// A hostMountPoint is the host's directory on which a run's namespace mounts the snapshot.
// If another process removes or replaces it, the kernel detaches that mount, and the command's absolute paths reach the host.
type hostMountPoint struct {
	path string
	// directory keeps the inode number from being reused. It is nil if the mount point exists only in the namespace.
	directory *os.File
}

// openHostMountPoint creates the directory at path if the user may. The caller calls close.
func openHostMountPoint(path string) hostMountPoint {
	defer unix.Umask(unix.Umask(0o022))
	_ = os.MkdirAll(path, 0o755)                                       // createMountPoint handles the error.
	directory, _ := os.OpenFile(path, unix.O_PATH|unix.O_DIRECTORY, 0) // Likewise.
	return hostMountPoint{path, directory}
}

// checkInPlace returns an error unless the path still names the directory.
func (m hostMountPoint) checkInPlace() error {
	if m.directory == nil {
		return nil
	}
	opened, openedErr := m.directory.Stat()
	if current, err := os.Stat(m.path); err == nil && openedErr == nil && os.SameFile(opened, current) {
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
