package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/btrfs"
	"github.com/quillfern/snapws/internal/platform/failpoint"
)

// An extent with unwritten blocks, as of a preallocated or shortened file, retains their earlier content until it is freed as a whole.
// So the erasure copies the file's ranges in that extent, and has the kernel switch the file to the copy with FIDEDUPERANGE.
// That call compares and switches under the file's locks and changes no timestamp, so neither a concurrent write nor a crash can change what the run reads.
const (
	// maxDeduplicationBytes bounds how long one call delays the file's writers.
	maxDeduplicationBytes = 4 << 20
	// replacementOverheadBytes is the space for the metadata of a replacement.
	replacementOverheadBytes = 4 << 20
)

// A fileExtent is an extent as one file uses it.
type fileExtent struct {
	file   btrfs.FileID
	extent btrfs.Range
}

// An extentUse has the ascending ranges of a file in an extent, and the number of the extent's suspect blocks that the file has not written.
type extentUse struct {
	fileRanges     []btrfs.Range
	unwrittenCount int
}

func (u extentUse) getEndOffset() int64 { return u.fileRanges[len(u.fileRanges)-1].End }

// listSuspectExtents returns the extents that have unwritten suspect blocks.
func (i *image) listSuspectExtents(suspects suspectBlocks) (map[fileExtent]extentUse, error) {
	references, err := btrfs.ListReferences(i.root)
	uses := map[fileExtent]extentUse{}
	for _, r := range references {
		suspectCount := len(suspects.selectRange(r.Extent))
		if suspectCount == 0 {
			continue
		}
		use, isKnown := uses[fileExtent{r.File, r.Extent}]
		if !isKnown {
			use.unwrittenCount = suspectCount
		}
		if !r.IsPreallocated {
			use.unwrittenCount -= len(suspects.selectRange(r.Blocks))
		}
		uses[fileExtent{r.File, r.Extent}] = extentUse{append(use.fileRanges, r.FileRange), use.unwrittenCount}
	}
	maps.DeleteFunc(uses, func(_ fileExtent, use extentUse) bool { return use.unwrittenCount <= 0 })
	return uses, err
}

// replaceSuspectExtents frees the extents that have unwritten suspect blocks. It fails if no trim can reach any suspect block afterwards.
func (i *image) replaceSuspectExtents(ctx context.Context, suspects suspectBlocks) error {
	uses, err := i.listSuspectExtents(suspects)
	if err != nil {
		return err
	}
	failures := map[fileExtent]error{}
	for key, use := range uses {
		if err := i.replaceExtent(ctx, key, btrfs.MergeRanges(slices.Clone(use.fileRanges))); err != nil {
			failures[key] = err
		}
	}
	if len(failures) == 0 || ctx.Err() != nil {
		return ctx.Err()
	}
	remainingUses, err := i.listSuspectExtents(suspects)
	var retainedCount int
	var lastFailure error
	for key, use := range remainingUses {
		// A replacement also fails if the run shortens the file meanwhile. The next one need not.
		if failures[key] != nil && use.getEndOffset() == uses[key].getEndOffset() {
			retainedCount, lastFailure = retainedCount+use.unwrittenCount, failures[key]
		}
	}
	if err != nil || retainedCount < len(suspects) {
		return err
	}
	return lastFailure
}

// replaceExtent gives the ascending fileRanges of key.file new blocks.
func (i *image) replaceExtent(ctx context.Context, key fileExtent, fileRanges []btrfs.Range) error {
	file, err := btrfs.OpenFile(i.root, key.file)
	if errors.Is(err, unix.ESTALE) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, statErr := file.Stat()
	var status unix.Statfs_t
	if err := errors.Join(statErr, unix.Fstatfs(i.root, &status), ctx.Err()); err != nil {
		return err
	}
	requiredBytes := int64(replacementOverheadBytes)
	for _, r := range fileRanges {
		requiredBytes += r.GetLength()
	}
	if fileRanges[len(fileRanges)-1].End >= info.Size()+blockBytes {
		return apierror.New(apierror.Busy, "%q has earlier content under blocks that a mount has preallocated beyond the end of a file, "+
			"until those are written, freed or unmounted", i.path)
	} else if freeBytes := int64(status.Bavail) * blockBytes; freeBytes < requiredBytes {
		return apierror.New(apierror.NoSpace, "%q has %d free bytes, and needs %d to erase the blocks under a mount's file", i.path, freeBytes, requiredBytes)
	}
	// The layer is charged for both extents until the transaction that frees the old one. An interrupted call may have replaced a part of it.
	restoreQuota, err := i.raiseQuota(int(file.Fd()), key.extent.GetLength()+replacementOverheadBytes)
	if err != nil {
		return err
	}
	for _, r := range fileRanges {
		if err == nil {
			err = cmp.Or(ctx.Err(), i.replaceRange(file, r))
		}
	}
	_, commitErr := btrfs.CommitTransaction(i.root)
	if err = errors.Join(err, commitErr, restoreQuota()); err != nil {
		return fmt.Errorf("replace an extent of a mount's file in %q: %w", i.path, err)
	}
	return nil
}

