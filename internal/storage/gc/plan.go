package gc

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// minLiveFraction is the density below which a pack is rewritten. It bounds pack bytes at 1.18x the live bytes.
	minLiveFraction = 0.85
	// A cold mount also reads the other chunks of each frame that it needs. When that waste exceeds
	// maxReadWaste of the head, plus minReadWasteBytes, packs are rewritten until half of it is left.
	maxReadWaste      = 0.1
	minReadWasteBytes = 1 << 20
	// smallPackBytes is the size below which packs are merged. Two small ones always fit in one pack.
	smallPackBytes = pack.MaxSize / 4
	// growthFactor is how much larger each small pack is than all smaller ones together.
	// A workspace then has O(log) small packs, and a byte is copied O(log) times.
	growthFactor = 2
	// maxRoundBytes bounds the uncompressed bytes that are copied before a swap: that bounds
	// the extra disk space, and keeps the age of the receipts far below the upload grace.
	maxRoundBytes = 1 << 30
)

// notInHead is the order of a chunk that only older generations have.
const notInHead = math.MaxUint32

// A markSet holds the chunks of the head and, if it is complete, of all other retained generations.
type markSet struct {
	// Half of a hash is still far from any collision, and makes the map 40% smaller.
	marks      map[[chunk.HashSize / 2]byte]mark
	isComplete bool
	headCount  uint32
}

type mark struct {
	// order is the chunk's position in the head, or notInHead.
	order     uint32
	isClaimed bool
	// isInherited says that only inherited rows reference the chunk, so the workspace need not have a copy.
	isInherited bool
}

func newMarkSet(isComplete bool) *markSet {
	return &markSet{marks: map[[chunk.HashSize / 2]byte]mark{}, isComplete: isComplete}
}

func (s *markSet) add(hash chunk.Hash, isInHead bool) {
	key := [chunk.HashSize / 2]byte(hash[:])
	if old, ok := s.marks[key]; isInHead && (!ok || old.order == notInHead) {
		s.marks[key] = mark{order: s.headCount}
		s.headCount++
	} else if !ok {
		s.marks[key] = mark{order: notInHead}
	}
}

// addInherited follows the last call of add.
func (s *markSet) addInherited(hash chunk.Hash) {
	if !s.has(hash) {
		s.marks[[chunk.HashSize / 2]byte(hash[:])] = mark{order: notInHead, isInherited: true}
	}
}

func (s *markSet) has(hash chunk.Hash) bool {
	_, isMarked := s.marks[[chunk.HashSize / 2]byte(hash[:])]
	return isMarked
}

// claim reports whether this copy of the chunk must be kept. Of a marked chunk, only the first copy must.
func (s *markSet) claim(hash chunk.Hash) (order uint32, isKept bool) {
	key := [chunk.HashSize / 2]byte(hash[:])
	old, ok := s.marks[key]
	if !ok {
		return notInHead, !s.isComplete
	}
	s.marks[key] = mark{order: old.order, isClaimed: true}
	return old.order, !old.isClaimed
}

// isFullyClaimed reports whether the claimed copies cover every retained generation.
func (s *markSet) isFullyClaimed() bool { return s.isComplete && s.countUnclaimed() == 0 }

// countUnclaimed returns the number of chunks of the workspace's own rows that have no claimed copy.
func (s *markSet) countUnclaimed() (chunkCount int) {
	for _, mark := range s.marks {
		if !mark.isClaimed && !mark.isInherited {
			chunkCount++
		}
	}
	return chunkCount
}

// A source is a pack or an inline chunk that a compaction can replace.
type source struct {
	// pack is nil for an inline chunk.
	pack       *pb.PackRecord
	inlineHash chunk.Hash
	// isKept has one element per chunk of a pack. kept lists those chunks once the source is selected.
	isKept []bool
	kept   []keptChunk
	// duplicates are the retained chunks whose kept copy is in another source. They are listed once the source is selected.
	duplicates []chunk.Hash
	// Compressed sizes: of the source, its kept chunks, its chunks of the head, and the frames that hold those.
	storedBytes                          int64
	liveBytes, headBytes, headFrameBytes float64
	// contentBytes is the uncompressed size of a pack.
	contentBytes int
	isSelected   bool
}

type keptChunk struct {
	chunk.Ref
	order uint32
}

func (s *source) isShared() bool { return s.pack.GetReferenceCount() > 1 }

// isSmall reports whether two such packs fit in one slice and one pack. Otherwise each pass would copy them again.
func (s *source) isSmall() bool {
	return s.storedBytes < smallPackBytes && s.pack.Pack.ChunkCount < pack.MaxChunkCount/4 && s.contentBytes < maxSliceBytes/4
}

func (s *source) getReadWaste() float64 { return s.headFrameBytes - s.headBytes }

