package cache

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// The errors of Pin.CheckIntegrity.
var (
	// ErrDamaged means that a mount may have read wrong bytes.
	ErrDamaged = errors.New("a cache segment under the mount is damaged")
	// ErrUnverifiable means that a mount of an earlier process reads files that this process cannot reach.
	ErrUnverifiable = errors.New("the cache segments under the mount cannot be checked")
)

// Pin keeps one generation's manifest and chunks in the cache. A pin with a holder
// outlives the process, until it is recovered and released or found unrecovered.
type Pin struct {
	holder      id.Mount
	workspaceID id.Workspace
	key         TreeKey
	tree        manifest.Tree
	workspace   *Workspace
	releaseOnce sync.Once
	// readErrorCount is the result of Config.CountReadErrors up to which no error concerns the pin's mount.
	readErrorCount atomic.Uint64

	// The rest is guarded by the workspace's mutex.
	index    *index
	segments []*Segment // Segments that were current at Attach.
	// inherited are the segments of an earlier process's pin, and lost those that could not be opened.
	inherited []*Segment
	lost      []*pb.CacheSegmentReference
	// damagedEarlier is set if that process had found one of them damaged.
	damagedEarlier *Segment
	// inheritedRecord is that of an earlier process's pin.
	inheritedRecord *pb.CacheHolder
}

// Pin pins a manifest that the caller has checked. holder is zero for a pin that ends with the process.
// A manifest that is not cached, and that PutTree has no room for, stays only in memory.
func (w *Workspace) Pin(holder id.Mount, key TreeKey, tree manifest.Tree) *Pin {
	p := &Pin{holder: holder, workspaceID: w.ID(), key: key, tree: tree, workspace: w}
	p.readErrorCount.Store(w.cache.config.CountReadErrors())
	w.Retain()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for !w.hasTree(key, tree) { // pruneManifests can drop it while the mutex is released.
		w.mutex.Unlock()
		err := w.PutTree(key, tree)
		if w.mutex.Lock(); err != nil && !w.hasTree(key, tree) {
			w.trees[key], w.isMemoryOnly[key] = tree, true
		}
	}
	w.touchMember(key)
	w.pinCounts[key]++
	return p
}

// adopt binds a pin of an earlier process to its workspace, which is being loaded.
func (p *Pin) adopt(w *Workspace) {
	p.workspace = w
	w.pinCounts[p.key]++
	for _, segment := range w.listSegments() {
		if position := slices.IndexFunc(p.lost, func(lost *pb.CacheSegmentReference) bool { return bytes.Equal(lost.GetId(), segment.id.Bytes()) }); position >= 0 {
			p.lost, p.inherited = slices.Delete(p.lost, position, position+1), append(p.inherited, segment)
			if segment.pinCount++; segment.state == stateDamaged && !p.inheritedRecord.GetWasIntact() {
				p.damagedEarlier = segment
			}
		}
	}
	if p.damagedEarlier == nil {
		w.cache.markHolderIntact(p)
	}
}

// Attach holds the current complete segments, if they have all chunks of the tree, and reports whether it did.
func (p *Pin) Attach() bool {
	w := p.workspace
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.markComplete(p.key, p.tree) {
		return false
	}
	p.holdSegments(slices.DeleteFunc(slices.Clone(w.segments), (*Segment).IsIncomplete))
	return true
}

// AttachPlanned holds all current segments, if every chunk of the tree has a position in them, and reports whether it did.
func (p *Pin) AttachPlanned() bool {
	w := p.workspace
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for range w.findChunks(w.planned, p.tree, isUnplanned) {
		return false
	}
	w.planned = p.tree
	p.holdSegments(w.segments)
	return true
}

// holdSegments replaces what an earlier call held. The caller holds the workspace's mutex.
// It omits unused segments only if there is an excess, because that takes O(tree), and keeps the pin from the layers that name them.
func (p *Pin) holdSegments(segments []*Segment) {
	if w := p.workspace; w.hasExcess(EstimateSize(p.tree)) {
		isUsed := map[*Segment]bool{}
		for _, entry := range manifest.Diff(manifest.Tree{}, p.tree) {
			for _, hash := range entry.Chunks {
				isUsed[w.index.getEntry(hash).segment] = true
			}
		}
		segments = slices.DeleteFunc(slices.Clone(segments), func(segment *Segment) bool { return !isUsed[segment] && !segment.IsIncomplete() })
	}
	for _, segment := range p.segments {
		segment.pinCount--
	}
	p.index, p.segments = p.workspace.index, segments
	for _, segment := range segments {
		segment.pinCount++
	}
}

// ListAttached returns the attached segments, which the caller must not modify.
func (p *Pin) ListAttached() []*Segment { return p.segments }

// FindSegment returns the attached segment that has a path, or nil.
func (p *Pin) FindSegment(path string) *Segment {
	if index := slices.IndexFunc(p.segments, func(segment *Segment) bool { return segment.path == path }); index >= 0 {
		return p.segments[index]
	}
	return nil
}

// Persist publishes the pin's segments and records it under its holder, in place of
// the pin that an earlier process left. Nothing is synced. isRecovery says that there must be such a pin.
func (p *Pin) Persist(isRecovery bool) error {
	w := p.workspace
	if p.segments == nil { // Without Attach, a download may still be filling unnamed segments.
		w.FlushManifests()
	} else if err := w.flush(); err != nil {
		return err
	}
	if p.holder.IsZero() {
		return nil
	}
	earlier := w.cache.takeInherited(p.holder, p.workspaceID)
	w.mutex.Lock()
	if earlier != nil {
		p.inherited, p.lost, p.damagedEarlier = earlier.inherited, earlier.lost, earlier.damagedEarlier
		earlier.inherited = nil
		p.readErrorCount.Store(0) // The mount may have caused any of them.
	} else if isRecovery {
		p.lost = []*pb.CacheSegmentReference{{}}
	}
	record := p.toProto()
	w.mutex.Unlock()
	w.cache.putHolder(p, record)
	if earlier != nil {
		earlier.Release()
	}
	return nil
}

