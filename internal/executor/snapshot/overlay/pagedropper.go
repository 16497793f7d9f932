package overlay

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// What a run reads is cached twice: for the image's file, and for the device that the image copied it from. A pageDropper drops the
// device's copy of the regions that a scan has read, so later reads reuse those pages. See journal/page-cache.md.
const (
	// regionBytes is the largest folio. The kernel drops only whole ones.
	regionBytes = 2 << 20
	// A region counts as read once minResidentBytes of it are cached. The margin is for a few files that nobody reads.
	minResidentBytes = regionBytes * 31 / 32
	// minWatchedBytes exempts the tail segment, which the cache itself reads again.
	minWatchedBytes = 16<<20 + 1
	// A region is dropped one dropInterval after it was seen, so the reader has passed its readahead. idleInterval applies while nothing is read.
	dropInterval, idleInterval = 100 * time.Millisecond, 400 * time.Millisecond
)

// watchedFile is a device of an image.
type watchedFile struct {
	file *os.File
	size int64
	// residentBytes is what the last pass left. readOffsets are the regions that the next one drops.
	residentBytes int64
	readOffsets   []int64
}

// A pageDropper owns its files. The zero value has none.
type pageDropper struct {
	files []*watchedFile
	// dropsPartialRegions is for files that no scan reads whole, because it reads only its misses there.
	dropsPartialRegions bool
	cancel              context.CancelFunc
	done                chan struct{}
}

// addFile takes a descriptor of its own, unless file is small or mostly cached: those pages serve other images, and cost a reader nothing.
func (d *pageDropper) addFile(file *os.File) {
	info, err := file.Stat()
	if err != nil || info.Size() < minWatchedBytes {
		return
	}
	if residentBytes, err := countResidentBytes(file, 0, info.Size()); err != nil || residentBytes > info.Size()/2 {
		return
	}
	if descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0); err == nil {
		d.files = append(d.files, &watchedFile{file: os.NewFile(uintptr(descriptor), file.Name()), size: info.Size()})
	}
}

func countResidentBytes(file *os.File, offset, length int64) (int64, error) {
	var stat unix.Cachestat_t
	err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &stat, 0)
	return int64(stat.Cache) * int64(os.Getpagesize()), err
}

// start drops all pages and stops polling once unused is closed, which means that the image no longer reads the files. It may be nil.
func (d *pageDropper) start(unused <-chan struct{}) {
	if len(d.files) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	d.cancel, d.done = cancel, make(chan struct{})
	go func() {
		defer close(d.done)
		for interval := dropInterval; ; {
			select {
			case <-ctx.Done():
				return
			case <-unused:
				for _, w := range d.files {
					evictPages(w.file, 0, 0)
				}
				return
			case <-time.After(interval):
			}
			interval = idleInterval
			for _, w := range d.files {
				if w.dropReadRegions(d.dropsPartialRegions) {
					interval = dropInterval
				}
			}
		}
	}()
}

// close must precede the close of the image's mount, so that it is not the last one of a file.
func (d *pageDropper) close() {
	if d.cancel != nil {
		d.cancel()
		<-d.done
	}
	for _, w := range d.files {
		w.file.Close()
	}
}

// dropReadRegions makes one pass, and reports whether it found regions for the next. A failure only keeps pages.
func (w *watchedFile) dropReadRegions(dropsPartialRegions bool) bool {
	for _, offset := range w.readOffsets {
		evictPages(w.file, offset, regionBytes)
		w.residentBytes = -1 // Reads may have added as much as this drops.
	}
	previousBytes := w.residentBytes
	w.residentBytes, _ = countResidentBytes(w.file, 0, w.size)
	if w.readOffsets = w.readOffsets[:0]; w.residentBytes == previousBytes {
		return false
	}
	for offset := int64(0); offset < w.size; offset += regionBytes {
		if byteCount, _ := countResidentBytes(w.file, offset, regionBytes); byteCount >= minResidentBytes || byteCount > 0 && dropsPartialRegions {
			w.readOffsets = append(w.readOffsets, offset)
		}
	}
	return len(w.readOffsets) > 0
}