func (s *source) addKept(order uint32, compressedBytes float64) {
	s.liveBytes += compressedBytes
	if order != notInHead {
		s.headBytes += compressedBytes
	}
}

// planCompaction returns the sources to replace, in rounds.
func (p *pass) planCompaction(ctx context.Context, marks *markSet) ([][]*source, error) {
	// Of several copies of a chunk, keep the one in the pack that is the least likely to be rewritten.
	// Inline chunks come last: a fork relies on chunks never moving out of packs.
	slices.SortStableFunc(p.inventory.Packs, func(a, b *pb.PackRecord) int {
		return cmp.Or(cmp.Compare(b.ReferenceCount, a.ReferenceCount), cmp.Compare(b.Pack.Size, a.Pack.Size))
	})
	var packs, lost, selected []*source
	for _, record := range p.inventory.Packs {
		if _, err := pack.ParseLayout(record.Pack); err != nil || redundancy.IsLost(p.replica.GetMembership(), record.Pack) {
			lost = append(lost, &source{pack: record, storedBytes: record.Pack.Size})
			continue
		}
		index, err := p.indexes.LoadIndex(ctx, record.Pack)
		if err != nil {
			return nil, err
		}
		packs = append(packs, measurePack(record, index, marks))
	}
	for _, inline := range p.inventory.InlineChunks {
		source := &source{inlineHash: inline.Hash, storedBytes: int64(inline.EncodedSize), isSelected: true}
		if order, isKept := marks.claim(inline.Hash); isKept {
			source.kept = []keptChunk{{inline.Ref, order}}
			source.addKept(order, float64(inline.EncodedSize))
		} else if marks.has(inline.Hash) {
			source.duplicates = []chunk.Hash{inline.Hash}
		}
		selected = append(selected, source)
	}
	// A lost pack may be partly readable, and a backup may have it. It stays while a retained chunk is nowhere else.
	if len(lost) > 0 && marks.isFullyClaimed() {
		selected = append(selected, lost...)
	} else if !p.hasOnlyRetainedChunks(lost, marks) {
		isMember := func(shard *pb.Shard) bool {
			return redundancy.FindMember(p.replica.GetMembership(), shard.GetNodeId()) != nil
		}
		p.keepsLostShard = slices.ContainsFunc(lost, func(s *source) bool {
			record := s.pack.GetPack()
			return slices.ContainsFunc(record.GetShards(), isMember) && !p.inventory.PredatesPurgedContent[id.Pack(record.GetId())]
		})
	}
	selectSparsePacks(packs)
	for _, source := range packs {
		source.isSelected = source.isSelected || p.inventory.PurgeIndex != 0 && slices.Contains(source.isKept, false)
		p.keepsSparsePack = p.keepsSparsePack || !source.isSelected && source.liveBytes < minLiveFraction*float64(source.storedBytes)
	}
	selectFragmentedPacks(packs)
	selectSmallPacks(packs, slices.Concat(selected, packs))
	for _, source := range packs {
		if source.isSelected {
			if err := p.listKeptChunks(ctx, source, marks); err != nil {
				return nil, err
			}
			selected = append(selected, source)
		}
	}
	selected, err := p.keepNeededDuplicates(ctx, packs, selected)
	if err != nil {
		return nil, err
	}
	// Sources that need no copying go first and by themselves, so that a full disk cannot keep them.
	var empty, copied []*source
	for _, source := range selected {
		if len(source.kept) == 0 {
			empty = append(empty, source)
		} else {
			copied = append(copied, source)
		}
	}
	return append([][]*source{empty}, splitBySize(copied, maxRoundBytes, func(s *source) (size int) {
		for _, kept := range s.kept {
			size += kept.Size
		}
		return size
	})...), nil
}

// hasOnlyRetainedChunks reports whether the packs in lost, whose indexes are unreadable, provably have no purged chunk.
// In a self-contained inventory they have every unclaimed chunk, so with equal counts they have no other.
func (p *pass) hasOnlyRetainedChunks(lost []*source, marks *markSet) bool {
	chunkCount := 0
	for _, s := range lost {
		chunkCount += int(s.pack.GetPack().GetChunkCount())
	}
	return len(lost) == 0 || p.inventory.IsSelfContained && marks.isComplete && marks.countUnclaimed() == chunkCount
}

// measurePack claims the pack's chunks. It divides each frame's compressed size among its chunks by their sizes.
func measurePack(record *pb.PackRecord, index *pack.Index, marks *markSet) *source {
	s := &source{pack: record, storedBytes: record.Pack.Size, isKept: make([]bool, index.Len())}
	for first, end := 0, 0; first < index.Len(); first = end {
		frame, contentBytes := index.GetLocation(first), 0
		for ; end < index.Len() && index.GetLocation(end).FrameOffset == frame.FrameOffset; end++ {
			contentBytes += index.GetRef(end).Size
		}
		s.contentBytes += contentBytes
		headBytesBefore := s.headBytes
		for position := first; position < end; position++ {
			ref := index.GetRef(position)
			if order, isKept := marks.claim(ref.Hash); isKept {
				s.isKept[position] = true
				s.addKept(order, float64(frame.FrameLength)*float64(ref.Size)/float64(contentBytes))
			}
		}
		if s.headBytes > headBytesBefore {
			s.headFrameBytes += float64(frame.FrameLength)
		}
	}
	return s
}

