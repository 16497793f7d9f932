package snapshot

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// placeholderTarget cannot exist. A placeholder is a symbolic link to it, which holds a mount's path while that shows no snapshot.
// Every access through it fails. A missing path could be created by `mkdir -p`, and an empty directory would pass for the snapshot.
const placeholderTarget = "/proc/snapws-mount-is-unavailable"

func (t *Target) isPlaceholder(name string) bool {
	var buffer [len(placeholderTarget) + 1]byte
	length, err := unix.Readlinkat(t.Parent, name, buffer[:])
	return err == nil && string(buffer[:length]) == placeholderTarget
}

// RemovePlaceholder removes name from the target's parent, if it is a placeholder.
func (t *Target) RemovePlaceholder(name string) {
	if t.isPlaceholder(name) {
		_ = unix.Unlinkat(t.Parent, name, 0) // One that stays holds no data.
	}
}

// Hide renames the target to hiddenName, and in the same step leaves a placeholder at its path.
func (t *Target) Hide(hiddenName string) error {
	t.RemovePlaceholder(hiddenName)
	if err := unix.Symlinkat(placeholderTarget, t.Parent, hiddenName); errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		// An unmount must be able to free a full disk.
		return unix.Renameat2(t.Parent, t.Name, t.Parent, hiddenName, unix.RENAME_NOREPLACE)
	} else if err != nil {
		return err
	}
	err := unix.Renameat2(t.Parent, t.Name, t.Parent, hiddenName, unix.RENAME_EXCHANGE)
	if err != nil {
		t.RemovePlaceholder(hiddenName)
	}
	return err
}

// Publish renames name to the target, which must be absent or a placeholder.
func (t *Target) Publish(name string) error {
	if !t.isPlaceholder(t.Name) {
		return unix.Renameat2(t.Parent, name, t.Parent, t.Name, unix.RENAME_NOREPLACE)
	}
	err := unix.Renameat2(t.Parent, name, t.Parent, t.Name, unix.RENAME_EXCHANGE)
	t.RemovePlaceholder(name)
	return err
}

// GetCurrentPath returns the path that the target has now. It differs from Path after a rename of an ancestor.
func (t *Target) GetCurrentPath() string {
	parent, err := os.Readlink(GetDescriptorPath(t.Parent))
	if err != nil {
		return t.Path
	}
	return filepath.Join(parent, t.Name)
}
