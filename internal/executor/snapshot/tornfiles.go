package snapshot

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A power loss can keep a file's new name or size without its data. Nothing tells afterwards whether the run had synced
// the file, and one that it had must stay committable. So a capture refuses the files that look as such a loss leaves them.

// checkNotTorn returns base_damaged if a selected file of tree differs from options.Saved, has not changed since the restart, and seems to lack data.
func (s *Scanner) checkNotTorn(root *node, tree manifest.Tree, options CaptureOptions) error {
	if s.RestartNanos == 0 || options.Saved == nil || options.SinglePass {
		return nil
	}
	for before, after := range manifest.Diff(*options.Saved, tree) {
		if after.Kind != manifest.File || slices.Equal(before.Chunks, after.Chunks) || options.Selection != nil && !options.Selection.Contains(after.Path) {
			continue
		}
		if n := root.findDescendant(after.Path); !n.hasLocalData() || n.version.changedNanos == 0 || n.version.changedNanos >= s.RestartNanos {
			continue
		}
		// Writeback ends at a page boundary.
		if after.Size < before.Size && after.Size%blockSize == 0 || s.lacksData(before, after) {
			return apierror.New(apierror.BaseDamaged, "%q may be incomplete: the machine stopped after the run changed it, and it is cut short or has unwritten parts; "+
				"nothing was saved: restore the file, or run `touch -a` on it to save it as it is", after.Path)
		}
	}
	return nil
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
