package cache

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

// A planned segment gets the positions of all its chunks before it has their content, so an image can point into it at once.
//
// While it is incomplete, its file has holes and no name, and the index file does not list it. So the kernel reads only those chunks
// directly that a FillWatcher was told of, and nothing on disk outlasts the processes that know what is present. Only the device server
// can hand it to the next executor. With its last chunk it is published, and is from then on a segment like any other.
// A plan names chunks and no pack, because storage may move a chunk at any time.
const (
	// The kernel serializes buffered writes to one file, so consecutive stripes of a large plan go to different segments.
	stripeBytes  = 2 << 20
	bytesPerLane = 24 << 20
	maxLaneCount = 8
)

// MinPlannedBytes is the size from which chunks get segments of their own. Fewer are appended to the tail.
var MinPlannedBytes = failpoint.Override[int64]("cache.min-planned-bytes", 4<<20)

// An Observer follows the incomplete segments. Its methods must not call the cache.
type Observer interface {
	// ReportFill is called after verified content was written to the range.
	ReportFill(segmentID SegmentID, offset, length int64)
	// ReleaseSegment is called when the segment is complete or deleted.
	ReleaseSegment(segmentID SegmentID)
}

// plan is the part of a planned Segment that others lack.
type plan struct {
	workspace *Workspace
	// treeDigest names a tree that has all of the segment's chunks, or is zero.
	treeDigest manifest.Digest
	// writeMutex serializes the writes, so that none follows the one that completes the segment.
	writeMutex sync.Mutex
	// isPresent has one element for each extent. It changes with both writeMutex and the segment's mutex held.
	isPresent []bool
	// isClosed is guarded by writeMutex.
	isClosed bool
	// fillWatchers is guarded by writeMutex.
	fillWatchers []FillWatcher
}

// IsIncomplete reports whether the segment lacks a planned chunk.
func (s *Segment) IsIncomplete() bool { return s.missingCount.Load() > 0 }

// ID returns the segment's identifier.
func (s *Segment) ID() SegmentID { return s.id }

// selectExtents returns those of a planned segment's extents that are present, or those that are missing. The caller holds the mutex.
func (s *Segment) selectExtents(isPresent bool) []extent {
	count := int(s.missingCount.Load())
	if isPresent {
		count = len(s.extents) - count
	}
	selected := make([]extent, 0, count)
	for index, e := range s.extents {
		if s.plan.isPresent[index] == isPresent {
			selected = append(selected, e)
		}
	}
	return selected
}

func (s *Segment) listMissingExtents() []extent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.IsIncomplete() {
		return nil
	}
	return s.selectExtents(false)
}

// findExtent returns the index of the first extent that ends after offset. A plan's extents never change, so it needs no lock.
func (s *Segment) findExtent(offset int64) int {
	index, _ := slices.BinarySearchFunc(s.extents, offset, func(e extent, offset int64) int { return cmp.Compare(e.getOffset()+alignSize(int(e.size))-1, offset) })
	return index
}

// layOutPlan assigns refs to the segments of a plan. Neighbours in refs stay neighbours within a stripe.
func layOutPlan(refs []chunk.Ref, byteCount int64) (layouts [][]extent) {
	laneCount := int(min(1+byteCount/bytesPerLane, maxLaneCount))
	refsWithLanes := func(yield func(chunk.Ref, int) bool) {
		lane, stripeSize := 0, int64(0)
		for _, ref := range refs {
			if stripeSize >= stripeBytes {
				lane, stripeSize = (lane+1)%laneCount, 0
			}
			if stripeSize += alignSize(ref.Size); !yield(ref, lane) {
				return
			}
		}
	}
	lanes, sizes, counts := make([][]extent, laneCount), make([]int64, laneCount), make([]int, laneCount)
	for _, lane := range refsWithLanes {
		counts[lane]++
	}
	for lane, count := range counts {
		lanes[lane] = make([]extent, 0, count)
	}
	for ref, lane := range refsWithLanes {
		size := alignSize(ref.Size)
		if sizes[lane]+size > maxSegmentSize {
			layouts, lanes[lane], sizes[lane] = append(layouts, slices.Clip(lanes[lane])), lanes[lane][len(lanes[lane]):], 0
		}
		lanes[lane] = append(lanes[lane], extent{hash: ref.Hash, block: uint32(sizes[lane] / BlockSize), size: uint32(ref.Size)})
		sizes[lane] += size
	}
	return append(layouts, slices.DeleteFunc(lanes, func(extents []extent) bool { return len(extents) == 0 })...)
}

