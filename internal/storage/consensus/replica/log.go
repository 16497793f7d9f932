package replica

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/proto/pb"
)

// entryOverheadBytes approximates the memory of an entry beyond its payload.
const entryOverheadBytes = 128

// EntryReader reads durable log entries.
type EntryReader interface {
	// ReadEntries returns a nonempty prefix of the entries [low, high), of about maxBytes at most.
	ReadEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error)
}

// ComparePositions orders log positions as Raft's election rule does. A nil position is the lowest.
func ComparePositions(a, b *pb.LogPosition) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

func getPosition(entry *raftpb.Entry) *pb.LogPosition {
	return &pb.LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

func getEntrySize(entry *raftpb.Entry) int { return len(entry.GetData()) + entryOverheadBytes }

// raftLog is the log as it will be once every pending write is durable. Its newest entries are in
// memory, including all that are not durable yet; older ones are read from disk.
type raftLog struct {
	disk               EntryReader
	term, vote, commit uint64
	compacted, last    *pb.LogPosition
	tail               []*raftpb.Entry // ends at last
	tailBytes          int
	isIncomplete       bool // see pb.LogState

	pending       []*Write
	unsyncedBytes int
	durable       *pb.LogPosition // last, as of the newest durable write
	checkpoints   []uint64        // ascending indexes at which the state was durable
}

// openLog reconciles the log with the state, which is stored separately. The state holds only
// committed entries, so a log that does not contain the applied position is discarded.
func openLog(disk EntryReader, state *pb.LogState, applied *pb.LogPosition) (*raftLog, error) {
	l := &raftLog{
		disk: disk, term: max(state.GetTerm(), applied.GetTerm()), vote: state.GetVote(),
		commit: max(state.GetCommit(), applied.GetIndex()), compacted: state.GetCompacted(), last: state.GetLast(),
		checkpoints: []uint64{applied.GetIndex()},
	}
	l.isIncomplete = state.GetIsIncomplete() || l.last.GetIndex() == 0 || applied.GetIndex() < l.compacted.GetIndex()
	if index := applied.GetIndex(); index < l.compacted.GetIndex() || index > l.last.GetIndex() {
		l.reset(applied)
	} else if term, err := l.Term(index); err != nil {
		return nil, fmt.Errorf("read the log at the applied index %d: %w", index, err)
	} else if term != applied.GetTerm() {
		l.reset(applied)
	}
	return l, nil
}

// reset empties the log, which then continues after the committed position.
func (l *raftLog) reset(position *pb.LogPosition) {
	l.compacted, l.last, l.commit = position, position, position.GetIndex()
	l.tail, l.tailBytes, l.checkpoints = nil, 0, []uint64{position.GetIndex()}
}

func (l *raftLog) getTailStart() uint64 { return l.last.GetIndex() + 1 - uint64(len(l.tail)) }

// appendEntries appends entries, replacing any from the first one's index onward.
func (l *raftLog) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if first := entries[0].GetIndex(); first <= l.last.GetIndex() {
		keptCount := first - min(first, l.getTailStart())
		for _, entry := range l.tail[keptCount:] {
			l.tailBytes -= getEntrySize(entry)
		}
		l.tail = l.tail[:keptCount]
	}
	for _, entry := range entries {
		l.tailBytes += getEntrySize(entry)
	}
	l.tail = append(l.tail, entries...)
	l.last = getPosition(entries[len(entries)-1])
}

func (l *raftLog) addPending(write *Write) {
	write.State = &pb.LogState{
		Version: FormatVersion, Term: l.term, Vote: l.vote, Commit: l.commit, Compacted: l.compacted, Last: l.last, IsIncomplete: l.isIncomplete,
	}
	for _, entry := range write.Entries {
		write.byteCount += getEntrySize(entry)
	}
	l.unsyncedBytes += write.byteCount
	l.pending = append(l.pending, write)
}

// markSynced returns the oldest writeCount pending writes and evicts durable entries from memory.
func (l *raftLog) markSynced(writeCount, cacheBytes int) []*Write {
	synced := l.pending[:writeCount]
	l.pending = slices.Clone(l.pending[writeCount:])
	for _, write := range synced {
		l.unsyncedBytes -= write.byteCount
		l.durable = write.State.GetLast()
	}
	firstUnsynced := l.last.GetIndex() + 1
	for _, write := range l.pending {
		if len(write.Entries) > 0 {
			firstUnsynced = min(firstUnsynced, write.Entries[0].GetIndex())
		}
	}
	for l.tailBytes > cacheBytes && l.tail[0].GetIndex() < firstUnsynced {
		l.tailBytes -= getEntrySize(l.tail[0])
		l.tail[0], l.tail = nil, l.tail[1:]
	}
	return synced
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	tailStart := l.getTailStart()
	switch {
	case low <= l.compacted.GetIndex():
		return nil, raft.ErrCompacted
	case high > l.last.GetIndex()+1:
		return nil, raft.ErrUnavailable
	case low < tailStart:
		return l.disk.ReadEntries(low, min(high, tailStart), maxBytes)
	}
	entries := l.tail[low-tailStart : high-tailStart]
	var byteCount uint64
	for i, entry := range entries {
		if byteCount += uint64(getEntrySize(entry)); i > 0 && byteCount > maxBytes {
			return slices.Clone(entries[:i]), nil
		}
	}
	return slices.Clone(entries), nil
}

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	switch tailStart := l.getTailStart(); {
	case index == l.last.GetIndex():
		return l.last.GetTerm(), nil
	case index == l.compacted.GetIndex():
		return l.compacted.GetTerm(), nil
	case index > l.compacted.GetIndex() && index >= tailStart && index < l.last.GetIndex():
		return l.tail[index-tailStart].GetTerm(), nil
	}
	entries, err := l.Entries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.compacted.GetIndex() + 1, nil }

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.last.GetIndex(), nil }

// raftStorage completes raft.Storage with the replica's applied state.
type raftStorage struct {
	*raftLog
	replica *Replica
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.commit)}
	return state, s.replica.buildConfState(s.replica.applied), nil
}

// Snapshot returns only metadata: the follower that receives it downloads the state separately.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return s.replica.describeSnapshot(s.replica.applied), nil
}
