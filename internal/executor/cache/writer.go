package cache

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/manifest"
)

const (
	// minBulkBytes is the size from which a Writer gets segments of its own.
	minBulkBytes = 4 << 20
	// The kernel serializes buffered writes to one file, so a large Writer fills one segment per lane.
	bytesPerLane = 12 << 20
	maxLaneCount = 8
	minTailSize  = 64 << 20
	// indexBytesPerChunk bounds a chunk's share of the index file.
	indexBytesPerChunk = 40
)

// Writer adds chunks to a workspace, within space that it has reserved. It is safe for concurrent use.
type Writer struct {
	workspace *Workspace
	// reserved is what remains of the reservation.
	reserved atomic.Int64
	laneSet  *laneSet
	lanes    []lane // Empty if the Writer appends to the workspace's tail.
	nextLane atomic.Uint32
}

type lane struct {
	mutex   sync.Mutex
	segment *Segment
}

// laneSet is shared by Writers that overlap in time, so that they make no more segments than one.
type laneSet struct {
	lanes       [maxLaneCount]lane
	writerCount atomic.Int32
}

func getDiskCost(size int) int64 { return alignSize(size) + indexBytesPerChunk }

// EstimateSize bounds the bytes of a tree's chunks in segments.
func EstimateSize(tree manifest.Tree) int64 { return tree.TotalBytes() + int64(tree.Len())*BlockSize }

// NewWriter reserves space for refs. It evicts unused workspaces if it must, and otherwise fails with no_space.
func (w *Workspace) NewWriter(refs []chunk.Ref) (*Writer, error) {
	var byteCount int64
	for _, ref := range refs {
		byteCount += getDiskCost(ref.Size)
	}
	if err := w.cache.reserve(byteCount); err != nil {
		return nil, err
	}
	w.cache.pages.request(byteCount)
	if byteCount < minBulkBytes {
		return w.newReservedWriter(byteCount, nil), nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.index) == 0 {
		w.index = make(index, len(refs)) // A map that grows would rehash under the mutex.
	}
	if w.downloadLanes == nil || w.downloadLanes.writerCount.Load() == 0 {
		w.downloadLanes = new(laneSet)
	}
	return w.newReservedWriter(byteCount, w.downloadLanes), nil
}

// newReservedWriter returns a Writer that fills some of lanes, or the tail if lanes is nil.
func (w *Workspace) newReservedWriter(byteCount int64, lanes *laneSet) *Writer {
	writer := &Writer{workspace: w, laneSet: lanes}
	writer.reserved.Store(byteCount)
	if lanes != nil {
		lanes.writerCount.Add(1)
		writer.lanes = lanes.lanes[:min(1+int(byteCount/bytesPerLane), maxLaneCount, runtime.GOMAXPROCS(0))]
	}
	return writer
}

// Put stores the chunks that are not cached already. The caller has verified them. One call
// for many small chunks costs far less than one for each, because the kernel then uses large folios.
func (writer *Writer) Put(chunks ...chunk.Content) error {
	w := writer.workspace
	w.mutex.RLock()
	missing := slices.DeleteFunc(slices.Clone(chunks), func(content chunk.Content) bool { _, found := w.index[content.Hash]; return found })
	w.mutex.RUnlock()
	for batch := range slices.Chunk(missing, maxAppendCount) {
		if err := writer.write(batch...); err != nil {
			return err
		}
	}
	return nil
}

func (writer *Writer) write(chunks ...chunk.Content) error {
	for {
		segment, added, err := writer.appendChunks(chunks)
		if err != nil {
			return err
		}
		if writer.workspace.addToIndex(segment, added) {
			writer.releaseReservation(sumAlignedSizes(added) + int64(len(added))*indexBytesPerChunk)
			return nil
		}
	}
}

// sumAlignedSizes returns the bytes that consecutive extents span.
func sumAlignedSizes(extents []extent) int64 {
	last := extents[len(extents)-1]
	return last.getOffset() + alignSize(int(last.size)) - extents[0].getOffset()
}

func (writer *Writer) releaseReservation(byteCount int64) {
	remaining := writer.reserved.Add(-byteCount)
	writer.workspace.cache.reserved.Add(-max(0, min(byteCount, remaining+byteCount)))
}

func (writer *Writer) appendChunks(chunks []chunk.Content) (*Segment, []extent, error) {
	w := writer.workspace
	if len(writer.lanes) == 0 {
		w.tailMutex.Lock()
		defer w.tailMutex.Unlock()
		return w.appendTo(&w.tail, true, chunks)
	}
	selected := writer.lockLane()
	defer selected.mutex.Unlock()
	return w.appendTo(&selected.segment, false, chunks)
}

// lockLane prefers the first free lane, which keeps neighbouring chunks together.
func (writer *Writer) lockLane() *lane {
	for i := range writer.lanes {
		if writer.lanes[i].mutex.TryLock() {
			return &writer.lanes[i]
		}
	}
	selected := &writer.lanes[int(writer.nextLane.Add(1))%len(writer.lanes)]
	selected.mutex.Lock()
	return selected
}

// appendTo appends to *target, which it replaces with a new segment when necessary.
func (w *Workspace) appendTo(target **Segment, tail bool, chunks []chunk.Content) (*Segment, []extent, error) {
	sizeLimit := int64(maxSegmentSize)
	if tail {
		sizeLimit = min(max(minTailSize, w.slot.usage.Load()/8), maxSegmentSize)
	}
	for {
		if *target != nil {
			added, err := (*target).append(chunks, sizeLimit)
			if err == nil {
				w.slot.addUsage(sumAlignedSizes(added))
			}
			if !errors.Is(err, errSegmentClosed) {
				return *target, added, err
			}
		}
		segment, err := createSegment(w.directory, tail)
		if err != nil {
			return nil, nil, err
		}
		w.mutex.Lock()
		*target, w.segments = segment, append(slices.Clip(w.segments), segment)
		w.mutex.Unlock()
	}
}

// Close gives back the unused part of the reservation. It is called once.
func (writer *Writer) Close() {
	writer.releaseReservation(max(0, writer.reserved.Load()))
	if writer.laneSet != nil {
		writer.laneSet.writerCount.Add(-1)
	}
}
