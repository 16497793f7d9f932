package tracker

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// A reader is one cold download whose runs have missed chunks. A chunk is popular once half of the latest readers, and at least two,
// have missed it. Executors fetch popular chunks ahead of their runs, which therefore stop reporting them. So popularity expires, and
// the next miss renews it. See journal/read-hints.md.
const (
	// The hints take at most 64 MiB.
	maxHintCount          = 2048
	maxHintWorkspaceCount = 2048

	// readerWindow is the number of bits in hint.readers.
	readerWindow = 8
	// An executor that reports after a pause of readerTimeout is another reader.
	readerTimeout = 10 * time.Second
	// A chunk stays popular for minPopularReaderCount to three times as many readers, so that each reader renews only a few.
	minPopularReaderCount = 32
	// expiredReaders lacks one miss for popularity.
	expiredReaders = 0b1110_0000
)

// hintStore remembers which chunks reads have waited for. It is guarded by the Tracker's mutex.
type hintStore struct {
	workspaces *simplelru.LRU[id.Workspace, *workspaceHints]
}

type workspaceHints struct {
	// readers has the latest first.
	readers []hintReader
	// hints has the popular ones first.
	hints []hint
}

type hintReader struct {
	name       string
	reportTime time.Time
}

type hint struct {
	key uint64
	// readers has a bit for each reader that missed the chunk. The highest is that of the latest.
	readers uint8
	// popularCount is the number of readers for which the chunk stays popular.
	popularCount uint8
}

func newHintStore() hintStore {
	workspaces, _ := simplelru.NewLRU[id.Workspace, *workspaceHints](maxHintWorkspaceCount, nil) // It fails only for a size below 1.
	return hintStore{workspaces}
}

// recordReader returns the executor's bit in hint.readers.
func (w *workspaceHints) recordReader(name string, now time.Time) uint8 {
	index := slices.IndexFunc(w.readers, func(r hintReader) bool { return r.name == name && now.Sub(r.reportTime) < readerTimeout })
	if index < 0 {
		index, w.readers = 0, slices.Insert(w.readers[:min(len(w.readers), readerWindow-1)], 0, hintReader{name: name})
		for position := range w.hints {
			h := &w.hints[position]
			if h.readers >>= 1; h.popularCount == 1 {
				h.readers = expiredReaders >> 1
			}
			h.popularCount -= min(h.popularCount, 1)
		}
	}
	w.readers[index].reportTime = now
	return 1 << (readerWindow - 1 - index)
}

func (s hintStore) addHints(workspaceID id.Workspace, executorName string, keys []uint64, now time.Time) {
	w, found := s.workspaces.Get(workspaceID)
	if !found {
		w = &workspaceHints{}
		s.workspaces.Add(workspaceID, w)
	}
	readerBit := w.recordReader(executorName, now)
	indexes := make(map[uint64]int, len(w.hints))
	for index, h := range w.hints {
		indexes[h.key] = index
	}
	for _, key := range keys[:min(len(keys), maxHintCount)] {
		if _, found := indexes[key]; !found {
			indexes[key], w.hints = len(w.hints), append(w.hints, hint{key: key})
		}
		h := &w.hints[indexes[key]]
		if h.readers |= readerBit; bits.OnesCount8(h.readers) >= max(2, (len(w.readers)+1)/2) {
			h.popularCount = minPopularReaderCount + uint8(key%(2*minPopularReaderCount))
		}
	}
	w.hints = slices.DeleteFunc(w.hints, func(h hint) bool { return h.readers == 0 && h.popularCount == 0 })
	slices.SortStableFunc(w.hints, func(a, b hint) int {
		return cmp.Or(cmp.Compare(b.popularCount, a.popularCount), cmp.Compare(b.readers, a.readers))
	})
	w.hints = slices.Clone(w.hints[:min(len(w.hints), maxHintCount)])
}

func (s hintStore) listHints(workspaceID id.Workspace) *pb.ReadHints {
	listed := &pb.ReadHints{}
	if w, found := s.workspaces.Get(workspaceID); found {
		for _, h := range w.hints {
			listed.Keys, listed.RepeatedCount = append(listed.Keys, h.key), listed.GetRepeatedCount()+uint32(min(h.popularCount, 1))
		}
	}
	return listed
}
