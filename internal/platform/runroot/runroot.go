// Package runroot names the directory that holds the mounts and mount sockets of one user's runs.
// An isolated run hides that directory before it starts, and with it every run that starts later.
package runroot

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/quillfern/snapws/internal/platform/localpath"
)

// DefaultAt is where a run sees its snapshot, unless its caller chooses a path.
const DefaultAt = "/run/snapws-run/workspace"

// namePrefix is also that of the roots of earlier releases, which have mode 0700 and are removed with their last run.
const namePrefix = "snapws-runs-"

// Create returns the absolute path of this user's root in scratchDirectory, which defaults to os.TempDir().
// A root is never removed, because that would detach its cover in every run. Other users may search it, so that a mount's owner reaches the mount.
func Create(scratchDirectory string) (string, error) {
	root, err := localpath.MakeAbsolute(fmt.Sprintf("%s/%suid%d", cmp.Or(scratchDirectory, os.TempDir()), namePrefix, os.Geteuid()))
	if err == nil {
		err = os.MkdirAll(filepath.Dir(root), 0o755)
	}
	if err != nil {
		return "", err
	}
	if err := os.Mkdir(root, 0o711); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	info, err := os.Lstat(root)
	switch {
	case err != nil:
		return "", err
	case info.Mode()&(fs.ModeType|0o022) != fs.ModeDir || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid():
		return "", fmt.Errorf("%q must be a directory of this user that no other user may write", root)
	case info.Mode().Perm() != 0o711: // The umask applied.
		err = os.Chmod(root, 0o711)
	}
	return root, err
}

// Find returns the innermost root that is a proper ancestor of a clean absolute path, or "".
func Find(path string) string {
	for path = filepath.Dir(path); len(path) > 1; path = filepath.Dir(path) {
		if strings.HasPrefix(filepath.Base(path), namePrefix) {
			return path
		}
	}
	return ""
}
