package snapshot

import (
	"fmt"
	"io"
	"os"
	"slices"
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
	paths = s.listTornFiles(root, *options.Saved, tree, options.Selection, s.LossIntervals)
	if len(paths) == 0 || options.AllowTornFiles {
		return paths, nil
	}
	others := ""
	if len(paths) > 1 {
		others = fmt.Sprintf(", and so may %d other file(s), such as %q", len(paths)-1, paths[1:min(len(paths), maxReportedTornPaths)])
	}
	return nil, apierror.New(apierror.BaseDamaged, "%q may be incomplete%s: the machine stopped before the run's changes were known to be on disk; "+
		"nothing was saved: write such a file again, run `touch -a` on it to save it as it is, or save all with `snapws commit --accept-torn-files`",
		paths[0], others)
}

func (s *Scanner) findLastLossNanos() (endNanos int64) {
	for _, interval := range s.LossIntervals {
		endNanos = max(endNanos, interval.EndNanos)
	}
	return endNanos
}

// listTornFiles returns the files of tree that differ from saved and may be incomplete. selection may be nil.
func (s *Scanner) listTornFiles(root *node, saved, tree manifest.Tree, selection Selection, intervals []LossInterval) (paths []string) {
	for before, after := range manifest.Diff(saved, tree) {
		isSaved := before.Kind == manifest.File && slices.Equal(before.Chunks, after.Chunks)
		if after.Kind != manifest.File || isSaved || selection != nil && !selection.Contains(after.Path) {
			continue
		}
		if s.isTorn(root.findDescendant(after.Path), before, after, intervals) && !s.isWholeGitIndex(tree, after) {
			paths = append(paths, after.Path)
		}
	}
	return paths
}

// isTorn reports whether file, whose node is n, has a mark, or last changed in one of intervals and may lack data.
func (s *Scanner) isTorn(n *node, saved, file manifest.Entry, intervals []LossInterval) bool {
	if !n.hasLocalData() {
		return false
	} else if s.hasTornMark(n, file.Path) {
		return true
	}
	changedNanos := n.version.changedNanos
	return changedNanos != 0 && slices.ContainsFunc(intervals, func(interval LossInterval) bool {
		return interval.EndNanos > s.torn.confirmedNanos && interval.StartNanos <= changedNanos && changedNanos < interval.EndNanos
	}) && !s.hasFinishedWriteback(saved, file)
}

// hasFinishedWriteback reports whether the size of file shows that all of its data was written. Writeback stops at a block boundary or at
// the end of a file, so only a size within a block is such an end. An unchanged size shows nothing, because blocks are overwritten in any order.
func (s *Scanner) hasFinishedWriteback(saved, file manifest.Entry) bool {
	return file.Size%blockSize != 0 && (file.Size != saved.Size || file.Size < blockSize) && !s.lacksData(saved, file)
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
func (s *Scanner) lacksData(saved, file manifest.Entry) bool {
	const sectorSize = 512
	descriptor, err := openAt(s.Root, file.Path, fileFlags, s.resolveFlags)
	if err != nil {
		return false // It has changed, which the commit reports.
	}
	defer unix.Close(descriptor)
	if saved.Size > 0 && file.Size > saved.Size && file.Size%sectorSize != 0 {
		tail := make([]byte, min(file.Size-saved.Size, file.Size%sectorSize))
		if length, _ := unix.Pread(descriptor, tail, file.Size-int64(len(tail))); length == len(tail) && slices.Max(tail) == 0 {
			return true
		}
	}
	return hasUnwrittenRange(descriptor, file.Size)
}

// hasUnwrittenRange uses FS_IOC_FIEMAP, because SEEK_HOLE takes an unwritten extent for data once it has been read.
func hasUnwrittenRange(descriptor int, size int64) bool {
	const fiemapRequest, syncFlag, unwrittenFlag = 0xc020660b, 1, 0x800
	for offset := uint64(0); offset < uint64(size); {
		request := struct {
			start, length                      uint64
			flags, mappedCount, extentCount, _ uint32
			extentStart, _, extentLength       uint64
			_                                  [2]uint64
			extentFlags                        uint32
			_                                  [3]uint32
		}{start: offset, length: uint64(size) - offset, flags: syncFlag, extentCount: 1}
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), fiemapRequest, uintptr(unsafe.Pointer(&request))); errno != 0 {
			return false
		}
		if request.mappedCount == 0 || request.extentStart > offset || request.extentFlags&unwrittenFlag != 0 {
			return true
		}
		offset = max(request.extentStart+request.extentLength, offset+1)
	}
	return false
}
