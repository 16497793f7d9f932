package state

import (
	"maps"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

// Apply is serial, and most of its time goes to Pebble. A group of entries that share a batch
// saves some of it in two ways, neither of which changes any result (journal/apply-throughput.md):
//
//   - The reads that no cache can answer are done for all entries at once, in parallel.
//   - Writes are buffered, so that a record is written once per group, and in key order.

const (
	// minPrefetchedEntries is the group size from which prefetching saves more than starting goroutines costs.
	minPrefetchedEntries = 4
	maxPrefetchWorkers   = 8
	// maxPrefetchedChanges bounds the rows that are prefetched for one commit.
	maxPrefetchedChanges = 32
)

// A group holds what the entries of one batch have read ahead and not yet written.
type group struct {
	isOpen   bool
	requests map[uint64]request
	// written holds the writes that are not in the batch yet. Rows bypass it, because apply reads them with iterators.
	written map[string][]byte
	// prefetched and newestRows hold values from before the group. A write removes the value that it replaces.
	prefetched map[string][]byte
	// newestRows is keyed by the row keys' common prefix. It has only paths whose newest row, if any, is not staged.
	newestRows map[string]row
}

func newGroup() *group {
	return &group{requests: map[uint64]request{}, written: map[string][]byte{}, prefetched: map[string][]byte{}, newestRows: map[string]row{}}
}

// BeginGroup announces the commands, by log index, that Apply gets next with one new batch of database.
// EndGroup must follow them. Both calls are optional.
func (m *Machine) BeginGroup(database *pebble.DB, commands map[uint64][]byte) error {
	m.group.isOpen = true
	if len(commands) < minPrefetchedEntries {
		return nil
	}
	indexes := slices.Collect(maps.Keys(commands))
	parts := make([]*group, min(len(indexes)/2, runtime.GOMAXPROCS(0), maxPrefetchWorkers))
	var next atomic.Int64
	var workers errgroup.Group
	for i := range parts {
		parts[i] = newGroup()
		workers.Go(func() (err error) {
			defer catchFailure(&err)
			rows := NewView(database).openRows(nil)
			defer rows.close()
			for position := int(next.Add(1)); position <= len(indexes); position = int(next.Add(1)) {
				parts[i].prefetch(rows, indexes[position-1], commands[indexes[position-1]])
			}
			return nil
		})
	}
	err := workers.Wait()
	for _, part := range parts {
		maps.Copy(m.group.requests, part.requests)
		maps.Copy(m.group.prefetched, part.prefetched)
		maps.Copy(m.group.newestRows, part.newestRows)
	}
	return err
}

func (g *group) prefetch(rows *rowReader, index uint64, encoded []byte) {
	r := request{Command: &pb.Command{}, encoded: encoded}
	if proto.Unmarshal(encoded, r.Command) != nil {
		return
	}
	var keys [][]byte
	if isRecorded(r.Command) {
		r.operationHash = r.computeOperationHash()
		keys = append(keys, makeKey(tableResult, r.RequestId), getScopedKey(r.Command))
	} else if open := r.GetOpenMount(); open != nil {
		keys = append(keys, makeKey(tableMount, open.MountId), makeHoldingKey(r.Session, open.MountId))
	}
	for _, key := range keys {
		if key != nil {
			g.prefetched[string(key)] = rows.get(key)
		}
	}
	g.requests[index] = r

	commit := r.GetCommit()
	changes := commit.GetPayload().GetDelta().GetChanges()
	if validateID("workspace_id", commit.GetWorkspaceId()) != nil {
		return
	}
	for _, change := range changes[:min(len(changes), maxPrefetchedChanges)] {
		if path := change.GetEntry().GetPath(); validatePathOrRoot(path) == nil {
			if newest, ok := rows.findNewestUnlessStaged(commit.WorkspaceId, string(path)); ok {
				g.newestRows[string(makeRowPrefix(commit.WorkspaceId, string(path)))] = newest
			}
		}
	}
}

// EndGroup completes batch.
func (m *Machine) EndGroup(batch *pebble.Batch) (err error) {
	defer catchFailure(&err)
	m.newTransaction(batch, nil).spill()
	m.group = newGroup()
	return nil
}

// flush ends the part of the transaction that can be discarded.
func (t *transaction) flush() {
	t.counts.writes += len(t.pending) + len(t.clearedPrefixes)
	for key, value := range t.pending {
		if table(key[1]) != tableRow {
			t.group.written[key] = value
			continue
		}
		path, _, _ := parseRowKey([]byte(key[rowPathOffset:]))
		delete(t.group.newestRows, key[:rowPathOffset+len(path)+1])
		t.writeToBatch(key, value)
	}
	for _, prefix := range t.clearedPrefixes {
		t.spill()
		abortOnError(t.batch.DeleteRange(prefix, getPrefixEnd(prefix), nil))
		clear(t.group.newestRows)
		if table(prefix[1]).isCached() {
			t.cache.Purge()
		}
	}
	t.discard()
}

// spill moves the group's writes into the batch, where iterators see them.
func (t *transaction) spill() {
	for _, key := range slices.Sorted(maps.Keys(t.group.written)) {
		value := t.group.written[key]
		t.writeToBatch(key, value)
		delete(t.group.prefetched, key)
		if table(key[1]).isCached() {
			t.updateCache(key, value)
		}
	}
	clear(t.group.written)
}

func (t *transaction) writeToBatch(key string, value []byte) {
	if value == nil {
		abortOnError(t.batch.Delete([]byte(key), nil))
	} else {
		abortOnError(t.batch.Set([]byte(key), value, nil))
	}
}
