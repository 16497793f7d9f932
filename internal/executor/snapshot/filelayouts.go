package snapshot

import (
	"bytes"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// An entry has neither holes nor links. A rebase and a resume keep both, so that changes which fit one mount's size limit fit the next one's.

// ListFileLayouts returns the layouts of those files of entries that have holes or several links in c.
func (c *Capture) ListFileLayouts(entries []manifest.Entry) (layouts []*pb.FileLayout) {
	byInode := map[uint64]*pb.FileLayout{}
	for _, entry := range entries {
		n := c.root.findDescendant(entry.Path)
		if n == nil || n.kind != manifest.File || entry.Kind != manifest.File || gitindex.IsIndex(c.Tree, entry) {
			continue
		}
		layout := byInode[n.version.inode]
		if layout == nil {
			layout = &pb.FileLayout{IsSparse: n.hasLocalData() && entry.Size > blockSize && c.hasHole(entry.Path)}
			if !layout.IsSparse && !n.hasSeveralLinks {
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

// A laidOutFile is a file of Spec.Layouts that a writer creates.
type laidOutFile struct {
	isSparse bool
	// mutex guards written, the entries for which a file was written. A rebase may have given the links different contents or times.
	mutex   sync.Mutex
	written []manifest.Entry
}

func indexLayouts(layouts []*pb.FileLayout) map[string]*laidOutFile {
	files := map[string]*laidOutFile{}
	for _, layout := range layouts {
		file := &laidOutFile{isSparse: layout.GetIsSparse()}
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
		return w.writeFile(parent, name, entry)
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	for _, other := range file.written {
		if other.Mode == entry.Mode && other.ModifiedNanos == entry.ModifiedNanos && slices.Equal(other.Chunks, entry.Chunks) {
			return unix.Linkat(w.root, other.Path, parent, name, 0)
		}
	}
	err := w.writeFile(parent, name, entry)
	if err == nil {
		file.written = append(file.written, entry)
	}
	return err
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
