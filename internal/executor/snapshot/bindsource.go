package snapshot

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/runroot"
)

// A path through a bind mount of a mount's subdirectory does not lead through that mount's root.
// The caller's mount table has the bind mount's source, whose ancestors this process reaches through its own mounts of that file system.

// IsOverlayMount reports whether mount shows all or part of any executor's overlay, whose source is its private directory.
func IsOverlayMount(mount *mountinfo.Info) bool {
	return mount.FSType == "overlay" && strings.Contains(mount.Source, "/mounts/overlay/mounts/")
}

// findMountAboveBindSources returns the directory of a mount that contains the source of a bind mount that one of descriptors is in, or "".
// The descriptors are in the mount namespace of processID, which is 0 for this process.
func findMountAboveBindSources(descriptors []int, processID int32, findMount MountFinder) (directory string, _ error) {
	var group errgroup.Group
	group.Go(func() error { // A new goroutine has this process's permissions. The caller may have none on the ancestors.
		binds, err := listSubdirectoryBinds(descriptors, processID)
		if err != nil || len(binds) == 0 {
			return err
		}
		ownMounts, err := mountinfo.GetMounts(nil)
		for _, bind := range binds {
			for _, own := range ownMounts {
				relativePath, isBelow := strings.CutPrefix(bind.Root, strings.TrimSuffix(own.Root, "/")+"/")
				if isBelow && own.Major == bind.Major && own.Minor == bind.Minor && directory == "" {
					directory = findMountAmongAncestors(own, relativePath, findMount)
				}
			}
			// The mount table alone identifies these, also if this process has no mount of their file system.
			if directory == "" && (IsOverlayMount(bind) || runroot.Find(bind.Root) != "") {
				directory = bind.Mountpoint
			}
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return "", fmt.Errorf("find the sources of the path's bind mounts: %v", err) //nolint:errorlint // The errno must not classify the error.
	}
	return directory, nil
}

// listSubdirectoryBinds returns those mounts of descriptors whose root is not that of their file system.
func listSubdirectoryBinds(descriptors []int, processID int32) ([]*mountinfo.Info, error) {
	pendingIDs := map[int]bool{}
	for _, descriptor := range descriptors {
		pendingIDs[getMountID(descriptor)] = true
	}
	table, err := openMountTable(processID)
	if err != nil {
		return nil, err
	}
	defer table.Close()
	return mountinfo.GetMountsFromReader(table, func(mount *mountinfo.Info) (skip, stop bool) {
		skip = !pendingIDs[mount.ID] || mount.Root == "/"
		delete(pendingIDs, mount.ID)
		return skip, len(pendingIDs) == 0
	})
}

// findMountAmongAncestors returns the directory of a mount that an ancestor of relativePath in fileSystem belongs to, or "".
func findMountAmongAncestors(fileSystem *mountinfo.Info, relativePath string, findMount MountFinder) string {
	const flags = unix.O_PATH | unix.O_DIRECTORY
	root, err := openAt(unix.AT_FDCWD, fileSystem.Mountpoint, flags, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(root)
	if getMountID(root) != fileSystem.ID { // A later mount covers it.
		return ""
	}
	ancestorPath := "."
	for name := range strings.SplitSeq(relativePath, "/") {
		ancestor, err := openAt(root, ancestorPath, flags, unix.RESOLVE_NO_XDEV)
		if err != nil {
			break
		}
		var stat unix.Stat_t
		_ = unix.Fstat(ancestor, &stat) // No mount owns the zero FileID.
		path := filepath.Join(fileSystem.Mountpoint, ancestorPath)
		directory := findMount([]PathDirectory{{path, FileID{stat.Dev, stat.Ino}}})
		if directory == "" && hasRootMark(ancestor) {
			directory = path
		} else if directory == "" && hasMark(ancestor, name) {
			directory = filepath.Join(path, name)
		}
		if unix.Close(ancestor); directory != "" {
			return directory
		}
		ancestorPath = filepath.Join(ancestorPath, name)
	}
	return ""
}

// getMountID returns the ID that the mount of descriptor has in a mount table, or -1.
func getMountID(descriptor int) int {
	var stat unix.Statx_t
	if unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &stat) != nil {
		return -1
	}
	return int(stat.Mnt_id)
}
