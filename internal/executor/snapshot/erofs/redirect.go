package erofs

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	pool "github.com/libp2p/go-buffer-pool"
)

// An image can have an incomplete segment as two devices: its virtual file, and its own sparse file, the direct device. Chunk indexes name
// the first, and are redirected to the second in the mounted image, once it has their chunks. A redirect changes one byte, so the
// kernel finds a valid index whenever it reads one. See journal/chunk-redirects.md.
//
// The kernel caches metadata where no process can evict it, unless that is in the metabox (see metabox.go).
const (
	// deviceIDOffset is that of the low byte of the device ID in a chunk index.
	deviceIDOffset = 2
	// maxRedirectBytes bounds one write of the image.
	maxRedirectBytes = 1 << 20
)

// Redirects describes the direct devices of an image.
type Redirects struct {
	// Segments has their paths. They are the last of Image.Devices.
	Segments []string
	// virtualIDs has the ID of the other device of each.
	virtualIDs []byte
	metabox    *metabox
	// layout is nil after ListTables.
	layout *Layout
}

// EnableRedirects makes Build add a direct device for each segment that isIncomplete accepts, unless the image is too large for that.
func (l *Layout) EnableRedirects(isIncomplete func(segmentPath string) bool) {
	l.isIncomplete = isIncomplete
}

func (l *Layout) prepareRedirects() {
	if l.isIncomplete == nil || !l.fitsMetabox() {
		return
	}
	r := &Redirects{layout: l}
	for index, segmentPath := range l.image.Devices {
		if len(l.image.Devices)+len(r.Segments) < math.MaxUint8 && l.isIncomplete(segmentPath) {
			r.Segments, r.virtualIDs = append(r.Segments, segmentPath), append(r.virtualIDs, byte(index+1))
		}
	}
	if len(r.Segments) == 0 {
		return
	}
	l.image.Redirects, l.image.Devices = r, append(l.image.Devices, r.Segments...)
	r.metabox = l.moveToMetabox()
}

// A RedirectTable lists the chunk indexes that name one incomplete segment.
type RedirectTable struct {
	virtualID, directID byte
	metabox             *metabox
	// indexes is ordered by block.
	indexes []chunkIndex
}

// A chunkIndex names a block of a segment. Its device ID is at idOffset in the metabox.
type chunkIndex struct {
	block    uint32
	idOffset int64
}

// ListTables returns the table of each of r.Segments. It takes O(chunks), and can be called only once.
func (r *Redirects) ListTables() []*RedirectTable {
	l, tables := r.layout, make([]*RedirectTable, len(r.Segments))
	var tablesByID [math.MaxUint8 + 1]*RedirectTable
	for index, virtualID := range r.virtualIDs {
		directID := len(l.image.Devices) - len(tables) + index + 1
		tables[index] = &RedirectTable{virtualID: virtualID, directID: byte(directID), metabox: r.metabox}
		tablesByID[virtualID] = tables[index]
	}
	for _, file := range l.files {
		for position := range file.entry.Chunks {
			encoded := l.image.body[file.offset+position*chunkIndexSize:]
			if t := tablesByID[encoded[deviceIDOffset]]; t != nil {
				idOffset := int64(file.nid)*nidUnit + inodeSize + int64(position)*chunkIndexSize + deviceIDOffset
				t.indexes = append(t.indexes, chunkIndex{littleEndian.Uint32(encoded[4:]), idOffset})
			}
		}
	}
	for _, t := range tables {
		slices.SortFunc(t.indexes, func(a, b chunkIndex) int { return cmp.Compare(a.block, b.block) })
	}
	r.layout = nil
	return tables
}

// Len returns the number of indexes.
func (t *RedirectTable) Len() int { return len(t.indexes) }

// ImageFile has the bytes of an Image.
type ImageFile interface {
	io.ReaderAt
	io.WriterAt
}

// A Change describes one call of Redirect: it changed IndexCount indexes, from Start to End in the metabox.
type Change struct {
	IndexCount int
	Start, End int64
}

// Redirect makes the indexes of the chunks in a range of the segment name its direct device, which must have those chunks.
// Calls for one image must not overlap. It writes only blocks that hold such an index, so a lost write leaves the previous, valid ones.
func (t *RedirectTable) Redirect(image ImageFile, offset, length int64) (Change, error) {
	findIndex := func(offset int64) int {
		index, _ := slices.BinarySearchFunc(t.indexes, offset, func(i chunkIndex, offset int64) int { return cmp.Compare(int64(i.block)*BlockSize, offset) })
		return index
	}
	indexes := t.indexes[findIndex(offset):findIndex(offset+length)]
	if len(indexes) == 0 {
		return Change{}, nil
	}
	idOffsets, change := make([]int64, len(indexes)), Change{IndexCount: len(indexes), Start: math.MaxInt64}
	for position, index := range indexes {
		idOffsets[position] = t.metabox.getFileOffset(index.idOffset)
		change.Start, change.End = min(change.Start, index.idOffset), max(change.End, index.idOffset+1)
	}
	slices.Sort(idOffsets)
	for len(idOffsets) > 0 {
		count := 1
		for count < len(idOffsets) && idOffsets[count]-idOffsets[count-1] <= BlockSize && idOffsets[count]-idOffsets[0] < maxRedirectBytes {
			count++
		}
		if err := t.writeDirectIDs(image, idOffsets[:count]); err != nil {
			return Change{}, err
		}
		idOffsets = idOffsets[count:]
	}
	return change, nil
}

// writeDirectIDs rewrites the range of the image file that has idOffsets, which ascend.
func (t *RedirectTable) writeDirectIDs(image ImageFile, idOffsets []int64) error {
	start := idOffsets[0]
	buffer := pool.Get(int(idOffsets[len(idOffsets)-1] - start + 1))
	defer pool.Put(buffer)
	if _, err := image.ReadAt(buffer, start); err != nil {
		return err
	}
	for _, idOffset := range idOffsets {
		if deviceID := buffer[idOffset-start]; deviceID != t.virtualID {
			return fmt.Errorf("the chunk index at image offset %d names device %d, expected %d", idOffset, deviceID, t.virtualID)
		}
		buffer[idOffset-start] = t.directID
	}
	_, err := image.WriteAt(buffer, start)
	return err
}
