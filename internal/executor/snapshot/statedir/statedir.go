// Package statedir keeps a backend's private directory per mount, and deletes
// ended ones in the background.
package statedir

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/id"
)

// Directory holds mounts/ID for each mount, and trash/.
type Directory struct {
	path string
	// InheritedIDs lists the mounts that existed at Open.
	InheritedIDs []id.Mount
	wake         chan struct{}
	group        sync.WaitGroup
}

// ListMounts returns the mounts that have state under path.
func ListMounts(path string) ([]id.Mount, error) {
	entries, err := os.ReadDir(filepath.Join(path, "mounts"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var mountIDs []id.Mount
	for _, entry := range entries {
		if mountID, err := id.Parse[id.Mount](entry.Name()); err == nil {
			mountIDs = append(mountIDs, mountID)
		}
	}
	return mountIDs, err
}

// Open creates or opens the directory, and closes it to other users.
func Open(path string) (*Directory, error) {
	err := errors.Join(os.MkdirAll(filepath.Join(path, "mounts"), 0o700), os.MkdirAll(filepath.Join(path, "trash"), 0o700), os.Chmod(path, 0o700))
	if err != nil {
		return nil, err
	}
	d := &Directory{path: path, wake: make(chan struct{}, 1)}
	if d.InheritedIDs, err = ListMounts(path); err != nil {
		return nil, err
	}
	d.wake <- struct{}{}
	d.group.Go(func() {
		for range d.wake {
			if err := d.emptyTrash(); err != nil {
				slog.Warn("cannot delete an ended mount's files", "directory", path, "error", err)
			}
		}
	})
	return d, nil
}

// GetPath returns the private directory of a mount.
func (d *Directory) GetPath(mountID id.Mount) string {
	return filepath.Join(d.path, "mounts", mountID.String())
}

// Remove atomically ends a mount's private directory, if it exists.
func (d *Directory) Remove(mountID id.Mount) error {
	if err := d.MoveToTrash(unix.AT_FDCWD, d.GetPath(mountID)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove %q: %w", d.GetPath(mountID), err)
	}
	return nil
}

// MoveToTrash schedules name for deletion. It fails with EXDEV for another mount's file.
func (d *Directory) MoveToTrash(parent int, name string) error {
	if err := unix.Renameat(parent, name, unix.AT_FDCWD, filepath.Join(d.path, "trash", id.New[id.Mount]().String())); err != nil {
		return err
	}
	select {
	case d.wake <- struct{}{}:
	default:
	}
	return nil
}

func (d *Directory) emptyTrash() error {
	trash, err := os.Open(filepath.Join(d.path, "trash"))
	if err != nil {
		return err
	}
	defer trash.Close()
	names, err := trash.Readdirnames(0)
	for _, name := range names {
		err = errors.Join(err, snapshot.RemoveTree(int(trash.Fd()), name))
	}
	return err
}

// Close waits until the trash is empty. No other method may run during or after it.
func (d *Directory) Close() {
	close(d.wake)
	d.group.Wait()
}

// NewUnknownMountError returns Backend.Recover's error for a mount without state.
func NewUnknownMountError(mountID id.Mount) error {
	return apierror.New(apierror.NotFound, "mount %s: %w", mountID, fs.ErrNotExist)
}

// NewRecoveryError returns Backend.Recover's error for a mount that has state. It does not
// wrap cause, because a missing file must not read as a mount that can be forgotten.
func NewRecoveryError(target string, cause error) error {
	return apierror.New(apierror.From(cause).Code, "recover the mount at %q: %s", target, cause.Error())
}
