package pool

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/btrfs"
)

const (
	// The pool leaves a reserve in the data directory. minReserveBytes exceeds the free space below which the executor refuses new work.
	minReserveBytes, maxReserveBytes = 48 << 20, 2 << 30
	reserveDivisor                   = 16

	// The default headroom is 1/headroomDivisor of the space that the layers could still get.
	minDefaultHeadroomBytes, maxDefaultHeadroomBytes = 256 << 20, 16 << 30
	headroomDivisor                                  = 16
	// minHeadroomBytes applies also if the cache then gets less than half of the space, and minClosedHeadroomBytes after Pool.Close.
	minHeadroomBytes, minClosedHeadroomBytes = 64 << 20, 1 << 30
	sizeStep                                 = 16 << 20
	// A full image grows by remountBytes of the reserve to recover its mounts, if that leaves the minCommitBytes which their commits need.
	remountBytes, minCommitBytes = 8 << 20, 36 << 20

	// maxWriteRate, in bytes a second, sets how often the headroom is checked.
	maxWriteRate                       = 16 << 30
	minCheckInterval, maxCheckInterval = 10 * time.Millisecond, time.Second
)

func getReserveBytes(space snapshot.DiskSpace) int64 {
	return min(max(space.TotalBytes/reserveDivisor, minReserveBytes), maxReserveBytes)
}

// computeSize returns the size that an image should have, given the space of the data directory. headroomBytes is Options.HeadroomBytes.
// Neither usage nor the result includes ballastBytes.
// The result is usage.TotalBytes while the image has between 3/4 and 3/2 of its headroom. With isClosing, it is never less.
func computeSize(usage btrfs.DeviceUsage, space snapshot.DiskSpace, headroomBytes, ballastBytes int64, isClosing bool) int64 {
	unassignedBytes := usage.TotalBytes - usage.AssignedBytes
	availableBytes := max(unassignedBytes+space.FreeBytes-getReserveBytes(space), 0)
	headroomBytes = cmp.Or(headroomBytes, min(max(availableBytes/headroomDivisor, minDefaultHeadroomBytes), maxDefaultHeadroomBytes))
	// A block group takes up to a tenth of the image and its ballast at once, and at most 1 GiB. Half of what is available stays for the cache.
	headroomBytes = max(min(max(headroomBytes, usage.AssignedBytes/2+min(ballastBytes/8, 3<<29)), availableBytes/2), minHeadroomBytes)
	if isClosing {
		headroomBytes = max(headroomBytes, minClosedHeadroomBytes)
	}
	size := roundSize(usage.AssignedBytes + min(headroomBytes, availableBytes))
	mustGrow := unassignedBytes < headroomBytes*3/4 && size > usage.TotalBytes && size <= usage.AssignedBytes+availableBytes
	if mustGrow {
		return size
	} else if unassignedBytes > headroomBytes*3/2 && !isClosing {
		return min(roundSize(usage.AssignedBytes+headroomBytes), usage.TotalBytes)
	}
	return usage.TotalBytes
}

func roundSize(size int64) int64 { return max(size/sizeStep*sizeStep, btrfs.MinResizeBytes) }

// computeInitialSize is minimal, unless the disk may never have room for btrfs.MinResizeBytes.
func computeInitialSize(space snapshot.DiskSpace) int64 {
	if share := (space.FreeBytes - getReserveBytes(space)) / 2; share < btrfs.MinResizeBytes {
		return max(share/sizeStep*sizeStep, btrfs.MinFormatBytes)
	}
	return btrfs.MinFormatBytes
}

// planSize returns the usage of i without its ballast, and the result of computeSize for that. What its quota withholds counts as assigned.
func (p *Pool) planSize(i *image) (usage btrfs.DeviceUsage, size int64, _ error) {
	usage, usageErr := btrfs.GetDeviceUsage(i.root)
	withheldBytes, ballastBytes := i.getWithheldBytes(usage.TotalBytes), i.ballastBytes.Load()
	usage.TotalBytes -= ballastBytes
	usage.AssignedBytes = min(usage.AssignedBytes-ballastBytes+withheldBytes, usage.TotalBytes)
	space, err := snapshot.GetDiskSpace(p.config.Directory)
	return usage, computeSize(usage, space, p.config.HeadroomBytes, ballastBytes, p.closing.Err() != nil), errors.Join(usageErr, err)
}

