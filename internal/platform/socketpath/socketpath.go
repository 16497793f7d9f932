// Package socketpath lifts the 107-byte limit on the path of a Unix socket.
package socketpath

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// maxLength is the size of sockaddr_un.sun_path without its terminator.
const maxLength = 107

// Shorten returns an equivalent of path that this process can bind or connect to, until it calls release.
func Shorten(path string) (shortPath string, release func(), err error) {
	if len(path) <= maxLength {
		return path, func() {}, nil
	}
	directory, err := os.OpenFile(filepath.Dir(path), unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return "", nil, err
	}
	return fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(path)), func() { _ = directory.Close() }, nil
}
