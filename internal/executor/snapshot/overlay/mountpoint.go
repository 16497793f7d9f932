package overlay

import (
	"errors"
	"io/fs"
	"log/slog"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
)

// getHiddenName names a blocked mount point in its parent. After an interrupted rebase, two mount IDs share it.
func getHiddenName(target *snapshot.Target) string {
	return ".snapws-hidden-" + chunk.ComputeHash([]byte(target.Name)).String()[:2*id.Size]
}

func (r record) restoreMountPointMode(target *snapshot.Target) {
	if r.Covered.Inode != 0 {
		target.RestoreMode(r.Covered)
	}
}

// releaseMountPoint leaves the target as the mount found it.
func (r record) releaseMountPoint(target *snapshot.Target) {
	if r.IsTargetCreated {
		target.RemoveDirectory()
	} else {
		r.restoreMountPointMode(target)
	}
}

// BlockTarget implements snapshot.Backend.
func (b *Backend) BlockTarget(mountID id.Mount, path string) {
	if _, isMounted := b.inherited[mountID]; isMounted || !b.hasState(mountID) {
		return
	}
	if target, err := snapshot.OpenTarget(path, snapshot.Credentials{}, false); err == nil {
		blockMountPoint(target)
		target.Close()
	}
}

// blockMountPoint puts a placeholder in the place of an empty mount point.
func blockMountPoint(target *snapshot.Target) {
	directory, err := unix.Openat(target.Parent, target.Name, unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(directory)
	if !snapshot.IsEmptyDirectory(directory) {
		return
	}
	if err := target.Hide(getHiddenName(target)); err != nil {
		slog.Warn("the path of a mount is an empty directory until the mount is recovered", "path", target.Path, "error", err)
	}
}

// unblockMountPoint undoes blockMountPoint, also that of an earlier process.
func unblockMountPoint(target *snapshot.Target) error {
	target.RemovePlaceholder(getHiddenName(target))
	if _, err := snapshot.GetIdentity(target.Parent, getHiddenName(target)); errors.Is(err, fs.ErrNotExist) {
		target.RemovePlaceholder(target.Name)
		return nil
	}
	if err := target.Publish(getHiddenName(target)); errors.Is(err, fs.ErrExist) { // Another program has replaced the placeholder.
		_ = unix.Unlinkat(target.Parent, getHiddenName(target), unix.AT_REMOVEDIR) // It holds no data.
	} else if err != nil {
		return snapshot.NewPathError("restore the mount point", target.Path, err)
	}
	return nil
}