func (p *pass) listKeptChunks(ctx context.Context, s *source, marks *markSet) error {
	index, err := p.indexes.LoadIndex(ctx, s.pack.Pack)
	if err != nil {
		return err
	}
	for position, isKept := range s.isKept {
		if isKept {
			ref := index.GetRef(position)
			order, _ := marks.claim(ref.Hash)
			s.kept = append(s.kept, keptChunk{ref, order})
		} else if hash := index.GetRef(position).Hash; marks.has(hash) {
			s.duplicates = append(s.duplicates, hash)
		}
	}
	return nil
}

// selectSparsePacks selects a shared pack only if it would save space for every fork to copy as much out of it.
func selectSparsePacks(packs []*source) {
	for _, s := range packs {
		s.isSelected = s.liveBytes*float64(s.pack.ReferenceCount) < minLiveFraction*float64(s.storedBytes)
	}
}

// selectFragmentedPacks selects the packs that waste the most of a cold mount's reads per byte of rewriting.
func selectFragmentedPacks(packs []*source) {
	var candidates []*source
	var headBytes, wastedBytes float64
	for _, s := range packs {
		if headBytes += s.headBytes; !s.isSelected && !s.isShared() {
			candidates, wastedBytes = append(candidates, s), wastedBytes+s.getReadWaste()
		}
	}
	limit := maxReadWaste*headBytes + minReadWasteBytes
	if wastedBytes <= limit {
		return
	}
	slices.SortStableFunc(candidates, func(a, b *source) int {
		return cmp.Compare(b.getReadWaste()/b.liveBytes, a.getReadWaste()/a.liveBytes)
	})
	for _, s := range candidates {
		if wastedBytes > limit/2 {
			s.isSelected, wastedBytes = true, wastedBytes-s.getReadWaste()
		}
	}
}

// selectSmallPacks restores the geometric progression of the small packs, counting the packs
// that this pass will write. The packs of the head and those of history form one each.
func selectSmallPacks(packs, sources []*source) {
	var newHeadBytes, newHistoryBytes float64
	for _, s := range sources {
		if s.isSelected {
			newHeadBytes, newHistoryBytes = newHeadBytes+s.headBytes, newHistoryBytes+s.liveBytes-s.headBytes
		}
	}
	var headPacks, historyPacks []*source
	for _, s := range packs {
		switch {
		case s.isSelected || s.isShared() || !s.isSmall():
		case 2*s.headBytes > s.liveBytes:
			headPacks = append(headPacks, s)
		default:
			historyPacks = append(historyPacks, s)
		}
	}
	selectGeometrically(headPacks, newHeadBytes)
	selectGeometrically(historyPacks, newHistoryBytes)
}

func selectGeometrically(packs []*source, smallerBytes float64) {
	slices.SortStableFunc(packs, func(a, b *source) int { return cmp.Compare(a.liveBytes, b.liveBytes) })
	count := 0
	for i, s := range packs {
		if s.liveBytes < growthFactor*smallerBytes {
			count = i + 1
		}
		smallerBytes += s.liveBytes
	}
	for _, s := range packs[:count] {
		s.isSelected = true
	}
}

// orderChunks returns the sources' chunks of the head in path order, and their other chunks in their present order.
func orderChunks(sources []*source) (headAndHistory [2][]chunk.Ref) {
	var head []keptChunk
	for _, s := range sources {
		for _, kept := range s.kept {
			if kept.order != notInHead {
				head = append(head, kept)
			} else {
				headAndHistory[1] = append(headAndHistory[1], kept.Ref)
			}
		}
	}
	slices.SortFunc(head, func(a, b keptChunk) int { return cmp.Compare(a.order, b.order) })
	for _, kept := range head {
		headAndHistory[0] = append(headAndHistory[0], kept.Ref)
	}
	return headAndHistory
}

// splitBySize cuts items into runs whose sizes add up to at most maxSize, or that have one item.
func splitBySize[T any](items []T, maxSize int, getSize func(T) int) (runs [][]T) {
	start, total := 0, 0
	for i, item := range items {
		size := getSize(item)
		if total += size; total > maxSize && i > start {
			runs, start, total = append(runs, items[start:i]), i, size
		}
	}
	if start < len(items) {
		runs = append(runs, items[start:])
	}
	return runs
}
