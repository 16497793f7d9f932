package snapshot

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/durable"
)

// A power loss can keep a file's new name or size without its data. Nothing tells afterwards whether the run had synced
// the file, and one that it had must stay committable. So a capture refuses the files that look as such a loss leaves them.

// tornMarksName is the file in ScannerConfig.TornFilesDirectory that holds Scanner.tornMarks.
const tornMarksName = "torn-files.json"

// findTornFiles returns the selected files of tree that differ from options.Saved and may be incomplete.
// Without options.AllowTornFiles, it returns base_damaged for the first.
func (s *Scanner) findTornFiles(root *node, tree manifest.Tree, options CaptureOptions) (paths []string, _ error) {
	if options.Saved == nil || options.SinglePass {
		return nil, nil
	}
	if err := s.loadTornMarks(); err != nil || s.RestartNanos == 0 && len(s.tornMarks) == 0 {
		return nil, err
	}
	for before, after := range manifest.Diff(*options.Saved, tree) {
		isSaved := before.Kind == manifest.File && slices.Equal(before.Chunks, after.Chunks)
		if after.Kind != manifest.File || isSaved || options.Selection != nil && !options.Selection.Contains(after.Path) {
			continue
		}
		if !s.isTorn(root.findDescendant(after.Path), before, after) {
			continue
		}
		if !options.AllowTornFiles {
			return nil, apierror.New(apierror.BaseDamaged, "%q may be incomplete: the machine stopped after the run changed it, "+
				"and it is cut short or has unwritten parts; nothing was saved: restore the file, or run `touch -a` on it to save it as it is", after.Path)
		}
		paths = append(paths, after.Path)
	}
	return paths, nil
}

// isTorn reports whether file, whose node is n, has not changed since it was marked, or has not changed since the restart and seems to lack data.
func (s *Scanner) isTorn(n *node, saved, file manifest.Entry) bool {
	if !n.hasLocalData() || n.version.changedNanos == 0 {
		return false
	}
	if n.version.changedNanos <= s.tornMarks[n.version.inode] {
		return true
	}
	// Writeback ends at a page boundary.
	return n.version.changedNanos < s.RestartNanos && (file.Size < saved.Size && file.Size%blockSize == 0 || s.lacksData(saved, file))
}

// loadTornMarks needs the mutex.
func (s *Scanner) loadTornMarks() error {
	if s.tornMarks != nil || s.TornFilesDirectory == "" {
		return nil
	}
	marks, path := map[uint64]int64{}, filepath.Join(s.TornFilesDirectory, tornMarksName)
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &marks)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load %q: %w", path, err)
	}
	s.tornMarks = marks
	return nil
}

// MarkTornFiles makes later captures of the mount, also in later processes, treat the files at paths as torn until their ctime advances.
// The mount must have been created with those files among its changes.
func (c *Capture) MarkTornFiles(paths [][]byte) error {
	s, marks := c.scanner, map[uint64]int64{}
	for _, path := range paths {
		n := c.root.findDescendant(string(path))
		if n == nil || !n.hasLocalData() || n.version.changedNanos == 0 {
			return apierror.New(apierror.Busy, "%q changed before it was marked as incomplete", path)
		}
		marks[n.version.inode] = n.version.changedNanos
	}
	data, err := json.Marshal(marks)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tornMarks = marks
	return durable.WriteFile(filepath.Join(s.TornFilesDirectory, tornMarksName), data, 0o600)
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
