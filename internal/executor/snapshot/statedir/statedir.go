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
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/id"
)

// EndedPrefix starts the name of an ended mount's directory under mounts/.
const EndedPrefix = "ended-"

// Directory holds mounts/ID for each mount, and trash/.
type Directory struct {
	path string
	// InheritedIDs lists the mounts that existed at Open.
	InheritedIDs []id.Mount
	wake         chan struct{}
	group        sync.WaitGroup

	mutex sync.Mutex
	// endedPaths holds the directories under mounts/ that wait for deletion.
	endedPaths []string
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

// Open creates or opens the directory, and closes it to other users. New mounts inherit nothing from its ancestors.
func Open(path string) (*Directory, error) {
	err := errors.Join(os.MkdirAll(filepath.Join(path, "mounts"), 0o700), os.MkdirAll(filepath.Join(path, "trash"), 0o700), os.Chmod(path, 0o700))
	if err != nil {
		return nil, err
	}
	mounts, err := os.Open(filepath.Join(path, "mounts"))
	if err != nil {
		return nil, err
	}
	defer mounts.Close()
	if err := snapshot.ClearInheritance(int(mounts.Fd())); err != nil {
		return nil, fmt.Errorf("clear the ACLs and the set-group-ID bit of %q: %w", mounts.Name(), err)
	}
	d := &Directory{path: path, wake: make(chan struct{}, 1)}
	if d.InheritedIDs, err = ListMounts(path); err != nil {
		return nil, err
	}
	names, err := mounts.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if strings.HasPrefix(name, EndedPrefix) {
			d.endedPaths = append(d.endedPaths, filepath.Join(mounts.Name(), name))
		}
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
//
// It renames the directory in place. A rename into another directory takes a lock of the whole file system,
// which overlayfs holds while it waits for the FUSE server of any executor there. See journal/partial-failures.md.
func (d *Directory) Remove(mountID id.Mount) error {
	endedPath := filepath.Join(d.path, "mounts", EndedPrefix+id.New[id.Mount]().String())
	if err := unix.Rename(d.GetPath(mountID), endedPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("remove %q: %w", d.GetPath(mountID), err)
	}
	d.mutex.Lock()
	d.endedPaths = append(d.endedPaths, endedPath)
	d.mutex.Unlock()
	d.wakeCleaner()
	return nil
}

// MoveToTrash schedules name for deletion. It fails with EXDEV for another mount's file.
func (d *Directory) MoveToTrash(parent int, name string) error {
	if err := unix.Renameat(parent, name, unix.AT_FDCWD, filepath.Join(d.path, "trash", id.New[id.Mount]().String())); err != nil {
		return err
	}
	d.wakeCleaner()
	return nil
}

func (d *Directory) wakeCleaner() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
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
	// RemoveTree crosses no mount point, so it cannot be given an absolute path.
	mounts, openErr := os.Open(filepath.Join(d.path, "mounts"))
	if openErr != nil {
		return errors.Join(err, openErr)
	}
	defer mounts.Close()
	d.mutex.Lock()
	endedPaths := d.endedPaths
	d.endedPaths = nil
	d.mutex.Unlock()
	for _, path := range endedPaths {
		err = errors.Join(err, snapshot.RemoveTree(int(mounts.Fd()), filepath.Base(path)))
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
