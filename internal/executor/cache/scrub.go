package cache

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
)

// DefaultScrubPeriod is how often RunScrub hashes each segment by default.
const DefaultScrubPeriod = 24 * time.Hour

// RunScrub hashes every segment once in each period until ctx ends. It finds the damage that changes no timestamp.
//
// A workspace's ID determines its time within the period, which spreads the reads, and needs no state across restarts.
func (c *Cache) RunScrub(ctx context.Context, period time.Duration) {
	ticker := time.NewTicker(min(period, time.Minute))
	defer ticker.Stop()
	for previous := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			now := time.Now()
			c.scrubDueWorkspaces(ctx, period, previous, now)
			previous = now
		}
	}
}

func (c *Cache) scrubDueWorkspaces(ctx context.Context, period time.Duration, previous, now time.Time) {
	for _, s := range c.listSlots() {
		if ctx.Err() != nil || getScrubRound(s.id, period, previous) == getScrubRound(s.id, period, now) {
			continue
		}
		if err := c.scrubSlot(ctx, s); err != nil {
			slog.Warn("cannot scrub a cached workspace", "workspace_id", s.id, "error", err)
		}
	}
}

func getScrubRound(workspaceID id.Workspace, period time.Duration, now time.Time) uint64 {
	phase := binary.LittleEndian.Uint64(workspaceID.Bytes()[id.Size-8:]) % uint64(period)
	return (uint64(now.UnixNano()) + phase) / uint64(period)
}

// scrubSlot does not count as a use of the workspace, so it leaves the order of eviction as it is.
func (c *Cache) scrubSlot(ctx context.Context, s *slot) error {
	c.mutex.Lock()
	isCached := c.slots[s.id] == s
	s.referenceCount++ // This keeps Acquire from creating a workspace that was just evicted.
	c.mutex.Unlock()
	referenceCount := 1
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		s.referenceCount -= referenceCount
	}()
	if !isCached {
		return nil
	}
	w, err := c.Acquire(s.id)
	if err != nil {
		return err
	}
	referenceCount++
	for _, segment := range w.listSegments() {
		// A segment that awaits verification, as after a power loss, is hashed before its next use.
		if segment.getState() != stateDamaged && !segment.isSuspect() && segment.isDamagedOnDisk(ctx) {
			w.markDamaged(segment)
		}
	}
	return nil
}

func (s *Segment) isSuspect() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changeCount > 0
}

// markDamaged fails the integrity checks of the segment's pins, and keeps it from new ones.
func (w *Workspace) markDamaged(segment *Segment) {
	segment.seal(stateDamaged)
	w.CheckSegments()
	w.flushIndex()
}

// A directReader reads past the page cache, unless the device needs a larger alignment than BlockSize.
type directReader struct{ direct, buffered *os.File }

func (r directReader) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := r.direct.ReadAt(buffer, offset)
	if errors.Is(err, unix.EINVAL) {
		return r.buffered.ReadAt(buffer, offset)
	}
	return length, err
}

// openDirectReader returns the segment's own file if its file system has no direct I/O.
func (s *Segment) openDirectReader() (_ io.ReaderAt, closeReader func()) {
	direct, err := s.reopenFile(unix.O_DIRECT)
	if err != nil {
		return s.file, func() {}
	}
	return directReader{direct, s.file}, func() { direct.Close() }
}

// isDamagedOnDisk hashes the segment on one thread. Where it can, it bypasses the page cache, which would hide a bad block and lose its content to the scrub.
func (s *Segment) isDamagedOnDisk(ctx context.Context) bool {
	reader, closeReader := s.openDirectReader()
	defer closeReader()
	for extents := s.getExtents(); len(extents) > 0 && ctx.Err() == nil; {
		count := 1
		for count < len(extents) && isAdjacent(extents[count-1], extents[count]) && sumAlignedSizes(extents[:count+1]) <= chunk.MaxSize {
			count++
		}
		if err := verifyExtents(reader, extents[:count]); err != nil {
			return !errors.Is(err, os.ErrClosed) // A segment is closed when its last pin ends.
		}
		extents = extents[count:]
	}
	return false
}

func isAdjacent(first, second extent) bool {
	return first.getOffset()+alignSize(int(first.size)) == second.getOffset()
}

// VerifyChunks hashes these chunks where the pin's mount reads them. CheckIntegrity then reports any damage.
func (p *Pin) VerifyChunks(hashes iter.Seq[chunk.Hash]) {
	w := p.workspace
	w.mutex.RLock()
	// A mount of an earlier process may read segments that the index no longer has.
	unindexed := slices.DeleteFunc(slices.Clone(p.inherited), func(segment *Segment) bool { return slices.Contains(p.segments, segment) })
	w.mutex.RUnlock()
	verify := func(segment *Segment, e extent) {
		if segment.getState() != stateDamaged && verifyExtents(segment.file, []extent{e}) != nil {
			w.markDamaged(segment)
		}
	}
	isRequested := map[chunk.Hash]bool{}
	for hash := range hashes {
		if entry, found := p.findChunk(hash); found && entry.isPresent {
			verify(entry.segment, extent{hash: hash, block: entry.block, size: entry.size})
		}
		if len(unindexed) > 0 {
			isRequested[hash] = true
		}
	}
	for _, segment := range unindexed {
		for _, e := range segment.getExtents() {
			if isRequested[e.hash] {
				verify(segment, e)
			}
		}
	}
}
