package pool

import (
	"bytes"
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

// eraseFreedBlocks returns nil once the file has no content of an ended layer.
func (i *image) eraseFreedBlocks(ctx context.Context) (err error) {
	i.eraseMutex.Lock()
	defer i.eraseMutex.Unlock()
	if i.file == nil || i.isDeleted() {
		return nil
	} else if deletionErr := i.deletionErr.Load(); deletionErr != nil {
		return fmt.Errorf("%q has files of an ended mount until the executor restarts: %w", i.path, *deletionErr)
	} else if !i.hasFreedBlocks.Swap(false) {
		return nil
	}
	defer func() {
		if err != nil {
			i.hasFreedBlocks.Store(true)
		}
	}()
	// The first check spares the trim while a purge waits.
	if err := i.checkPreallocatedBlocks(); err != nil {
		return err
	}
	transactionID, err := i.trimFreeBlocks()
	if err == nil {
		err = i.overwriteFreeTreeBlocks(ctx, transactionID)
	}
	if err == nil {
		err = i.checkPreallocatedBlocks()
	}
	return errors.Join(err, i.file.Sync())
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
			if dataOffset, seekErr := unix.Seek(int(i.file.Fd()), offset, unix.SEEK_DATA); errors.Is(seekErr, unix.ENXIO) || seekErr == nil && dataOffset >= offset+btrfs.TreeBlockBytes {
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

// checkPreallocatedBlocks fails while a layer has preallocated blocks that were not zero. Only that layer's run can overwrite or free them.
func (i *image) checkPreallocatedBlocks() error {
	const bufferBytes = 1 << 20
	ranges, err := btrfs.ListPreallocated(i.root, false)
	if err != nil {
		return err
	}
	buffer := make([]byte, bufferBytes)
	for _, r := range ranges {
		for offset := r.Start; offset < r.End; offset += bufferBytes {
			if offset, err = unix.Seek(int(i.file.Fd()), offset, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) || err == nil && offset >= r.End {
				break
			} else if err != nil {
				return os.NewSyscallError("lseek", err)
			}
			content := buffer[:min(bufferBytes, r.End-offset)]
			if _, err := i.file.ReadAt(content, offset); err != nil {
				return err
			} else if bytes.Count(content, []byte{0}) != len(content) {
				return apierror.New(apierror.Busy, "%q has earlier content under a mount's preallocated file, until that is written, deleted or unmounted", i.path)
			}
		}
	}
	return nil
}
