package pool

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/btrfs"
)

// An erasure neither relocates a block nor freezes the file system. A trim misses two kinds of blocks, which it finds in the image's file:
// it has Btrfs overwrite the free tree blocks, and waits for the preallocated ones. See journal/pool-without-relocation.md.
const (
	// fillerName is a directory in the root of an image, with up to maxFillerCount links. Each takes about one tree block.
	fillerName, maxFillerCount = "filler", 512
	// A block that fillerRoundsPerTrim rounds have not reached may have become one that a trim discards. maxFillerRounds pass a whole block group.
	fillerRoundsPerTrim, maxFillerRounds = 8, 1024
)

// A pendingErasure began at startTime, and waits for ranges: preallocated ones that covered earlier content at each of its trims.
// Later preallocations do not prolong it, so it ends although new runs keep making them.
type pendingErasure struct {
	startTime time.Time
	ranges    []btrfs.Range
}

// eraseFreedBlocks returns the time before which the layers ended whose content the file no longer has.
// That is startTime, or the startTime of an earlier call that had to wait. Layers that ended before startTime must be deleted.
func (i *image) eraseFreedBlocks(ctx context.Context, startTime time.Time) (erasedTime time.Time, _ error) {
	i.eraseMutex.Lock()
	defer i.eraseMutex.Unlock()
	if i.file == nil || i.isDeleted() {
		return startTime, nil
	} else if deletionErr := i.deletionErr.Load(); deletionErr != nil {
		return time.Time{}, fmt.Errorf("%q has files of an ended mount until the executor restarts: %w", i.path, *deletionErr)
	}
	pending := i.pendingErasure
	if pending == nil && !i.hasFreedBlocks.Swap(false) {
		return startTime, nil
	} else if pending == nil {
		pending = &pendingErasure{startTime, []btrfs.Range{{End: math.MaxInt64}}}
		i.pendingErasure = pending
	}
	if err := i.advanceErasure(ctx, pending); err != nil {
		return time.Time{}, err
	} else if len(pending.ranges) > 0 {
		return time.Time{}, apierror.New(apierror.Busy,
			"%q has earlier content under a mount's preallocated file, until that is written, deleted or unmounted", i.path)
	}
	i.pendingErasure = nil
	if !i.hasFreedBlocks.Load() {
		return startTime, nil
	}
	return pending.startTime, nil
}

// advanceErasure narrows pending.ranges. It does not trim while they are unchanged.
func (i *image) advanceErasure(ctx context.Context, pending *pendingErasure) error {
	if isFirst := pending.ranges[0].End == math.MaxInt64; !isFirst {
		if ranges, err := i.listUnerasedRanges(pending.ranges); err != nil || slices.Equal(ranges, pending.ranges) {
			return err
		}
	}
	transactionID, err := i.trimFreeBlocks()
	if err == nil {
		err = i.overwriteFreeTreeBlocks(ctx, transactionID)
	}
	if err != nil {
		return err
	}
	ranges, err := i.listUnerasedRanges(pending.ranges)
	if err = errors.Join(err, i.file.Sync()); err == nil {
		pending.ranges = ranges
	}
	return err
}

// trimFreeBlocks punches them out of the file, and allocates them again. A loop device has no other way to zero them,
// so it waits while another program is filling the disk. transactionID is that of btrfs.CommitTransaction.
func (i *image) trimFreeBlocks() (transactionID uint64, err error) {
	if transactionID, err = btrfs.CommitTransaction(i.root); err != nil {
		return 0, err
	}
	i.resizeMutex.Lock()
	defer i.resizeMutex.Unlock()
	space, err := snapshot.GetDiskSpace(filepath.Dir(i.path))
	if err != nil {
		return 0, err
	} else if space.FreeBytes < getReserveBytes(space)/2 {
		return 0, apierror.New(apierror.NoSpace, "the file system of %q has %d free bytes, too few to erase that file's free blocks", i.path, space.FreeBytes)
	}
	return transactionID, errors.Join(btrfs.Trim(i.root), i.fillHoles())
}

// overwriteFreeTreeBlocks creates metadata until no free tree block is from transactionID or earlier. Such a block can have names and link targets.
func (i *image) overwriteFreeTreeBlocks(ctx context.Context, transactionID uint64) error {
	offsets, err := btrfs.ListFreeTreeBlocks(i.root)
	for round := 1; err == nil; round++ {
		offsets = slices.DeleteFunc(offsets, func(offset int64) bool {
			dataOffset, seekErr := unix.Seek(int(i.file.Fd()), offset, unix.SEEK_DATA)
			if errors.Is(seekErr, unix.ENXIO) || seekErr == nil && dataOffset >= offset+btrfs.TreeBlockBytes {
				return true
			}
			isOlder, readErr := btrfs.IsBlockOlder(i.file, offset, transactionID)
			err = cmp.Or(err, readErr)
			return !isOlder
		})
		if err = errors.Join(err, ctx.Err()); err != nil || len(offsets) == 0 {
			break
		} else if round > maxFillerRounds {
			return fmt.Errorf("%q still has %d free tree blocks of ended mounts", i.path, len(offsets))
		}
		if err = i.writeFiller(min(len(offsets)*round, maxFillerCount)); err == nil && round%fillerRoundsPerTrim == 0 {
			_, err = i.trimFreeBlocks()
		}
	}
	return err
}

// writeFiller makes Btrfs write about linkCount new tree blocks, and frees them again.
func (i *image) writeFiller(linkCount int) error {
	if err := unix.Mkdirat(i.root, fillerName, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return os.NewSyscallError("create the pool's directory "+fillerName, err)
	}
	var err error
	for index, target := 0, strings.Repeat("x", unix.PathMax-1); index < linkCount && err == nil; index++ {
		err = os.NewSyscallError("create a link in the pool", unix.Symlinkat(target, i.root, fillerName+"/"+strconv.Itoa(index)))
	}
	_, commitErr := btrfs.CommitTransaction(i.root)
	return errors.Join(err, commitErr, snapshot.RemoveTree(i.root, fillerName))
}

// listUnerasedRanges returns the parts of the ascending candidates that a layer has preallocated over other bytes than zeros.
// Only that layer's run can overwrite or free them.
func (i *image) listUnerasedRanges(candidates []btrfs.Range) (unerased []btrfs.Range, err error) {
	preallocated, err := btrfs.ListPreallocated(i.root, false)
	buffer := make([]byte, 1<<20)
	for err == nil && len(preallocated) > 0 && len(candidates) > 0 {
		common := btrfs.Range{Start: max(preallocated[0].Start, candidates[0].Start), End: min(preallocated[0].End, candidates[0].End)}
		var hasContent bool
		if hasContent, err = i.hasContent(common, buffer); hasContent {
			unerased = append(unerased, common)
		}
		if preallocated[0].End == common.End {
			preallocated = preallocated[1:]
		} else {
			candidates = candidates[1:]
		}
	}
	return unerased, err
}

// hasContent reports whether the file has other bytes than zeros in r, which may be empty.
func (i *image) hasContent(r btrfs.Range, buffer []byte) (_ bool, err error) {
	for offset := r.Start; offset < r.End; offset += int64(len(buffer)) {
		if offset, err = unix.Seek(int(i.file.Fd()), offset, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) || err == nil && offset >= r.End {
			break
		} else if err != nil {
			return false, os.NewSyscallError("lseek", err)
		}
		content := buffer[:min(int64(len(buffer)), r.End-offset)]
		if _, err := i.file.ReadAt(content, offset); err != nil || bytes.Count(content, []byte{0}) != len(content) {
			return err == nil, err
		}
	}
	return false, nil
}
