package cache

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// index maps hashes to chunks of the current segments. It only grows: retiring a
// segment makes a new index, so a pin keeps the locations that its mount uses.
type index struct{ chunk.Map[indexEntry] }

type indexEntry struct {
	segment     *Segment
	block, size uint32
	// isPresent is false for a planned chunk until it is written.
	isPresent bool
}

// add keeps the position that a chunk has, because an image may name it.
func (i *index) add(segment *Segment, e extent, isPresent bool) {
	added := indexEntry{segment: segment, block: e.block, size: e.size, isPresent: isPresent}
	if entry, _ := i.Add(e.hash, added); entry.segment == segment && entry.block == e.block {
		*entry = added
	}
}

// getEntry returns the zero entry for a chunk without a position. i may be nil.
func (i *index) getEntry(hash chunk.Hash) (entry indexEntry) {
	if i != nil {
		entry, _ = i.Get(hash)
	}
	return entry
}

func buildIndex(segments []*Segment) *index {
	result := &index{}
	for _, segment := range segments {
		// A chunk that is written between the two calls is in both lists.
		missing := segment.listMissingExtents()
		for _, e := range missing {
			result.add(segment, e, false)
		}
		for _, e := range segment.getExtents() {
			result.add(segment, e, true)
		}
	}
	return result
}

func encodeExtents(extents []extent) (hashes []byte, sizes []uint32) {
	hashes, sizes = make([]byte, 0, len(extents)*chunk.HashSize), make([]uint32, 0, len(extents))
	for _, e := range extents {
		hashes, sizes = append(hashes, e.hash[:]...), append(sizes, e.size)
	}
	return hashes, sizes
}

// encodeRecord describes the chunks from firstIndex on. The caller holds the mutex.
func (s *Segment) encodeRecord(firstIndex int, epoch uint64) []byte {
	record := &pb.CacheSegmentRecord{
		Id: s.id.Bytes(), FirstIndex: uint32(firstIndex), State: s.state, Tail: s.tail,
		Inode: s.stamp.inode, Size: s.stamp.size, ModifiedNs: s.stamp.modifiedNanos, ChangedNs: s.stamp.changedNanos,
	}
	if s.changeCount == 0 {
		record.Epoch = epoch
	}
	record.Hashes, record.Sizes = encodeExtents(s.extents[firstIndex:])
	return appendRecord(nil, record)
}

// applyRecord is the inverse of encodeRecord.
func (s *Segment) applyRecord(record *pb.CacheSegmentRecord, epoch uint64) error {
	hashes, err := chunk.ParseHashes(record.GetHashes())
	if err != nil {
		return err
	}
	firstIndex := int(record.GetFirstIndex())
	if len(hashes) != len(record.GetSizes()) || firstIndex > len(s.extents) {
		return fmt.Errorf("%w: %d hashes and %d sizes at index %d of %d", chunk.ErrCorrupt, len(hashes), len(record.GetSizes()), firstIndex, len(s.extents))
	}
	for i := len(s.extents) - firstIndex; i < len(hashes); i++ {
		size := record.GetSizes()[i]
		if size == 0 || size > chunk.MaxSize {
			return fmt.Errorf("%w: chunk size %d", chunk.ErrCorrupt, size)
		}
		s.extents = append(s.extents, extent{hash: hashes[i], block: uint32(s.size / BlockSize), size: size})
		s.size += alignSize(int(size))
	}
	s.state, s.tail, s.loggedCount = max(s.state, record.GetState()), record.GetTail(), len(s.extents)
	s.stamp = stamp{inode: record.GetInode(), size: record.GetSize(), modifiedNanos: record.GetModifiedNs(), changedNanos: record.GetChangedNs()}
	if s.changeCount, s.mayLackWrites = 0, record.GetEpoch() != epoch; s.mayLackWrites {
		s.changeCount = 1
	}
	return nil
}

// flushIndex logs what changed in published segments.
func (w *Workspace) flushIndex() {
	for _, segment := range w.listSegments() {
		segment.mutex.Lock()
		if segment.dirty && segment.published && !segment.IsIncomplete() {
			w.indexLog.append(segment.encodeRecord(segment.loggedCount, w.cache.epoch))
			segment.loggedCount, segment.dirty = len(segment.extents), false
		}
		segment.mutex.Unlock()
	}
}

func (w *Workspace) encodeIndex() []byte {
	var data []byte
	for _, segment := range w.listSegments() {
		segment.mutex.Lock()
		if segment.published && !segment.IsIncomplete() {
			data = append(data, segment.encodeRecord(0, w.cache.epoch)...)
		}
		segment.mutex.Unlock()
	}
	return data
}

// loadSegments opens the segments that the index file lists, without reading them.
func (w *Workspace) loadSegments() error {
	var segments []*Segment
	w.indexLog.replay(func(payload []byte) error {
		var record pb.CacheSegmentRecord
		if err := proto.Unmarshal(payload, &record); err != nil {
			return err
		}
		segmentID, err := id.FromBytes[SegmentID](record.GetId())
		if err != nil {
			return err
		}
		position := slices.IndexFunc(segments, func(s *Segment) bool { return s.id == segmentID })
		if position < 0 {
			position = len(segments)
			segments = append(segments, &Segment{id: segmentID, path: getSegmentPath(w.directory, segmentID), published: true})
		}
		return segments[position].applyRecord(&record, w.cache.epoch)
	})
	for _, segment := range segments {
		current := makeStamp(os.Lstat(segment.path))
		if current == (stamp{}) {
			continue
		}
		if current.inode != segment.stamp.inode {
			// A copy is usable once it is hashed. It is another segment than the one that a surviving mount reads.
			oldPath := segment.path
			segment.id = id.New[SegmentID]()
			segment.path, segment.loggedCount, segment.dirty = getSegmentPath(w.directory, segment.id), 0, true
			if err := os.Rename(oldPath, segment.path); err != nil {
				return err
			}
			w.cache.notifyRetired(oldPath)
		}
		var err error
		if segment.file, err = os.OpenFile(segment.path, os.O_RDWR, 0); err != nil {
			return err
		}
		segment.reference = segment.makeReference()
		// Bytes past the last logged chunk may be in use by a mount, so they are not overwritten.
		segment.sealed = segment.state != stateCurrent || current.size != segment.size
		segment.size = max(segment.size, current.size)
		if segment.state != stateCurrent {
			w.retired = append(w.retired, segment)
			continue
		}
		if w.segments = append(w.segments, segment); segment.tail && segment.size < minWatchedBytes {
			w.tail.segment = segment // A watch could not tell appends through its name from other programs' writes.
		}
	}
	for _, segment := range w.slot.inherited {
		segment.plan.workspace, w.segments = w, append(w.segments, segment)
	}
	w.slot.inherited = nil
	w.index = buildIndex(w.segments)
	return nil
}

// removeLeftovers deletes the files that loading did not use, and corrects the usage.
func (w *Workspace) removeLeftovers() {
	kept, usage := []string{w.indexLog.path, w.manifestLog.path}, w.indexLog.stamp.size+w.manifestLog.stamp.size
	for _, segment := range w.listSegments() {
		kept, usage = append(kept, segment.path), usage+segment.size
	}
	w.cache.removeFiles(w.directory, func(name string) bool { return slices.Contains(kept, filepath.Join(w.directory, name)) })
	w.slot.addUsage(usage - w.slot.usage.Load())
}