// growIfLow waits for a resize only if i has less than half of its headroom, as a new image does. The caller has a layer in i.
func (p *Pool) growIfLow(i *image) {
	usage, size, err := p.planSize(i)
	if i.hasHoles.Load() || err == nil && size-usage.TotalBytes > usage.TotalBytes-usage.AssignedBytes {
		p.adjustSize(i)
	}
	select {
	case p.resizeRequests <- struct{}{}:
	default:
	}
}

// maintainSize adjusts the images before the runs can use up their headroom. An image that has had no layer keeps its first size.
func (p *Pool) maintainSize() {
	for interval, requests := maxCheckInterval, p.resizeRequests; ; {
		select {
		case <-p.closing.Done():
			return
		case <-requests:
		case <-time.After(interval):
		}
		p.mutex.Lock()
		isIdle := len(p.layers) == 0
		usedImages := slices.DeleteFunc(slices.Collect(maps.Values(p.images)), func(i *image) bool {
			return i.file == nil || len(i.layerCounts)+len(i.emptySubvolumes) == 0
		})
		p.mutex.Unlock()
		interval, requests = maxCheckInterval, nil
		for _, i := range usedImages {
			interval = min(interval, p.adjustSize(i))
		}
		if isIdle || len(usedImages) == 0 {
			interval, requests = maxCheckInterval, p.resizeRequests
		}
	}
}

// adjustSize moves i towards the result of computeSize, and returns the time until the next check.
func (p *Pool) adjustSize(i *image) time.Duration {
	i.resizeMutex.Lock()
	defer i.resizeMutex.Unlock()
	if i.file == nil || hasFailed(i.root) || p.deleteIfOnlyBallast(i) {
		return maxCheckInterval
	}
	usage, size, err := p.planSize(i)
	if err == nil && i.hasHoles.Load() {
		err = i.fillHoles()
	}
	if ballastBytes := i.ballastBytes.Load(); err == nil && size > usage.TotalBytes {
		err = i.resize(usage.TotalBytes+ballastBytes, size+ballastBytes)
	} else if err == nil && size < usage.TotalBytes {
		err = p.shrink(i, usage.TotalBytes+ballastBytes, size+ballastBytes)
	}
	if err = errors.Join(err, i.updateParentQuota()); err != nil {
		slog.Debug("cannot resize the pool", "path", i.path, "size", size, "error", err)
		return maxCheckInterval
	} else if size > usage.TotalBytes {
		return 0
	}
	interval := time.Duration((min(size, usage.TotalBytes)-usage.AssignedBytes)/(maxWriteRate/1000)) * time.Millisecond
	return min(max(interval, minCheckInterval), maxCheckInterval)
}

// shrink cuts off the unassigned end of i, down to targetSize. Where that has ended, it adds the rest to the ballast.
func (p *Pool) shrink(i *image, oldSize, targetSize int64) error {
	if !i.eraseMutex.TryLock() {
		return nil
	}
	defer i.eraseMutex.Unlock()
	assignedEnd, err := btrfs.GetAssignedEnd(i.root)
	if err != nil {
		return err
	}
	// Btrfs may assign another block group before the resize begins.
	if newSize := max(targetSize, roundSize(assignedEnd+getMaxBlockGroupBytes(oldSize)+sizeStep)); newSize < oldSize {
		return i.resize(oldSize, newSize)
	}
	excessBytes := (oldSize - targetSize) * 3 / 4 // The ballast raises the headroom.
	if excessBytes < minHeadroomBytes {
		return nil
	}
	return i.addBallast(excessBytes)
}

