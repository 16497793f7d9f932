package snapshot

import (
	"bytes"
	"cmp"
	"math"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// An entry has no holes, links or shared blocks. A rebase and a resume keep them, so that changes which fit one mount's size limit fit the next one's.

// ListFileLayouts returns the layouts of those files of entries that have holes, several links or a clone in c.
func (c *Capture) ListFileLayouts(entries []manifest.Entry) (layouts []*pb.FileLayout) {
	byInode, countsByContent := map[uint64]*pb.FileLayout{}, map[string]int{}
	for _, entry := range entries {
		countsByContent[computeContentKey(entry)]++
	}
	for _, entry := range entries {
		n := c.root.findDescendant(entry.Path)
		if n == nil || n.kind != manifest.File || entry.Kind != manifest.File || gitindex.IsIndex(c.Tree, entry) {
			continue
		}
		layout := byInode[n.version.inode]
		if layout == nil {
			hasBlocks := n.hasLocalData() && entry.Size > blockSize
			layout = &pb.FileLayout{
				IsSparse: hasBlocks && c.hasHole(entry.Path), IsClone: hasBlocks && countsByContent[computeContentKey(entry)] > 1 && c.sharesBlocks(entry.Path),
			}
			if !layout.IsSparse && !layout.IsClone && !n.hasSeveralLinks {
				continue
			}
			byInode[n.version.inode], layouts = layout, append(layouts, layout)
		}
		layout.Paths = append(layout.Paths, []byte(entry.Path))
	}
	return layouts
}

// hasHole counts blocks, because SEEK_HOLE takes a preallocated range for a hole.
func (c *Capture) hasHole(path string) (hasHole bool) {
	const statBlockSize = 512
	c.inspectFile(path, func(_ *os.File, stat *unix.Stat_t) { hasHole = stat.Blocks*statBlockSize < stat.Size })
	return hasHole
}

// sharesBlocks reports whether the first extent of a file belongs to another file too.
func (c *Capture) sharesBlocks(path string) (isShared bool) {
	const fiemapRequest, sharedFlag = 0xc020660b, 0x2000
	c.inspectFile(path, func(file *os.File, _ *unix.Stat_t) {
		// This is struct fiemap, with one struct fiemap_extent.
		fiemap := struct {
			_, length            uint64
			_, _, extentCount, _ uint32
			_                    [5]uint64
			extentFlags, _, _, _ uint32
		}{length: math.MaxInt64, extentCount: 1}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapRequest, uintptr(unsafe.Pointer(&fiemap)))
		isShared = errno == 0 && fiemap.extentFlags&sharedFlag != 0
	})
	return isShared
}

// A cloneSource is the first file that a writer has finished of those that are clones with one content.
type cloneSource struct {
	mutex sync.Mutex
	path  string
}

// A laidOutFile is a file of Spec.Layouts that a writer creates.
type laidOutFile struct {
	isSparse, isClone bool
	// mutex guards written, the entries for which a file was written. A rebase may have given the links different contents or times.
	mutex   sync.Mutex
	written []manifest.Entry
}

func indexLayouts(layouts []*pb.FileLayout) map[string]*laidOutFile {
	files := map[string]*laidOutFile{}
	for _, layout := range layouts {
		file := &laidOutFile{isSparse: layout.GetIsSparse(), isClone: layout.GetIsClone()}
		for _, path := range layout.GetPaths() {
			files[string(path)] = file
		}
	}
	return files
}

// writeOrLinkFile is writeFile, unless another link of the file has been written with an equal entry.
func (w *writer) writeOrLinkFile(parent int, name string, entry manifest.Entry) error {
	file := w.layouts[entry.Path]
	if file == nil {
		return w.writeFile(parent, name, entry, "")
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	for _, other := range file.written {
		if other.Mode == entry.Mode && other.ModifiedNanos == entry.ModifiedNanos && slices.Equal(other.Chunks, entry.Chunks) {
			return unix.Linkat(w.root, other.Path, parent, name, 0)
		}
	}
	source := &cloneSource{}
	if file.isClone {
		shared, _ := w.cloneSources.LoadOrStore(computeContentKey(entry), source)
		source = shared.(*cloneSource)
	}
	source.mutex.Lock()
	defer source.mutex.Unlock()
	err := w.writeFile(parent, name, entry, source.path)
	if err == nil {
		file.written, source.path = append(file.written, entry), cmp.Or(source.path, entry.Path)
	}
	return err
}

// cloneFile gives file the blocks of the written file at sourcePath. After a failure, the caller writes its content.
func (w *writer) cloneFile(file int, sourcePath string) (isCloned bool) {
	if sourcePath == "" {
		return false
	}
	source, err := openAt(w.root, sourcePath, fileFlags, 0)
	if err != nil {
		return false
	}
	defer unix.Close(source)
	return unix.IoctlFileClone(file, source) == nil
}

func (w *writer) isSparse(entry manifest.Entry) bool {
	return w.layouts[entry.Path] != nil && w.layouts[entry.Path].isSparse
}

// writeAt writes data at offset, which starts a block. With skipsZeros, it leaves out the blocks that have only zeros.
func writeAt(file int, data []byte, offset int64, skipsZeros bool) error {
	var zeros [blockSize]byte
	for len(data) > 0 {
		length := len(data)
		if skipsZeros {
			length = min(length, blockSize)
		}
		if !skipsZeros || !bytes.Equal(data[:length], zeros[:length]) {
			var err error
			if length, err = unix.Pwrite(file, data[:length], offset); err != nil {
				return err
			}
		}
		data, offset = data[length:], offset+int64(length)
	}
	return nil
}
