package snapshot

import (
	"cmp"
	"crypto/rand"
	"errors"

	"golang.org/x/sys/unix"
)

// maxRemovalDepth bounds the descriptors of a removal, since a run can nest directories without limit.
const maxRemovalDepth = 128

// A treeRemoval empties the directory top. It moves each directory at maxRemovalDepth or deeper into top, if it can be renamed.
type treeRemoval struct {
	top int
	// pendingNames are the entries of top that are left.
	pendingNames []string
	unlink       unlinkFunc
}

// RemoveTree removes name and its descendants, whatever their modes. It does not enter other mounts.
func RemoveTree(directory int, name string) error { return removeTree(directory, name, unlinkFile) }

// EraseTree is RemoveTree, but also frees the blocks of files that are still referenced. directory must be on a nodev mount.
func EraseTree(directory int, name string) error {
	return removeTree(directory, name, func(parent int, name string) error {
		if file, err := openAt(parent, name, unix.O_WRONLY|unix.O_TRUNC|unix.O_NOFOLLOW|unix.O_NONBLOCK, unix.RESOLVE_NO_XDEV); err == nil {
			unix.Close(file)
		}
		return unlinkFile(parent, name)
	})
}

// An unlinkFunc fails with EISDIR for a directory.
type unlinkFunc func(parent int, name string) error

func unlinkFile(parent int, name string) error { return unix.Unlinkat(parent, name, 0) }

func removeTree(directory int, name string, unlink unlinkFunc) error {
	return removeEntry(directory, name, unlink, func() error { return removeChildren(directory, name, unlink) })
}

// removeEntry calls emptyDirectory if name is a directory.
func removeEntry(directory int, name string, unlink unlinkFunc, emptyDirectory func() error) error {
	err := unlink(directory, name)
	if errors.Is(err, unix.EISDIR) {
		if err = emptyDirectory(); err == nil {
			err = unix.Unlinkat(directory, name, unix.AT_REMOVEDIR)
		}
	}
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

func removeChildren(parent int, name string, unlink unlinkFunc) error {
	top, names, err := openForRemoval(parent, name)
	if top < 0 {
		return err
	}
	defer unix.Close(top)
	for r := (&treeRemoval{top, names, unlink}); len(r.pendingNames) > 0; r.pendingNames = r.pendingNames[1:] {
		err = cmp.Or(err, r.removeDescendant(top, r.pendingNames[0], 1))
	}
	return err
}

func (r *treeRemoval) removeDescendant(parent int, name string, depth int) error {
	return removeEntry(parent, name, r.unlink, func() error {
		directory, names, err := openForRemoval(parent, name)
		if directory < 0 {
			return err
		}
		defer unix.Close(directory)
		if depth >= maxRemovalDepth && len(names) > 0 {
			movedName := rand.Text()
			renameErr := unix.Renameat(parent, name, r.top, movedName)
			if renameErr == nil {
				r.pendingNames = append(r.pendingNames, movedName)
			}
			// overlayfs gives EXDEV for a deep lower directory, which is emptied in place. The limit on a saved path's length bounds that depth.
			if !errors.Is(renameErr, unix.EXDEV) {
				return renameErr
			}
		}
		for _, child := range names {
			err = cmp.Or(err, r.removeDescendant(directory, child, depth+1))
		}
		return err
	})
}

// openForRemoval opens and lists a directory, and makes it writable. directory is negative unless the caller must close it.
func openForRemoval(parent int, name string) (directory int, names []string, err error) {
	directory, err = openAt(parent, name, directoryFlags, unix.RESOLVE_NO_XDEV)
	if errors.Is(err, unix.EACCES) {
		var handle int
		if handle, err = openAt(parent, name, unix.O_PATH|unix.O_DIRECTORY, unix.RESOLVE_NO_XDEV); err == nil {
			defer unix.Close(handle)
			if err = unix.Chmod(GetDescriptorPath(handle), 0o700); err == nil {
				directory, err = openAt(handle, ".", directoryFlags, 0)
			}
		}
	}
	if err != nil {
		return -1, nil, err
	}
	if names, err = readNames(directory); len(names) > 0 {
		_ = unix.Fchmod(directory, 0o700) // If the permission was needed, the removal reports it.
	}
	return directory, names, err
}
