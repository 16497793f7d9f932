package pool

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/btrfs"
)

// A Layer is the directory of one mount in the pool.
type Layer struct {
	pool            *Pool
	image           *image
	subvolume, name string
	// deleted is nil until MarkEnded, and is closed by Delete. The pool's mutex guards it.
	deleted chan struct{}
}

func (l *Layer) openPath(path string) (int, error) {
	descriptor, err := unix.Openat(l.image.root, path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open %q in the pool %q: %w", path, l.image.path, err)
	}
	return descriptor, nil
}

// createDirectory creates the layer's directory and its subvolume, if they are missing.
func (l *Layer) createDirectory() error {
	err := unix.Mkdirat(l.image.root, l.GetPath(), 0o700)
	if errors.Is(err, fs.ErrNotExist) {
		if err = btrfs.CreateSubvolume(l.image.root, l.subvolume); err == nil {
			err = unix.Mkdirat(l.image.root, l.GetPath(), 0o700)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("create a directory in the pool %q: %w", l.image.path, err)
	}
	return l.joinParentQuota()
}

// prepare creates the directory of a new layer, and gives the image its headroom before the run can write.
func (l *Layer) prepare() error {
	l.pool.growIfLow(l.image)
	if l.image.hasHoles.Load() {
		return apierror.New(apierror.NoSpace, "the file system of %q is too full to allocate that file", l.image.path)
	}
	return l.createDirectory()
}

// GetPath returns the path of the layer's directory, relative to the result of CreateMount.
func (l *Layer) GetPath() string { return filepath.Join(l.subvolume, l.name) }

// GetImagePath returns the path of the file that holds the layer.
func (l *Layer) GetImagePath() string { return l.image.path }

// CreateMount returns another detached mount of the layer's file system.
func (l *Layer) CreateMount() (int, error) { return l.image.createMount() }

// OpenDirectory opens the layer's directory on a nodev mount.
func (l *Layer) OpenDirectory() (int, error) { return l.openPath(l.GetPath()) }

// WasMounted reports whether the layer's file system has stayed mounted since an earlier process.
func (l *Layer) WasMounted() bool { return l.image.wasMounted }

// IsDeleted reports whether the layer's link or image was deleted, so that the layer cannot outlast this process.
func (l *Layer) IsDeleted() bool {
	_, err := os.Lstat(l.pool.config.GetLinkPath(l.name))
	return errors.Is(err, fs.ErrNotExist) || l.image.isDeleted()
}

// SetLimit makes writes beyond sizeLimit bytes fail with EDQUOT, also without this process. A sizeLimit of 0 removes the limit.
func (l *Layer) SetLimit(sizeLimit int64) error {
	// The quota also counts the subvolume's first tree block, and one for each item that a system call in progress may change.
	const overheadBytes, maxSizeLimit = 256 << 10, 1 << 60
	subvolume, err := l.openPath(l.subvolume)
	if err != nil {
		return err
	}
	defer unix.Close(subvolume)
	if sizeLimit <= 0 || sizeLimit > maxSizeLimit {
		return l.image.setQuota(subvolume, 0)
	}
	return l.image.setQuota(subvolume, sizeLimit+overheadBytes)
}

// PrepareRemount lets overlayfs create its work directory in a layer or an image that is full. SetLimit undoes it.
func (l *Layer) PrepareRemount() error {
	if err := l.image.makeRoomForRemount(); err != nil {
		slog.Warn("cannot make room in the pool to recover a mount", "mount", l.name, "error", err)
	}
	return l.SetLimit(0)
}

// CheckIntegrity fails if the file system has stopped after an error of the disk.
func (l *Layer) CheckIntegrity() error {
	if !hasFailed(l.image.root) {
		return nil
	}
	return l.image.newFailureError()
}

// MarkEnded makes EraseFreedBlocks wait for Delete, which must follow.
func (l *Layer) MarkEnded() {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.deleted = make(chan struct{})
}

// Delete frees the layer's blocks, even if another mount namespace still has its overlay. It may wait for the disk.
func (l *Layer) Delete() {
	defer close(l.deleted)
	p, i := l.pool, l.image
	err := l.eraseDirectory()
	if err != nil {
		slog.Warn("cannot delete an ended mount's files", "mount", l.name, "error", err)
		i.deletionErr.Store(&err)
	}
	i.hasFreedBlocks.Store(true)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.layers, l.name)
	i.layerCounts[l.subvolume]--
	if i.layerCounts[l.subvolume] == 0 {
		delete(i.layerCounts, l.subvolume)
		if err == nil {
			i.emptySubvolumes = append(i.emptySubvolumes, l.subvolume)
		}
	}
	p.deleteIfUnused(i)
}

func (l *Layer) eraseDirectory() error {
	// Another layer's call may be trying to mount the image. Once mounted, it stays so while it has a layer.
	l.pool.mutex.Lock()
	isMounted := l.image.file != nil
	l.pool.mutex.Unlock()
	if !isMounted {
		return fmt.Errorf("the pool %q is not mounted", l.image.path)
	}
	subvolume, err := l.openPath(l.subvolume)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer unix.Close(subvolume)
	return errors.Join(l.image.setQuota(subvolume, 0), snapshot.EraseTree(subvolume, l.name))
}

// Close leaves the layer as it is.
func (*Layer) Close() {}
