package snapshot

import (
	"errors"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

var errStopPath = errors.New("the path walk reached one of its stopPaths")

// reachesFUSE reports whether the capture of the caller's directory at path would access a FUSE file system. It accesses none itself.
// It is false after an error, which the capture then reports if it matters.
func (c Credentials) reachesFUSE(path string, findMount MountFinder) bool {
	mountPoints := c.listFUSEMountPoints()
	if len(mountPoints) == 0 || slices.Contains(mountPoints, "/") {
		return len(mountPoints) > 0
	}
	root, err := c.openRoot()
	if err != nil {
		return false
	}
	defer unix.Close(root)
	w := &pathWalker{findMount: findMount, processID: c.ProcessID, descriptors: []int{root}, stopPaths: mountPoints}
	defer w.truncate(0)
	if err := c.run(func() error { _, err := w.walkPath(path); return err }); err != nil {
		return errors.Is(err, errStopPath)
	}
	prefix := strings.TrimSuffix(w.getPath(), "/") + "/"
	return slices.ContainsFunc(mountPoints, func(mountPoint string) bool { return strings.HasPrefix(mountPoint, prefix) })
}

func (c Credentials) listFUSEMountPoints() (paths []string) {
	table, err := openMountTable(c.ProcessID)
	if err != nil {
		return nil
	}
	defer table.Close()
	mounts, _ := mountinfo.GetMountsFromReader(table, nil) // It is empty after an error.
	for _, mount := range mounts {
		if name, _, _ := strings.Cut(mount.FSType, "."); name == "fuse" || name == "fuseblk" || name == "virtiofs" {
			paths = append(paths, mount.Mountpoint)
		}
	}
	return paths
}
