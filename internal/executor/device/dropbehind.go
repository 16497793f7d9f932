package device

import (
	"os"

	"golang.org/x/sys/unix"
)

// What the server has served is in the page cache twice: for the segment's file and for the image. It drops the first copy,
// so the next reads reuse those pages, and a cold full read takes as much new memory as the workspace has, not twice that.
// Later mounts share that image, once it has switched to the complete file. See journal/cold-reads.md and journal/page-cache.md.
const (
	// regionBytes is the largest folio. The kernel drops only whole ones.
	regionBytes = 2 << 20
	// minServedBytes leaves a margin for a few files that nobody reads. With a wider one, the last files of each region come from the disk.
	minServedBytes  = regionBytes * 31 / 32
	dropQueueLength = 1024
	dropThreadCount = 4
)

type region struct {
	file   *os.File
	offset int64
}

// countServed requires the mutex.
func (s *server) countServed(v *segment, offset, length int64) {
	for end := offset + length; offset < end; {
		index := offset / regionBytes
		count := min(end, (index+1)*regionBytes) - offset
		offset += count
		if v.servedBytes[index] += count; v.servedBytes[index] >= minServedBytes && v.servedBytes[index]-count < minServedBytes {
			select {
			case s.drops <- region{v.file, index * regionBytes}:
			default:
			}
		}
	}
}

func (s *server) dropRegions() {
	for {
		select {
		case <-s.idle:
			return
		case r := <-s.drops:
			r.advise(func(descriptor int) {
				file, err := reopenFile(descriptor)
				if err != nil {
					return
				}
				defer file.Close()
				// Only clean pages can be dropped, and those that the disk has refused are the only copy.
				if unix.SyncFileRange(int(file.Fd()), r.offset, regionBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) == nil {
					_ = unix.Fadvise(descriptor, r.offset, regionBytes, unix.FADV_DONTNEED) // A failure only keeps the pages.
				}
			})
		}
	}
}

func (r region) advise(call func(descriptor int)) {
	if connection, err := r.file.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { call(int(descriptor)) }) // The segment may be closed by now.
	}
}
