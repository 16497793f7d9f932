package pool

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/btrfs"
)

// The ballast returns the space of ended layers that lies before a live block group. It is a preallocated file in the root of an image,
// which is never written or shortened, so the image's file needs no blocks under it. The image then grows at its end.
const (
	ballastName = "ballast"
	// For a larger extent than ballastExtentBytes, Btrfs would rather create a block group than fill those that the layers have left.
	ballastExtentBytes = 8 << 20
	// maxBallastStepBytes bounds how long one step delays the image's growth.
	maxBallastStepBytes = 1 << 30
	// An image with maxBallastBytes takes no new layers, so that its size stays within the limits of its file system.
	maxBallastBytes = 1 << 40
)

// addBallast needs resizeMutex.
func (i *image) addBallast(byteCount int64) error {
	file, err := unix.Openat(i.root, ballastName, unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return os.NewSyscallError("open the ballast", err)
	}
	defer unix.Close(file)
	startOffset := i.ballastBytes.Load()
	for offset := int64(0); offset < min(byteCount, maxBallastStepBytes) && err == nil; offset += ballastExtentBytes {
		err = allocate(file, 0, startOffset+offset, startOffset+offset+ballastExtentBytes)
	}
	return errors.Join(err, i.deallocateBallast())
}

// deallocateBallast updates the fields of the ballast, and frees the blocks under its new ranges.
func (i *image) deallocateBallast() error {
	ranges, err := btrfs.ListPreallocated(i.root)
	if err != nil || len(ranges) == 0 {
		return err
	}
	if _, err := btrfs.CommitTransaction(i.root); err != nil { // No power loss may give a layer those ranges again.
		return err
	}
	var byteCount int64
	for _, r := range ranges {
		index, _ := slices.BinarySearchFunc(i.ballastRanges, r, btrfs.CompareRanges)
		if byteCount += r.End - r.Start; index == len(i.ballastRanges) || i.ballastRanges[index] != r {
			err = errors.Join(err, allocate(int(i.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, r.Start, r.End))
		}
	}
	i.ballastRanges = ranges
	i.ballastBytes.Store(byteCount)
	return err
}

// deleteIfOnlyBallast deletes an image that has a ballast and no layer. The next layer gets a new one.
func (p *Pool) deleteIfOnlyBallast(i *image) (isDeleted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if i != p.current || i.ballastBytes.Load() == 0 || len(i.layerCounts) > 0 {
		return false
	}
	p.current = nil
	p.deleteIfUnused(i)
	return true
}
