package pebblefs

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	writeRetryInterval   = 50 * time.Millisecond
	reserveRetryInterval = time.Second
	// The reserve is allocated only while the free space is reserveFactor times its size.
	reserveFactor = 4
	// The reserve takes at most 2% of the disk, so a node that has released it still counts as full.
	diskSizeDivisor = 50
)

// SpaceGuard is a file system on which a write does not fail with ENOSPC or EDQUOT, after which Pebble cannot continue.
// The first such write deletes a reserve file. If that is not enough, writes wait for free space.
//
// A failed fsync is never repeated, because the kernel may have dropped the dirty pages.
// ext4 and XFS reserve blocks during the write, so they report a full disk there.
type SpaceGuard struct {
	vfs.FS
	// lifetime ends the waiting. The writes then fail.
	lifetime        context.Context
	reservePath     string
	maxReserveBytes uint64
	released        chan struct{}
	waitingCount    atomic.Int64
	isOverQuota     atomic.Bool
}

// NewSpaceGuard returns a guard whose reserve is a file in directory. MaintainReserve allocates it.
func NewSpaceGuard(lifetime context.Context, fs vfs.FS, directory string, maxReserveBytes uint64) *SpaceGuard {
	g := &SpaceGuard{
		FS: fs, lifetime: lifetime, reservePath: fs.PathJoin(directory, "reserve"), maxReserveBytes: maxReserveBytes, released: make(chan struct{}, 1),
	}
	// A node that starts also writes through other file systems.
	if usage, err := fs.GetDiskUsage(directory); err == nil && usage.AvailBytes < g.getReserveSize(usage) {
		g.releaseReserve()
	}
	return g
}

// IsWaiting reports whether a write is waiting for free space.
func (g *SpaceGuard) IsWaiting() bool { return g.waitingCount.Load() > 0 }

// IsOverQuota reports whether the reserve does not fit although the file system reports enough free space, which does not show every quota.
func (g *SpaceGuard) IsOverQuota() bool { return g.isOverQuota.Load() }

// MaintainReserve allocates the reserve, and again after each release once there is room, until ctx ends.
func (g *SpaceGuard) MaintainReserve(ctx context.Context) {
	for {
		var retry <-chan time.Time
		if g.allocateReserve() != nil {
			retry = time.After(reserveRetryInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-g.released:
		case <-retry:
		}
	}
}

func (g *SpaceGuard) getReserveSize(usage vfs.DiskUsage) uint64 {
	return min(g.maxReserveBytes, usage.TotalBytes/diskSizeDivisor)
}

func (g *SpaceGuard) allocateReserve() error {
	usage, err := g.GetDiskUsage(g.PathDir(g.reservePath))
	if err != nil {
		return err
	}
	if usage.AvailBytes < reserveFactor*g.getReserveSize(usage) {
		g.isOverQuota.Store(false) // The free space decides.
		return syscall.ENOSPC
	} else if g.IsWaiting() {
		return syscall.ENOSPC
	}
	file, err := g.OpenReadWrite(g.reservePath, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, int64(g.getReserveSize(usage))), file.Close())
	}
	if g.isOverQuota.Store(IsDiskFull(err)); IsDiskFull(err) {
		_ = g.Remove(g.reservePath) // A partial reserve would take the rest of the quota. The file may not exist.
	}
	return err
}

func (g *SpaceGuard) releaseReserve() {
	if g.Remove(g.reservePath) == nil {
		slog.Error("the disk is full; using the reserved space", "path", g.reservePath)
		select {
		case g.released <- struct{}{}:
		default:
		}
	}
}

// IsDiskFull reports whether err is due to a full disk or an exhausted quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// RetryWrite repeats write while it fails for lack of space.
func (g *SpaceGuard) RetryWrite(write func() error) error {
	err := write()
	for attempt := 0; IsDiskFull(err); attempt++ {
		g.releaseReserve()
		if attempt == 1 {
			if g.waitingCount.Add(1) == 1 {
				slog.Error("the disk is full; writes wait for free space", "error", err)
			}
			defer g.waitingCount.Add(-1)
		}
		if attempt > 0 {
			select {
			case <-g.lifetime.Done():
				return err
			case <-time.After(writeRetryInterval):
			}
		}
		err = write()
	}
	return err
}

func (g *SpaceGuard) retryOpen(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := g.RetryWrite(func() (err error) {
		file, err = open()
		return err
	}); err != nil {
		return nil, err
	}
	return guardedFile{file, g}, nil
}

// Create implements vfs.FS.
func (g *SpaceGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.retryOpen(func() (vfs.File, error) { return g.FS.Create(name, category) })
}

// ReuseForWrite implements vfs.FS.
func (g *SpaceGuard) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.retryOpen(func() (vfs.File, error) { return g.FS.ReuseForWrite(oldName, newName, category) })
}

// Link implements vfs.FS.
func (g *SpaceGuard) Link(oldName, newName string) error {
	return g.RetryWrite(func() error { return g.FS.Link(oldName, newName) })
}

// Rename implements vfs.FS.
func (g *SpaceGuard) Rename(oldName, newName string) error {
	return g.RetryWrite(func() error { return g.FS.Rename(oldName, newName) })
}

// MkdirAll implements vfs.FS.
func (g *SpaceGuard) MkdirAll(directory string, mode os.FileMode) error {
	return g.RetryWrite(func() error { return g.FS.MkdirAll(directory, mode) })
}

// Lock implements vfs.FS.
func (g *SpaceGuard) Lock(name string) (lock io.Closer, err error) {
	err = g.RetryWrite(func() (err error) {
		lock, err = g.FS.Lock(name)
		return err
	})
	return lock, err
}

type guardedFile struct {
	vfs.File
	guard *SpaceGuard
}

func (f guardedFile) Write(data []byte) (int, error) {
	return f.writeAll(func(start int) (int, error) { return f.File.Write(data[start:]) })
}

func (f guardedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeAll(func(start int) (int, error) { return f.File.WriteAt(data[start:], offset+int64(start)) })
}

// writeAll continues after the bytes that a failed attempt wrote.
func (f guardedFile) writeAll(writeFrom func(start int) (int, error)) (writtenCount int, err error) {
	err = f.guard.RetryWrite(func() error {
		count, err := writeFrom(writtenCount)
		writtenCount += count
		return err
	})
	return writtenCount, err
}
