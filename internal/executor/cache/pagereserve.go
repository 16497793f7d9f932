package cache

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/chunk"
)

const (
	// minReservedDownload is the size from which a download starts the page reserve.
	minReservedDownload = 32 << 20
	// The reserve takes at most maxReserveBytes, and a share of the memory that nothing else uses.
	maxReserveBytes    = 1 << 30
	freeMemoryDivisor  = 16
	reserveStepBytes   = 8 << 20
	reserveRefillDelay = time.Second
	reserveIdleTimeout = 10 * time.Minute
)

// pageReserve faults in memory ahead of the downloads that runs wait for. A virtual machine gives free memory back to its
// host, and the first write to such a page then costs ten times a reused one: half of a cold mount.
//
// The reserve is the page cache of a sparse file. It takes no disk, and the kernel reclaims it without
// I/O. Pages that are dropped from it are the next that the kernel allocates. See journal/cold-mount.md.
type pageReserve struct {
	// requestedBytes is what downloads have asked for and run has not freed yet.
	requestedBytes atomic.Int64
	isRenewed      atomic.Bool
	requested      chan struct{}

	// The rest belongs to run. The first size bytes of file are cached.
	file *os.File
	size int64
}

// renew starts the reserve after a large download, or postpones its end.
func (r *pageReserve) renew(downloadBytes int64) {
	if downloadBytes >= minReservedDownload {
		r.isRenewed.Store(true)
		r.wake()
	}
}

// FreeReservedPages is called before chunks are written that a run waits for. It frees pages twice: for the segment, and for the image's copy.
// Freeing them for a whole download at once would give most of them back to the host before they are used.
func (c *Cache) FreeReservedPages(chunks []chunk.Content) {
	var byteCount int64
	for _, content := range chunks {
		byteCount += int64(len(content.Data))
	}
	if c.pages.requestedBytes.Add(2*byteCount) >= reserveStepBytes {
		c.pages.wake()
	}
}

func (r *pageReserve) wake() {
	select {
	case r.requested <- struct{}{}:
	default:
	}
}

// run serves requests until ctx ends. From a renewal until reserveIdleTimeout after the last, it refills the reserve unless isBusy.
func (r *pageReserve) run(ctx context.Context, directory string, isBusy func() bool) {
	defer r.close()
	var refill, expiry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.requested:
			byteCount := r.requestedBytes.Load() / reserveStepBytes * reserveStepBytes
			r.requestedBytes.Add(-byteCount)
			if r.shrink(byteCount); r.isRenewed.Swap(false) {
				expiry = time.After(reserveIdleTimeout)
			}
			if expiry != nil {
				refill = time.After(reserveRefillDelay)
			}
		case <-expiry:
			r.close()
			refill, expiry = nil, nil
		case <-refill:
			if refill = nil; isBusy() {
				refill = time.After(reserveRefillDelay)
			} else if r.size+reserveStepBytes <= getReserveLimit() && r.grow(directory) == nil { // Without a reserve, downloads are only slower.
				refill = time.After(0)
			}
		}
	}
}

func getReserveLimit() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // A failure leaves a limit of 0.
	return min(maxReserveBytes, int64(info.Freeram)*int64(info.Unit)/freeMemoryDivisor)
}

// grow adds reserveStepBytes by reading a hole.
func (r *pageReserve) grow(directory string) (err error) {
	if r.file == nil {
		if r.file, err = os.OpenFile(directory, os.O_RDWR|unix.O_TMPFILE, fileMode); err != nil {
			return err
		}
	}
	if err := r.file.Truncate(r.size + reserveStepBytes); err != nil {
		return err
	}
	buffer := bufferPool.Get().(*[chunk.MaxSize]byte)
	defer bufferPool.Put(buffer)
	for end := r.size + reserveStepBytes; r.size < end && err == nil; r.size += chunk.MaxSize {
		_, err = r.file.ReadAt(buffer[:], r.size)
	}
	return err
}

func (r *pageReserve) shrink(byteCount int64) {
	r.size = max(0, r.size-byteCount)
	if r.file != nil {
		_ = r.file.Truncate(r.size) // A failure only keeps the pages.
	}
}

func (r *pageReserve) close() {
	if r.file != nil {
		_ = r.file.Close()
	}
	r.file, r.size = nil, 0
}
