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
	// minReservedDownload is the size from which a download uses the page reserve, and starts one.
	minReservedDownload = 32 << 20
	// The reserve takes at most maxReserveBytes, and a share of the memory that nothing else uses.
	maxReserveBytes    = 1 << 30
	freeMemoryDivisor  = 16
	reserveStepBytes   = 8 << 20
	reserveRefillDelay = time.Second
	reserveIdleTimeout = 2 * time.Minute
)

// pageReserve faults in memory ahead of large downloads. A virtual machine gives free memory back to its
// host, and the first write to such a page then costs ten times a reused one: half of a cold mount.
//
// The reserve is the page cache of a sparse file. It takes no disk, and the kernel reclaims it without
// I/O. Pages that are dropped from it are the next that the kernel allocates. See journal/cold-mount.md.
type pageReserve struct {
	// requestedBytes is what downloads have asked for since requested was last received from.
	requestedBytes atomic.Int64
	requested      chan struct{}

	// The rest belongs to run. The first size bytes of file are cached.
	file *os.File
	size int64
}

// request frees pages for a download: once for its segments, and once for the image's copy of what a run reads.
func (r *pageReserve) request(downloadBytes int64) {
	if downloadBytes >= minReservedDownload {
		r.requestedBytes.Add(2 * downloadBytes)
		select {
		case r.requested <- struct{}{}:
		default:
		}
	}
}

// run serves requests, and refills the reserve while no download runs, until ctx ends.
func (r *pageReserve) run(ctx context.Context, directory string, isDownloading func() bool) {
	defer r.close()
	var refill, expiry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.requested:
			r.shrink(r.requestedBytes.Swap(0))
			refill, expiry = time.After(reserveRefillDelay), time.After(reserveIdleTimeout)
		case <-expiry:
			r.close()
			refill = nil
		case <-refill:
			if refill = nil; isDownloading() {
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
	r.size = max(0, r.size-byteCount) / reserveStepBytes * reserveStepBytes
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