// planChunks gives positions to those of refs that have none, unless they take fewer than minBytes, and returns the rest, which may alias refs.
// It evicts unused workspaces if it must, and otherwise fails with no_space. treeDigest is that of a tree with all refs, or zero.
func (w *Workspace) planChunks(refs []chunk.Ref, minBytes int64, treeDigest manifest.Digest) (unplanned []chunk.Ref, err error) {
	w.planMutex.Lock()
	defer w.planMutex.Unlock()
	var byteCount int64
	w.mutex.RLock()
	isEmpty := w.index.Len() == 0
	w.mutex.RUnlock()
	if unplanned = refs; !isEmpty {
		unplanned = w.appendSelected(nil, refs, isUnplanned)
	}
	for _, ref := range unplanned {
		byteCount += getDiskCost(ref.Size)
	}
	if byteCount < minBytes {
		return unplanned, nil
	}
	if err := w.cache.reserve(byteCount); err != nil {
		return nil, err
	}
	defer w.cache.reserved.Add(-byteCount)
	w.cache.pages.renew(byteCount)
	layouts := layOutPlan(unplanned, byteCount)
	segments := make([]*Segment, len(layouts))
	var group errgroup.Group
	group.SetLimit(maxLaneCount)
	for position, extents := range layouts {
		group.Go(func() (err error) {
			segments[position], err = w.createPlannedSegment(extents)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		for _, created := range segments {
			if created != nil {
				_ = created.file.Close()
			}
		}
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, segment := range segments {
		segment.plan.treeDigest = treeDigest
		w.slot.addUsage(segment.size)
		for _, e := range segment.extents {
			w.index.add(segment, e, false)
		}
	}
	w.segments = slices.Concat(w.segments, segments)
	return nil, nil
}

// createPlannedSegment allocates the file, so that a disk which fills later cannot fail a read.
func (w *Workspace) createPlannedSegment(extents []extent) (*Segment, error) {
	s, err := createSegment(w.directory, false)
	if err != nil {
		return nil, err
	}
	s.setPlan(w, extents, make([]bool, len(extents)))
	allocate := func() error { return unix.Fallocate(int(s.file.Fd()), 0, 0, s.size) }
	if err = allocate(); errors.Is(err, unix.ENOSPC) && w.cache.Evict(s.size) {
		err = allocate()
	}
	if errors.Is(err, unix.ENOSPC) {
		err = apierror.New(apierror.NoSpace, "the disk has no room for %d more bytes of the cache: %w", s.size, err)
	} else if errors.Is(err, unix.EOPNOTSUPP) {
		err = s.file.Truncate(s.size)
	}
	if err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	return s, nil
}

func (s *Segment) setPlan(w *Workspace, extents []extent, isPresent []bool) {
	s.extents, s.size, s.sealed, s.plan = extents, sumAlignedSizes(extents), true, &plan{workspace: w, isPresent: isPresent}
	var missingCount int64
	for _, found := range isPresent {
		if !found {
			missingCount++
		}
	}
	s.missingCount.Store(missingCount)
}

// placedChunk is content for the extent at an index.
type placedChunk struct {
	index int
	data  []byte
}

// fill writes those of chunks that are missing, with one system call for each run of neighbours.
func (s *Segment) fill(chunks []placedChunk) error {
	s.plan.writeMutex.Lock()
	defer s.plan.writeMutex.Unlock()
	slices.SortFunc(chunks, func(a, b placedChunk) int { return a.index - b.index })
	chunks = slices.CompactFunc(chunks, func(a, b placedChunk) bool { return a.index == b.index })
	for chunks = slices.DeleteFunc(chunks, func(c placedChunk) bool { return s.plan.isPresent[c.index] }); len(chunks) > 0; {
		count := 1
		for count < min(len(chunks), maxAppendCount) && chunks[count].index == chunks[0].index+count {
			count++
		}
		if err := s.fillRun(chunks[:count]); err != nil {
			return err
		}
		chunks = chunks[count:]
	}
	return nil
}

func (s *Segment) fillRun(run []placedChunk) error {
	w, extents := s.plan.workspace, s.extents[run[0].index:][:len(run)]
	buffers := make([][]byte, 0, 2*len(run))
	for position, c := range run {
		if len(c.data) != int(extents[position].size) {
			return fmt.Errorf("%w: chunk %s has %d bytes, and its manifest says %d", chunk.ErrCorrupt, extents[position].hash, len(c.data), extents[position].size)
		}
		buffers = appendPadded(buffers, c.data)
	}
	offset, length := extents[0].getOffset(), sumAlignedSizes(extents)
	if err := s.writeBuffers(buffers, offset, length); err != nil {
		return err
	}
	isLast := s.missingCount.Load() == int64(len(run))
	s.mutex.Lock()
	for _, c := range run {
		s.plan.isPresent[c.index] = true
	}
	if s.appendTime = time.Now(); isLast {
		s.stamp = s.takeStamp() // Before the observer knows: after a crash, checkLostSegment expects this time.
	}
	s.mutex.Unlock()
	s.plan.fillWatchers = slices.DeleteFunc(s.plan.fillWatchers, func(watcher FillWatcher) bool { return !watcher(offset, length) || isLast })
	w.cache.config.Observer.ReportFill(s.id, offset, length)
	if isLast {
		// A reader that finds the segment complete opens it by its name.
		if err := s.link(); err != nil {
			slog.Warn("cannot publish a cache segment", "error", err)
		}
	}
	s.missingCount.Add(-int64(len(run)))
	w.addToIndex(s, extents)
	if isLast {
		w.flushIndex()
		w.cache.config.Observer.ReleaseSegment(s.id)
	}
	return nil
}

// FillRange makes a range of a planned segment present, and reports it to the Observer.
// fetch puts chunks into the workspace.
func (w *Workspace) FillRange(segmentID SegmentID, offset, length int64, fetch func([]chunk.Ref) error) error {
	segments := w.listSegments()
	position := slices.IndexFunc(segments, func(s *Segment) bool { return s.id == segmentID && s.plan != nil })
	if position < 0 {
		return apierror.New(apierror.NotFound, "the cache has no planned segment %s", segmentID)
	}
	s := segments[position]
	listMissing := func() (indexes []int, refs []chunk.Ref) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for index := s.findExtent(offset); index < len(s.extents) && s.extents[index].getOffset() < offset+length; index++ {
			if !s.plan.isPresent[index] {
				indexes, refs = append(indexes, index), append(refs, s.extents[index].getRef())
			}
		}
		return indexes, refs
	}
	indexes, refs := listMissing()
	// Each write reports itself, so the range needs a report only if part of it was written before this call.
	wasAbsent := len(indexes) > s.findExtent(min(offset+length, s.size)-1)-s.findExtent(offset)
	if len(refs) > 0 {
		if err := fetch(refs); err != nil {
			return err
		}
	}
	// The chunks of a retired segment arrive elsewhere.
	indexes, refs = listMissing()
	for position, ref := range refs {
		data, err := w.ReadChunk(ref.Hash, nil)
		if err == nil {
			err = s.fill([]placedChunk{{indexes[position], data}})
		}
		if err != nil {
			return err
		}
	}
	if start := offset &^ (BlockSize - 1); !wasAbsent {
		w.cache.config.Observer.ReportFill(s.id, start, min(alignSize(int(offset+length)), s.size)-start)
	}
	return nil
}

// Share calls add with a planned segment's file, its size, and the plan for InheritSegment. It then tells the Observer again of all that
// has happened to the segment. No write may come between the two: the last one releases the segment, and later reports are then ignored.
func (s *Segment) Share(add func(file *os.File, size int64, encodedPlan []byte) error) error {
	message := &pb.SegmentPlan{WorkspaceId: s.plan.workspace.ID().Bytes()}
	message.Hashes, message.Sizes = encodeExtents(s.extents)
	encodedPlan, _ := proto.Marshal(message) // It has no field that can be invalid.
	s.plan.writeMutex.Lock()
	defer s.plan.writeMutex.Unlock()
	if s.plan.isClosed {
		return fmt.Errorf("share segment %s: %w", s.id, os.ErrClosed)
	}
	defer s.reportPresent()
	return add(s.file, s.size, encodedPlan)
}

func (s *Segment) reportPresent() {
	observer := s.plan.workspace.cache.config.Observer
	for offset, length := range s.allPresentRanges {
		observer.ReportFill(s.id, offset, length)
	}
	if !s.IsIncomplete() {
		observer.ReleaseSegment(s.id)
	}
}

// allPresentRanges yields the offset and length of each run of written chunks. It requires writeMutex.
func (s *Segment) allPresentRanges(yield func(offset, length int64) bool) {
	for start := 0; start < len(s.extents); start++ {
		end := start
		for end < len(s.extents) && s.plan.isPresent[end] {
			end++
		}
		if end > start && !yield(s.extents[start].getOffset(), sumAlignedSizes(s.extents[start:end])) {
			return
		}
		start = end
	}
}

// A FillWatcher is told of a range of whole chunks that the segment's file has. It must not call the cache, and returns false to end the watch.
type FillWatcher = func(offset, length int64) bool

// WatchFills reports each present range of a planned segment to watcher, and then each write, before the Observer learns of it.
func (s *Segment) WatchFills(watcher FillWatcher) {
	s.plan.writeMutex.Lock()
	defer s.plan.writeMutex.Unlock()
	for offset, length := range s.allPresentRanges {
		if !watcher(offset, length) {
			return
		}
	}
	if s.IsIncomplete() {
		s.plan.fillWatchers = append(s.plan.fillWatchers, watcher)
	}
}

// InheritedSegment is an incomplete segment of an earlier process.
type InheritedSegment struct {
	ID   SegmentID
	File *os.File
	Plan []byte
	// HasRange reports what the earlier process wrote.
	HasRange func(offset, length int64) bool
}

// InheritSegment returns the workspace whose first load takes the segment. Nothing else may have used the cache yet.
// It returns zero for a segment that the earlier process completed before its reports reached the Observer, and repeats those.
func (c *Cache) InheritSegment(inherited InheritedSegment) (id.Workspace, error) {
	var message pb.SegmentPlan
	err := proto.Unmarshal(inherited.Plan, &message)
	workspaceID, idErr := id.FromBytes[id.Workspace](message.GetWorkspaceId())
	s := &Segment{id: inherited.ID, path: getSegmentPath(c.getDirectory(workspaceID), inherited.ID), file: inherited.File}
	record := &pb.CacheSegmentRecord{Hashes: message.GetHashes(), Sizes: message.GetSizes()}
	if err = errors.Join(err, idErr, s.applyRecord(record, c.epoch)); err != nil || len(s.extents) == 0 {
		return workspaceID, fmt.Errorf("the plan of segment %s is malformed: %w", inherited.ID, cmp.Or(err, chunk.ErrCorrupt))
	}
	// Only the last fill is followed by takeStamp, and by a link. The index may list such a segment already.
	var stat unix.Stat_t
	if unix.Fstat(int(s.file.Fd()), &stat) == nil && (stat.Mtim.Nano() == stampedTime.Nano() || stat.Nlink > 0) {
		c.config.Observer.ReportFill(s.id, 0, s.size)
		c.config.Observer.ReleaseSegment(s.id)
		return id.Workspace{}, s.file.Close()
	}
	isPresent := make([]bool, len(s.extents))
	for index, e := range s.extents {
		isPresent[index] = inherited.HasRange(e.getOffset(), int64(e.size))
	}
	s.reference, s.loggedCount = s.makeReference(), 0
	s.setPlan(nil, s.extents, isPresent)
	slot := c.getSlot(workspaceID)
	slot.inherited = append(slot.inherited, s)
	return workspaceID, nil
}

// RetireSegments keeps new pins from the current segments that isSelected accepts, and copies their chunks. It reports whether there was one.
func (w *Workspace) RetireSegments(isSelected func(*Segment) bool) bool {
	w.rewriteMutex.Lock()
	defer w.rewriteMutex.Unlock()
	selected := slices.DeleteFunc(slices.Clone(w.listCurrentSegments()), func(s *Segment) bool { return !isSelected(s) })
	return w.replaceSegments(selected, func(chunk.Hash) bool { return true }, dropChunks)
}

// close ends the use of the file. An incomplete segment's content is gone with it.
func (s *Segment) close() {
	if s.plan != nil {
		s.plan.writeMutex.Lock()
		defer s.plan.writeMutex.Unlock()
		s.plan.isClosed = true
	}
	s.endWatch()
	_ = s.file.Close()
	if s.IsIncomplete() {
		s.plan.workspace.cache.notifyRetired(s.path) // A cached layer would keep its disk space.
		s.plan.workspace.cache.config.Observer.ReleaseSegment(s.id)
	}
}

// noObserver is the Observer of a cache without a device server.
type noObserver struct{}

func (noObserver) ReportFill(SegmentID, int64, int64) {}
func (noObserver) ReleaseSegment(SegmentID)           {}
