package cache

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

const (
	// maxTailSize bounds what is hashed again after an append.
	maxTailSize = 16 << 20
	// indexBytesPerChunk bounds a chunk's share of the index file.
	indexBytesPerChunk = 40
)

// Writer adds chunks to a workspace: each at its planned position, or else at the end of a segment,
// within space that it has reserved. It is safe for concurrent use.
type Writer struct {
	workspace *Workspace
	// reserved is what remains of the reservation.
	reserved atomic.Int64
	target   *appendTarget
}

// appendTarget is the segment that takes appends. It is replaced when it is full.
type appendTarget struct {
	mutex   sync.Mutex
	segment *Segment
}

func getDiskCost(size int) int64 { return alignSize(size) + indexBytesPerChunk }

// EstimateSize bounds the bytes of a tree's chunks in segments.
func EstimateSize(tree manifest.Tree) int64 { return tree.TotalBytes() + int64(tree.Len())*BlockSize }

// NewWriter plans or reserves space for refs. It evicts unused workspaces if it must, and otherwise fails with no_space.
func (w *Workspace) NewWriter(refs []chunk.Ref) (*Writer, error) {
	unplanned, err := w.planChunks(refs, MinPlannedBytes, manifest.Digest{})
	if err != nil {
		return nil, err
	}
	var byteCount int64
	for _, ref := range unplanned {
		byteCount += getDiskCost(ref.Size)
	}
	if err := w.cache.reserve(byteCount); err != nil {
		return nil, err
	}
	return w.newReservedWriter(byteCount, &w.tail), nil
}

func (w *Workspace) newReservedWriter(byteCount int64, target *appendTarget) *Writer {
	writer := &Writer{workspace: w, target: target}
	writer.reserved.Store(byteCount)
	w.cache.writerCount.Add(1)
	return writer
}

// Put stores the chunks that are not cached already. The caller has verified them. One call
// for many small chunks costs far less than one for each, because the kernel then uses large folios.
func (writer *Writer) Put(chunks ...chunk.Content) error {
	w := writer.workspace
	var unplanned []chunk.Content
	planned := map[*Segment][]placedChunk{}
	w.mutex.RLock()
	for _, content := range chunks {
		if entry, found := w.index.Get(content.Hash); !found {
			unplanned = append(unplanned, content)
		} else if !entry.isPresent {
			planned[entry.segment] = append(planned[entry.segment], placedChunk{entry.segment.findExtent(int64(entry.block) * BlockSize), content.Data})
		}
	}
	w.mutex.RUnlock()
	for segment, placed := range planned {
		if err := segment.fill(placed); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(unplanned, maxAppendCount) {
		if err := writer.write(batch...); err != nil {
			return err
		}
	}
	return nil
}

func (writer *Writer) write(chunks ...chunk.Content) error {
	for {
		segment, added, err := writer.workspace.appendTo(writer.target, chunks)
		if err != nil {
			return err
		}
		if writer.workspace.addToIndex(segment, added) {
			writer.releaseReservation(sumAlignedSizes(added) + int64(len(added))*indexBytesPerChunk)
			return nil
		}
	}
}

// sumAlignedSizes returns the bytes that ascending extents span.
func sumAlignedSizes(extents []extent) int64 {
	last := extents[len(extents)-1]
	return last.getOffset() + alignSize(int(last.size)) - extents[0].getOffset()
}

func (writer *Writer) releaseReservation(byteCount int64) {
	remaining := writer.reserved.Add(-byteCount)
	writer.workspace.cache.reserved.Add(-max(0, min(byteCount, remaining+byteCount)))
}

func (w *Workspace) appendTo(target *appendTarget, chunks []chunk.Content) (*Segment, []extent, error) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	sizeLimit, isTail := int64(maxSegmentSize), target == &w.tail
	if isTail {
		sizeLimit = min(max(w.cache.config.SizeLimit/32, MinPlannedBytes), maxTailSize)
	}
	for {
		if target.segment != nil {
			added, err := target.segment.append(chunks, sizeLimit)
			if err == nil {
				w.slot.addUsage(sumAlignedSizes(added))
			}
			if !errors.Is(err, errSegmentClosed) {
				return target.segment, added, err
			}
		}
		segment, err := createSegment(w.directory, isTail)
		if err != nil {
			return nil, nil, err
		}
		w.mutex.Lock()
		target.segment, w.segments = segment, append(slices.Clip(w.segments), segment)
		w.mutex.Unlock()
	}
}

// Close gives back the unused part of the reservation. It is called once.
func (writer *Writer) Close() {
	writer.releaseReservation(max(0, writer.reserved.Load()))
	writer.workspace.cache.writerCount.Add(-1)
}