func (p *Pin) toProto() *pb.CacheHolder {
	record := &pb.CacheHolder{Id: p.holder.Bytes(), WorkspaceId: p.workspaceID.Bytes(), ForkId: p.key.encodeForkID(), Generation: uint64(p.key.Generation)}
	for _, segment := range p.listSegments() {
		record.Segments = append(record.Segments, segment.reference)
	}
	record.Segments = append(record.Segments, p.lost...)
	return record
}

// listSegments returns the distinct segments that the pin's mount may read.
func (p *Pin) listSegments() []*Segment {
	segments := slices.Clip(p.segments)
	for _, segment := range p.inherited {
		if !slices.Contains(segments, segment) {
			segments = append(segments, segment)
		}
	}
	return segments
}

// MarkRemounted records that no kernel mount of an earlier process survives, so that what
// a power loss did to its segments is not reported. Damage that was known before still is.
func (p *Pin) MarkRemounted() {
	w := p.workspace
	w.mutex.Lock()
	p.inherited = slices.DeleteFunc(p.inherited, func(segment *Segment) bool {
		if segment != p.damagedEarlier {
			segment.pinCount--
		}
		return segment != p.damagedEarlier
	})
	p.lost = nil
	record := p.toProto()
	w.mutex.Unlock()
	w.cache.putHolder(p, record)
	w.removeUnpinned()
}

// WorkspaceID returns the root of the pinned workspace, under which its forks share files and layers.
func (p *Pin) WorkspaceID() id.Workspace { return p.workspaceID }

// ForkID returns the pinned workspace, or zero if that is the root.
func (p *Pin) ForkID() id.Workspace { return p.key.ForkID }

// Generation returns the pinned generation.
func (p *Pin) Generation() manifest.Generation { return p.key.Generation }

// Key returns the pinned generation with its fork.
func (p *Pin) Key() TreeKey { return p.key }

// Tree returns the pinned manifest.
func (p *Pin) Tree() manifest.Tree { return p.tree }

// FindTree returns the workspace's cached manifest that has digest.
func (p *Pin) FindTree(digest manifest.Digest) (manifest.Tree, bool) {
	p.workspace.mutex.RLock()
	defer p.workspace.mutex.RUnlock()
	for _, tree := range p.workspace.trees {
		if tree.Digest() == digest {
			return tree, true
		}
	}
	return manifest.Tree{}, false
}

func (p *Pin) findChunk(hash chunk.Hash) (indexEntry, bool) {
	p.workspace.mutex.RLock()
	defer p.workspace.mutex.RUnlock()
	entry := p.index.getEntry(hash)
	return entry, slices.Contains(p.segments, entry.segment)
}

// LocateChunkFile returns the attached segment that has a chunk, and its offset there, which is a
// multiple of BlockSize. After Attach it finds every chunk of the tree. A path is never reused.
func (p *Pin) LocateChunkFile(hash chunk.Hash) (segmentPath string, offset int64, found bool) {
	entry, found := p.findChunk(hash)
	if !found {
		return "", 0, false
	}
	return entry.segment.path, int64(entry.block) * BlockSize, true
}

// HasSegmentFile reports whether a segment is attached, and so was intact when the pin was made.
func (p *Pin) HasSegmentFile(path string) bool {
	return p.FindSegment(path) != nil
}

// ReadCachedChunk returns a verified chunk from the attached or the current segments, or ErrMissing.
func (p *Pin) ReadCachedChunk(hash chunk.Hash, buffer []byte) ([]byte, error) {
	if entry, found := p.findChunk(hash); found && entry.isPresent {
		if data, err := entry.segment.read(extent{hash: hash, block: entry.block, size: entry.size}, buffer); err == nil {
			return data, nil
		}
	}
	return p.workspace.ReadChunk(hash, buffer)
}

// CheckIntegrity returns ErrDamaged or ErrUnverifiable unless all segments under the pin
// are intact. It costs two system calls per unchanged segment.
func (p *Pin) CheckIntegrity() error {
	w := p.workspace
	w.mutex.RLock()
	segments, lost := p.listSegments(), p.lost
	w.mutex.RUnlock()
	p.verifyAfterReadErrors(segments)
	for _, segment := range segments {
		if !segment.check() {
			w.flushIndex()
			return fmt.Errorf("%w: %q", ErrDamaged, segment.path)
		}
	}
	for _, reference := range lost {
		if err := checkLostSegment(w.cache.config.Directory, reference); err != nil {
			return err
		}
	}
	return nil
}

// Release ends the pin. Further calls do nothing.
func (p *Pin) Release() {
	p.releaseOnce.Do(func() {
		w := p.workspace
		w.cache.removeHolder(p)
		p.scheduleScrubAfterReadErrors()
		w.mutex.Lock()
		for _, segment := range slices.Concat(p.segments, p.inherited) {
			segment.pinCount--
		}
		if w.pinCounts[p.key]--; w.pinCounts[p.key] == 0 {
			delete(w.pinCounts, p.key)
		}
		w.mutex.Unlock()
		w.removeUnpinned()
		w.Release()
	})
}