// makeRoomForRemount gives metadata some space in a full image.
func (i *image) makeRoomForRemount() error {
	i.resizeMutex.Lock()
	defer i.resizeMutex.Unlock()
	i.remountTime = time.Now()
	usage, usageErr := btrfs.GetDeviceUsage(i.root)
	space, err := snapshot.GetDiskSpace(filepath.Dir(i.path))
	isFull := usage.TotalBytes-usage.AssignedBytes < remountBytes/2 && usage.TotalBytes >= btrfs.MinResizeBytes
	if err = errors.Join(usageErr, err); err == nil && isFull && space.FreeBytes >= remountBytes+minCommitBytes {
		err = i.resize(usage.TotalBytes, usage.TotalBytes+remountBytes)
	}
	return errors.Join(err, i.updateParentQuota())
}

// resize orders its steps so that, also after a crash, the file system is never larger than the allocated file.
func (i *image) resize(oldSize, newSize int64) error {
	setCapacity := func() error {
		return os.NewSyscallError("LOOP_SET_CAPACITY", unix.IoctlSetInt(int(i.device.Fd()), unix.LOOP_SET_CAPACITY, 0))
	}
	if newSize < oldSize {
		if err := btrfs.Resize(i.root, newSize); err != nil {
			return err
		}
		return errors.Join(i.file.Truncate(newSize), setCapacity())
	}
	if err := i.allocateRange(i.file, oldSize, newSize); err != nil {
		return errors.Join(err, i.file.Truncate(oldSize))
	} else if err := setCapacity(); err != nil {
		return err
	}
	return btrfs.Resize(i.root, newSize)
}

// allocateRange also extends file to endOffset, which is not below its size unless a crash interrupted a resize.
func (i *image) allocateRange(file *os.File, startOffset, endOffset int64) error {
	if i.isSparse {
		return file.Truncate(endOffset)
	}
	if err := allocate(int(file.Fd()), 0, startOffset, endOffset); err != nil {
		return fmt.Errorf("allocate %d bytes for %q: %w", endOffset-startOffset, file.Name(), err)
	}
	return nil
}

func allocate(file int, mode uint32, startOffset, endOffset int64) error {
	for {
		if err := unix.Fallocate(file, mode, startOffset, endOffset-startOffset); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fallocate", err)
		}
	}
}

// fillHoles allocates the file outside its ballast, and sets hasHoles.
func (i *image) fillHoles() error {
	const statBlockSize = 512
	var stat unix.Stat_t
	err := unix.Fstat(int(i.file.Fd()), &stat)
	var startOffset int64
	for _, ballast := range append(slices.Clip(i.ballastRanges), btrfs.Range{Start: stat.Size, End: stat.Size}) {
		if err == nil && !i.isSparse && startOffset < ballast.Start {
			err = i.fillRange(startOffset, ballast.Start)
		}
		startOffset = ballast.End
	}
	if unix.Fstat(int(i.file.Fd()), &stat) == nil && stat.Blocks*statBlockSize >= stat.Size-i.ballastBytes.Load() {
		err = nil
	}
	i.hasHoles.Store(err != nil)
	return err
}

// fillRange also gives the file its own copy of the blocks that it shares, as after `cp -a` on XFS.
func (i *image) fillRange(startOffset, endOffset int64) (err error) {
	const pieceBytes = 4 << 20
	fill := func(startOffset, endOffset int64) error {
		if allocate(int(i.file.Fd()), unix.FALLOC_FL_UNSHARE_RANGE, startOffset, endOffset) == nil {
			return nil
		}
		return i.allocateRange(i.file, startOffset, endOffset)
	}
	if fill(startOffset, endOffset) == nil {
		return nil
	}
	// XFS refuses a range that exceeds its free space, even if the range is allocated.
	for ; startOffset < endOffset && err == nil; startOffset += pieceBytes {
		err = fill(startOffset, min(startOffset+pieceBytes, endOffset))
	}
	return err
}