// replaceRange first clones r. While that clone exists, Btrfs itself moves each block that the run overwrites, which no comparison could catch up with.
func (i *image) replaceRange(file *os.File, r btrfs.Range) error {
	clone, err := i.createTemporaryFile()
	if err != nil {
		return err
	}
	defer truncateAndClose(clone)
	replacement, err := i.createTemporaryFile()
	if err != nil {
		return err
	}
	defer truncateAndClose(replacement)
	info, err := file.Stat()
	if err != nil {
		return err
	}
	cloneRange := unix.FileCloneRange{Src_fd: int64(file.Fd()), Src_offset: uint64(r.Start), Src_length: uint64(r.GetLength())}
	if r.End >= info.Size() {
		cloneRange.Src_length = 0 // Up to the file's end, which need not be aligned and may move.
	}
	if err := unix.IoctlFileCloneRange(int(clone.Fd()), &cloneRange); err != nil {
		return os.NewSyscallError("FICLONERANGE", err)
	}
	buffer := make([]byte, min(r.GetLength(), maxDeduplicationBytes))
	for offset := int64(0); offset < r.GetLength(); offset += maxDeduplicationBytes {
		byteCount, err := clone.ReadAt(buffer[:min(r.GetLength()-offset, maxDeduplicationBytes)], offset)
		if byteCount == 0 && errors.Is(err, io.EOF) {
			break
		} else if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		// Each sync ends an extent, so a crash leaves the layer no charge for the rest of the copy.
		// It also reports a failed write, after which the comparison would read the page cache and give the file a hole.
		if _, err := replacement.Write(buffer[:byteCount]); err != nil {
			return err
		} else if err := replacement.Sync(); err != nil {
			return err
		} else if err := deduplicateEqualBlocks(replacement, file, btrfs.Range{Start: offset, End: offset + int64(byteCount)}, r.Start); err != nil {
			return err
		}
		failpoint.Reach("pool.range-replaced")
	}
	return nil
}

// deduplicateEqualBlocks makes destination use the blocks of sourceRange that it has with equal content, shiftBytes later.
func deduplicateEqualBlocks(source, destination *os.File, sourceRange btrfs.Range, shiftBytes int64) error {
	request := unix.FileDedupeRange{
		Src_offset: uint64(sourceRange.Start), Src_length: uint64(sourceRange.GetLength()),
		Info: []unix.FileDedupeRangeInfo{{Dest_fd: int64(destination.Fd()), Dest_offset: uint64(sourceRange.Start + shiftBytes)}},
	}
	if err := unix.IoctlFileDedupeRange(int(source.Fd()), &request); err != nil {
		return os.NewSyscallError("FIDEDUPERANGE", err)
	} else if status := request.Info[0].Status; status < 0 {
		return os.NewSyscallError("FIDEDUPERANGE", unix.Errno(-status))
	} else if status == unix.FILE_DEDUPE_RANGE_SAME || sourceRange.GetLength() <= blockBytes {
		return nil
	}
	middle := sourceRange.Start + max(sourceRange.GetLength()/2/blockBytes, 1)*blockBytes
	if err := deduplicateEqualBlocks(source, destination, btrfs.Range{Start: sourceRange.Start, End: middle}, shiftBytes); err != nil {
		return err
	}
	return deduplicateEqualBlocks(source, destination, btrfs.Range{Start: middle, End: sourceRange.End}, shiftBytes)
}

// createTemporaryFile returns a file without a name, which no quota limits and which ends with this process.
func (i *image) createTemporaryFile() (*os.File, error) {
	descriptor, err := unix.Openat(i.root, ".", unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, os.NewSyscallError("create a temporary file in the pool", err)
	}
	return os.NewFile(uintptr(descriptor), "a temporary file of the pool"), nil
}

// truncateAndClose drops the references of file at once. After a close alone, Btrfs may do that in the background.
func truncateAndClose(file *os.File) {
	_ = file.Truncate(0)
	file.Close()
}
