package volume

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// Another program can fill the disk faster than the shares shrink, or while this process is down. Three measures keep accepted writes then:
// on a disk with little room the start of each image is preallocated, an emergency file makes room, and dirty data is written while there is still room for it.

const (
	// preallocatedDataBytes follow the metadata of an image, and hold all the changes of most runs.
	preallocatedDataBytes = 4 << 20
	// Preallocation begins when the headroom is below exclusiveBytes, and takes at most 1/preallocationDivisor of it.
	preallocationDivisor = 4
	emergencyBytes       = 16 << 20
	// flushMarginBytes covers the gaps that ext4 leaves when it aligns a file, by up to 8 MiB.
	flushMarginBytes = 16 << 20
	// minFlushFreeBytes exceeds what the emergency file frees.
	minFlushFreeBytes = 24 << 20
)

func (c capacity) getPreallocatedBytes() int64 { return c.getMetadataBytes() + preallocatedDataBytes }

// preallocate allocates the start of an image, and again after a discard has made holes in it. The caller holds limitMutex.
func (p *Pool) preallocate(v *Volume) {
	byteCount := v.capacity.getPreallocatedBytes()
	mayBegin := p.headroomBytes < exclusiveBytes && p.preallocatedBytes+byteCount <= p.headroomBytes/preallocationDivisor
	if v.isPreallocated && v.getAllocatedDataBytes() >= preallocatedDataBytes || !v.isPreallocated && !mayBegin {
		return
	}
	if unix.Fallocate(int(v.image.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, byteCount) == nil && !v.isPreallocated {
		v.isPreallocated = true
		p.preallocatedBytes += byteCount
	}
}

func (p *Pool) forget(v *Volume) {
	p.limitMutex.Lock()
	defer p.limitMutex.Unlock()
	delete(p.active, v)
	if v.isPreallocated {
		p.preallocatedBytes -= v.capacity.getPreallocatedBytes()
	}
}

// getAllocatedDataBytes returns a lower bound of what the image occupies in the data directory beyond its first metadata.
func (v *Volume) getAllocatedDataBytes() int64 {
	var stat unix.Stat_t
	_ = unix.Fstat(int(v.image.Fd()), &stat) // 0 is a lower bound too.
	return max(stat.Blocks*512-v.capacity.getMetadataBytes(), 0)
}

// updateEmergencyFile allocates the file while there is room, and deletes it when the volumes need its space. It returns the bytes that it freed.
func (p *Pool) updateEmergencyFile(freeBytes, unwrittenBytes int64) int64 {
	path := filepath.Join(p.directory, "emergency")
	if p.hasEmergencyFile && freeBytes < unwrittenBytes+emergencyBytes/4 {
		p.hasEmergencyFile = false
		if os.Remove(path) == nil {
			return emergencyBytes
		}
	} else if !p.hasEmergencyFile && len(p.active) > 0 && p.headroomBytes > 8*emergencyBytes {
		if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			p.hasEmergencyFile = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, emergencyBytes) == nil
			file.Close()
		}
	}
	return 0
}

// startFlush writes the volume's dirty data in the background. The caller holds limitMutex, and the volume is active.
func (v *Volume) startFlush(usedBytes int64) {
	if v.isFlushing.Load() || v.flushedBytes == usedBytes {
		return
	}
	descriptor, err := unix.FcntlInt(uintptr(v.runs), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	finish := func() error {
		v.isFlushing.Store(false)
		return unix.Close(descriptor)
	}
	v.isFlushing.Store(true)
	if v.pool.flushes.TryGo(func() error {
		_ = unix.Syncfs(descriptor) // CheckIntegrity reports a failure.
		return finish()
	}) {
		v.flushedBytes = usedBytes
	} else {
		_ = finish()
	}
}

// GuardFlush calls flush, unless the disk is full. The volume's dirty data can wait for space, whereas a write that fails is lost.
// On a disk with little room, it first allocates the range from which ext4 takes blocks, so that the disk may fill during the flush.
func (v *Volume) GuardFlush(flush func() error) error {
	if space, err := snapshot.GetDiskSpace(v.pool.directory); err == nil && space.FreeBytes < minFlushFreeBytes {
		return v.newFullDiskError()
	}
	if endOffset := v.reserveFlushRange(); endOffset > 0 {
		defer v.trimFlushRange(endOffset)
		if err := unix.Fallocate(int(v.image.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, endOffset); errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
			return v.newFullDiskError()
		}
	}
	if err := flush(); err != nil {
		return cmp.Or(v.CheckIntegrity(), err)
	}
	return nil
}

func (v *Volume) newFullDiskError() error {
	return apierror.New(apierror.NoSpace, "the file system of %q is too full to write the mount's changes to it", v.pool.directory)
}

// reserveFlushRange returns the end of the range that a flush is expected to write, or 0 if the disk has much room, or too little for it.
func (v *Volume) reserveFlushRange() (endOffset int64) {
	status, err := v.getStatus()
	if err != nil {
		return 0
	}
	endOffset = min(v.capacity.getMetadataBytes()+getUsedBytes(&status)*3/2+flushMarginBytes, v.capacity.getImageSize())
	p := v.pool
	p.limitMutex.Lock()
	defer p.limitMutex.Unlock()
	if p.headroomBytes >= exclusiveBytes || endOffset > p.headroomBytes/preallocationDivisor {
		return 0
	}
	p.headroomBytes -= endOffset
	return endOffset
}

// trimFlushRange frees the blocks before endOffset that ext4 has not used, apart from those that stay preallocated.
func (v *Volume) trimFlushRange(endOffset int64) {
	const trimRequest = 0xc0185879 // FITRIM
	startOffset := v.capacity.getPreallocatedBytes()
	trimmed := struct{ start, length, minLength uint64 }{uint64(startOffset), uint64(max(endOffset-startOffset, 0)), blockSize}
	_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(v.runs), trimRequest, uintptr(unsafe.Pointer(&trimmed))) // What stays is freed with the volume.
}
