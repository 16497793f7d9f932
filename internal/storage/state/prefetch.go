package state

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A prefetcher does the reads of a batch's later entries on a second goroutine, while apply works on the earlier ones.
// Apply never waits for it, and its results do not depend on how far the prefetcher gets:
//
//   - The database does not change before the batch is committed. So a prefetched value is current unless the batch has written its key.
//   - A fork's bases are immutable. So its inherited rows are current unless the batch has created the fork, which writes its name.
//   - After the batch has deleted a prefix, apply uses neither.
//
// See journal/state-size.md.
type prefetcher struct {
	firstIndex uint64
	entries    []atomic.Pointer[prefetchedEntry]
	// startedCount is the number of entries that apply has reached.
	startedCount atomic.Int64
	worker       sync.WaitGroup

	// These belong to apply. current is nil if the entry was not ready.
	current          *prefetchedEntry
	writtenKeyHashes map[uint64]struct{}
	hasDeletedPrefix bool
}

type prefetchedEntry struct {
	command *pb.Command
	// values has nil for a missing key.
	values map[string][]byte
	// inheritedRows are those of a commit's paths in the workspace that it names.
	inheritedRows map[string]row
}

// These bound the work for one entry, for which the end of a batch may wait.
const (
	maxPrefetchedChanges   = 64
	maxPrefetchedPathBytes = 256
	maxPrefetchedBytes     = 256 << 10
)

var keyHashSeed = maphash.MakeSeed()

// Prefetch starts reading for commands, whose first has firstIndex. An element may be nil. database must be the
// state before the next call of Apply, and must not change until stop has returned.
func (m *Machine) Prefetch(database pebble.Reader, firstIndex uint64, commands [][]byte) (stop func()) {
	p := &prefetcher{firstIndex: firstIndex, entries: make([]atomic.Pointer[prefetchedEntry], len(commands)), writtenKeyHashes: map[uint64]struct{}{}}
	p.worker.Go(func() { _ = p.readEntries(database, m.cache, commands) }) // Apply repeats a read that has failed.
	m.prefetcher = p
	return func() {
		p.startedCount.Store(int64(len(commands)))
		p.worker.Wait()
		m.prefetcher = nil
	}
}

func (p *prefetcher) readEntries(database pebble.Reader, cache *recordCache, commands [][]byte) (err error) {
	defer catchFailure(&err)
	s := &store{reader: database, counts: &accessCounts{}}
	// Apply is about to start the first entry.
	for position := 1; ; position++ {
		if position = max(position, int(p.startedCount.Load())); position >= len(commands) {
			return nil
		}
		entry := &prefetchedEntry{command: &pb.Command{}, values: map[string][]byte{}}
		if encoded := commands[position]; len(encoded) > 0 && len(encoded) <= maxPrefetchedBytes && proto.Unmarshal(encoded, entry.command) == nil {
			entry.readRecords(s, cache)
			p.entries[position].Store(entry)
		}
	}
}

// readRecords reads what a mount or a small commit needs and the record cache lacks. A cached value only selects further keys.
func (e *prefetchedEntry) readRecords(s *store, cache *recordCache) {
	get := func(key []byte) []byte {
		value, isKnown := e.values[string(key)]
		if !isKnown {
			value, isKnown = cache.peek(key)
		}
		if !isKnown {
			value = s.get(key)
			e.values[string(key)] = value
		}
		return value
	}
	if open := e.command.GetOpenMount(); open != nil {
		workspace := decodeRecord[pb.WorkspaceRecord](get(makeKey(tableWorkspace, get(makeKey(tableName, []byte(open.Workspace))))))
		get(makeGenerationKey(workspace, workspace.Head))
	}
	if isRecorded(e.command) {
		get(makeKey(tableResult, e.command.RequestId))
	}
	commit := e.command.GetCommit()
	delta := commit.GetPayload().GetDelta()
	if delta == nil || max(len(delta.Changes), len(delta.InlineChunks)) > maxPrefetchedChanges {
		return
	}
	get(makeKey(tableMount, commit.MountId))
	workspace := decodeRecord[pb.WorkspaceRecord](get(makeKey(tableWorkspace, commit.WorkspaceId)))
	for _, inline := range delta.InlineChunks {
		get(makeKey(tableInlineChunk, workspace.Id, inline.Hash))
	}
	rows := s.openRows(workspace)
	defer rows.close()
	e.inheritedRows = make(map[string]row, len(delta.Changes))
	for _, change := range delta.Changes {
		if path := string(change.Entry.GetPath()); len(path) <= maxPrefetchedPathBytes && manifest.ValidatePath(path) == nil {
			e.inheritedRows[path] = rows.findInherited(path)
			for directory := range manifest.Ancestors(path) {
				get(makeSummaryKey(workspace, directory))
			}
		}
	}
}

// The remaining methods are for apply, and accept a nil receiver.

// startEntry returns the decoded command at index, or nil.
func (p *prefetcher) startEntry(index uint64) *pb.Command {
	if p == nil {
		return nil
	}
	p.startedCount.Store(int64(index-p.firstIndex) + 1)
	if p.current = p.entries[index-p.firstIndex].Load(); p.current == nil {
		return nil
	}
	return p.current.command
}

func (p *prefetcher) recordWrite(key []byte) {
	if p != nil {
		p.writtenKeyHashes[maphash.Bytes(keyHashSeed, key)] = struct{}{}
	}
}

func (p *prefetcher) recordPrefixDeletion() {
	if p != nil {
		p.hasDeletedPrefix = true
	}
}

// isCurrent reports whether the entry was prefetched, and the batch has not changed key.
func (p *prefetcher) isCurrent(key []byte) bool {
	if p == nil || p.current == nil || p.hasDeletedPrefix {
		return false
	}
	_, isWritten := p.writtenKeyHashes[maphash.Bytes(keyHashSeed, key)]
	return !isWritten
}

func (p *prefetcher) get(key []byte) (value []byte, isKnown bool) {
	if p.isCurrent(key) {
		value, isKnown = p.current.values[string(key)]
	}
	return value, isKnown
}

// getInheritedRows returns rowReader.inheritedRows for a commit to workspace, or nil.
func (p *prefetcher) getInheritedRows(workspace *pb.WorkspaceRecord) map[string]row {
	if p.isCurrent(makeKey(tableName, []byte(workspace.Name))) {
		return p.current.inheritedRows
	}
	return nil
}
