package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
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

// An erasure does not freeze the file system, relocate a block group or write to the image's file. A trim misses two kinds of blocks, which the erasure
// finds in that file: it has Btrfs overwrite the free tree blocks, and replaces the extents that have unwritten blocks. See journal/pool-without-relocation.md.
const (
	// fillerName is a directory in the root of an image, with up to maxFillerCount links. Each takes about one tree block.
	fillerName, maxFillerCount = "filler", 512
	// A block that fillerRoundsPerTrim rounds have not reached may have become one that a trim discards. maxFillerRounds pass a whole block group.
	fillerRoundsPerTrim, maxFillerRounds = 8, 1024
	// These bound the work of one eraseFreedBlocks, which the next call continues. Beside busy writers it takes two to five trims.
	maxTrimsPerCall, maxReplacementFailures = 32, 3
)

// A pendingErasure began at startTime. Its suspect blocks only become fewer, so it ends although runs keep freeing and preallocating others.
type pendingErasure struct {
	startTime time.Time
	// transactionID is that of the first trim, or 0 until that has been examined.
	transactionID uint64
	suspects      suspectBlocks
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
		pending = &pendingErasure{startTime: startTime}
		i.pendingErasure = pending
	}
	if err := i.advanceErasure(ctx, pending); err != nil {
		return time.Time{}, err
	}
	i.pendingErasure = nil
	if !i.hasFreedBlocks.Load() {
		return startTime, nil
	}
	return pending.startTime, nil
}

// advanceErasure returns nil once pending has no suspect block. A run that is changing a file can make its replacement fail, so that gets
// maxReplacementFailures attempts. A call that continues an erasure makes one, and so does not trim while no trim can reach a suspect block.
func (i *image) advanceErasure(ctx context.Context, pending *pendingErasure) error {
	for trimCount, failureCount := 0, 0; trimCount < maxTrimsPerCall; trimCount++ {
		if pending.transactionID != 0 {
			if err := i.replaceSuspectExtents(ctx, pending.suspects); err != nil {
				if failureCount++; trimCount == 0 || failureCount == maxReplacementFailures {
					return err
				}
			}
		}
		if err := i.trimAndExamine(ctx, pending); err != nil || len(pending.suspects) == 0 {
			return err
		}
	}
	return apierror.New(apierror.Busy, "%q still has %d blocks that may be from ended mounts", i.path, len(pending.suspects))
}

// trimAndExamine trims the image, and updates pending only if it succeeds.
func (i *image) trimAndExamine(ctx context.Context, pending *pendingErasure) error {
	previousRanges, err := btrfs.ListDataRanges(i.root) // Btrfs may delete a block group that the trim found in use.
	if err != nil {
		return err
	}
	transactionID, err := i.trimFreeBlocks()
	if err != nil {
		return err
	}
	dataRanges, rangesErr := btrfs.ListDataRanges(i.root)
	references, err := btrfs.ListReferences(i.root)
	if err = errors.Join(rangesErr, err); err != nil {
		return err
	}
	unwritten := btrfs.SubtractRanges(btrfs.MergeRanges(append(dataRanges, previousRanges...)), listWrittenRanges(references))
	var suspects suspectBlocks
	if pending.transactionID == 0 {
		suspects, err = readNonzeroBlocks(ctx, i.file, unwritten)
	} else {
		transactionID = pending.transactionID
		suspects, err = pending.suspects.selectUnchanged(ctx, i.file, unwritten)
	}
	if err != nil {
		return err
	}
	if err := errors.Join(i.overwriteFreeTreeBlocks(ctx, transactionID), i.file.Sync()); err != nil {
		return err
	}
	pending.transactionID, pending.suspects = transactionID, suspects
	return nil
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
