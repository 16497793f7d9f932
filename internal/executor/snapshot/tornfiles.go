package snapshot

import (
	"bytes"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A power loss can keep a file's new name or size without its data. Nothing tells afterwards whether the run had synced
// the file, and one that it had must stay committable. So a file of a LossInterval is refused, unless the disk shows that its writeback finished.

const maxReportedTornPaths = 10

// findTornFiles returns the selected files of tree that differ from options.Saved and may be incomplete.
// Without options.AllowTornFiles, it returns base_damaged if there are any.
func (s *Scanner) findTornFiles(root *node, tree manifest.Tree, options CaptureOptions) (paths []string, _ error) {
	if options.Saved == nil || options.SinglePass && !options.RefuseTornFiles {
		return nil, nil
	}
	if err := s.loadTornState(); err != nil || len(s.torn.changedNanos) == 0 && s.findLastLossNanos() <= s.torn.confirmedNanos {
		return nil, err
	} else if options.ConfirmTornFiles {
		return nil, s.confirmTornFiles()
	}
	markCount, metadata := len(s.torn.changedNanos), maps.Clone(s.torn.metadata)
	for path := range s.newTornCheck(*options.Saved, tree, s.LossIntervals).listTornFiles(root, options.Selection) {
		paths = append(paths, path)
	}
	if len(s.torn.changedNanos) < markCount {
		_ = s.storeTornState(tornMarksName) // A mark that has ended and stays on disk can only refuse its file again.
	}
	if !maps.Equal(metadata, s.torn.metadata) {
		_ = s.storeTornState(tornMetadataName)               // With the earlier metadata, a restart can only refuse a confirmed file again.
		waitForNewerChangeTime(time.Now().UnixNano(), false) // A later `touch -a` must set an atime that no mark has.
	}
	if len(paths) == 0 || options.AllowTornFiles {
		return paths, nil
	}
	others := ""
	if len(paths) > 1 {
		others = fmt.Sprintf(", and so may %d other file(s), such as %q", len(paths)-1, paths[1:min(len(paths), maxReportedTornPaths)])
	}
	return nil, apierror.New(apierror.BaseDamaged, "%q may be incomplete%s: the machine stopped before the run's changes were known to be on disk; "+
		"nothing was saved: replace such a file, run `touch -a` on it to save it as it is, or save all with `snapws commit --accept-torn-files`",
		paths[0], others)
}

func (s *Scanner) findLastLossNanos() (endNanos int64) {
	for _, interval := range s.LossIntervals {
		endNanos = max(endNanos, interval.EndNanos)
	}
	return endNanos
}

// A tornCheck compares a captured tree with saved content. Its methods need the Scanner's mutex.
type tornCheck struct {
	*Scanner
	saved, tree manifest.Tree
	intervals   []LossInterval
	// replaced has the saved files whose paths have lost their content, by size. Each may have been renamed, and written in place.
	replaced map[int64][]manifest.Entry
}

func (s *Scanner) newTornCheck(saved, tree manifest.Tree, intervals []LossInterval) tornCheck {
	check := tornCheck{s, saved, tree, intervals, map[int64][]manifest.Entry{}}
	for before, after := range manifest.Diff(saved, tree) {
		if before.Kind == manifest.File && before.Size > 0 && !slices.Equal(before.Chunks, after.Chunks) {
			check.replaced[before.Size] = append(check.replaced[before.Size], before)
		}
	}
	return check
}

// listTornFiles yields the paths and nodes of the files that differ from the saved ones and may be incomplete. selection may be nil.
func (c tornCheck) listTornFiles(root *node, selection Selection) iter.Seq2[string, *node] {
	return func(yield func(string, *node) bool) {
		for before, after := range manifest.Diff(c.saved, c.tree) {
			isSaved := before.Kind == manifest.File && slices.Equal(before.Chunks, after.Chunks)
			if after.Kind != manifest.File || isSaved || selection != nil && !selection.Contains(after.Path) {
				continue
			}
			if n := root.findDescendant(after.Path); c.isTorn(n, after) && !yield(after.Path, n) {
				return
			}
		}
	}
}

// isTorn reports whether file, whose node is n, has a mark, or last changed in one of the intervals and may lack data.
func (c tornCheck) isTorn(n *node, file manifest.Entry) bool {
	if !n.hasLocalData() {
		return false
	}
	changedNanos := n.version.changedNanos
	isInInterval := changedNanos != 0 && slices.ContainsFunc(c.intervals, func(interval LossInterval) bool {
		return interval.EndNanos > c.torn.confirmedNanos && interval.StartNanos <= changedNanos && changedNanos < interval.EndNanos
	})
	return (c.checkTornMark(n, file.Path) || isInInterval && !c.hasFinishedWriteback(file)) && !c.isWholeGitIndex(c.tree, file)
}

// hasFinishedWriteback reports whether the size of file shows that all of its data was written. Writeback stops at a block boundary or at
// the end of a file, so only a size within a block is such an end. An unchanged size shows nothing, because blocks are overwritten in any order.
func (c tornCheck) hasFinishedWriteback(file manifest.Entry) bool {
	saved, equallyLarge := c.saved.Get(file.Path), c.replaced[file.Size]
	isOnlyRenamed := slices.ContainsFunc(equallyLarge, func(other manifest.Entry) bool { return slices.Equal(other.Chunks, file.Chunks) })
	hasSavedSize := file.Size == saved.Size || len(equallyLarge) > 0 && !isOnlyRenamed
	return file.Size%blockSize != 0 && (!hasSavedSize || file.Size < blockSize) && !c.lacksData(saved, file, !saved.Exists() && !isOnlyRenamed)
}

// isWholeGitIndex reports whether file is a Git index with a valid checksum. An index differs from its saved form also if it has not changed.
func (s *Scanner) isWholeGitIndex(tree manifest.Tree, file manifest.Entry) bool {
	if !gitindex.IsIndex(tree, file) {
		return false
	}
	descriptor, err := openAt(s.Root, file.Path, fileFlags, s.resolveFlags)
	if err != nil {
		return false
	}
	index := os.NewFile(uintptr(descriptor), file.Path)
	defer index.Close()
	data, err := io.ReadAll(io.LimitReader(index, file.Size))
	return err == nil && gitindex.HasValidChecksum(data)
}

// lacksData reports whether a file has a range that was never written, or has grown by zeros. Formats that pad with zeros fill their last sector.
// With mayBeRenamed, it may have grown from any replaced file.
func (c tornCheck) lacksData(saved, file manifest.Entry, mayBeRenamed bool) bool {
	const sectorSize = 512
	descriptor, err := openAt(c.Root, file.Path, fileFlags, c.resolveFlags)
	if err != nil {
		return false // It has changed, which the commit reports.
	}
	defer unix.Close(descriptor)
	tail := make([]byte, file.Size%blockSize)
	if length, _ := unix.Pread(descriptor, tail, file.Size-int64(len(tail))); length == len(tail) && file.Size%sectorSize != 0 {
		zeroCount := int64(len(tail) - len(bytes.TrimRight(tail, "\x00")))
		if saved.Size > 0 && file.Size > saved.Size && zeroCount >= min(file.Size-saved.Size, file.Size%sectorSize) {
			return true
		}
		for size := file.Size - zeroCount; mayBeRenamed && size < file.Size; size++ {
			if len(c.replaced[size]) > 0 {
				return true
			}
		}
	}
	return hasUnwrittenRange(descriptor, file.Size)
}

// hasUnwrittenRange uses FS_IOC_FIEMAP, because SEEK_HOLE takes an unwritten extent for data once it has been read.
func hasUnwrittenRange(descriptor int, size int64) bool {
	for offset := uint64(0); offset < uint64(size); {
		found, err := findFirstExtent(descriptor, offset, uint64(size)-offset)
		if err != nil {
			return false
		}
		if found.length == 0 || found.start > offset || found.isUnwritten {
			return true
		}
		offset = max(found.start+found.length, offset+1)
	}
	return false
}

type fileExtent struct {
	start, length uint64
	isUnwritten   bool
}

// findFirstExtent returns the first extent that overlaps the length bytes at offset, or the zero value.
func findFirstExtent(descriptor int, offset, length uint64) (fileExtent, error) {
	const fiemapRequest, syncFlag, unwrittenFlag = 0xc020660b, 1, 0x800
	request := struct {
		start, length                      uint64
		flags, mappedCount, extentCount, _ uint32
		extentStart, _, extentLength       uint64
		_                                  [2]uint64
		extentFlags                        uint32
		_                                  [3]uint32
	}{start: offset, length: length, flags: syncFlag, extentCount: 1}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), fiemapRequest, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return fileExtent{}, errno
	}
	return fileExtent{request.extentStart, request.extentLength, request.extentFlags&unwrittenFlag != 0}, nil
}
