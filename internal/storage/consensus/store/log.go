package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

// logStateKey holds the log's bounds. Entries beyond them are leftovers and are never read.
var logStateKey = []byte("h")

func encodeEntryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'e'}, index) }

// findLogTableEnd puts the deleted range, the retained entries and logStateKey into separate tables. A table that
// spanned two of them would overlap the whole retained log, which each compaction would then write again.
func (s *Store) findLogTableEnd(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	for _, endKey := range [][]byte{encodeEntryKey(s.deletedIndex.Load() + 1), logStateKey} {
		if bytes.Compare(startKey, endKey) < 0 {
			return pebble.SpanPolicy{}, endKey, nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

// ReadLogState returns the State of the last durable write.
func (s *Store) ReadLogState() (*pb.LogState, error) {
	state := &pb.LogState{}
	return state, readRecord(s.log, logStateKey, state)
}

// ReadEntries implements replica.EntryReader.
func (s *Store) ReadEntries(low, high, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	iterator, err := s.log.NewIter(&pebble.IterOptions{LowerBound: encodeEntryKey(low), UpperBound: encodeEntryKey(high)})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	var byteCount uint64
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if len(iterator.Key()) > len(encodeEntryKey(0)) {
			continue // A part of an entry that was replaced.
		}
		encoded, splitBytes := parseEntryValue(iterator.Value())
		if byteCount += uint64(len(encoded)) + splitBytes; len(entries) > 0 && byteCount > maxBytes {
			break
		}
		entry := &raftpb.Entry{}
		if err := proto.Unmarshal(encoded, entry); err != nil {
			return nil, s.reportCorruption(fmt.Errorf("decode log entry %d: %w", low+uint64(len(entries)), err))
		}
		if entry.GetIndex() != low+uint64(len(entries)) {
			break
		}
		if splitBytes > 0 {
			var isComplete bool
			if entry.Data, isComplete = readParts(iterator, splitBytes); iterator.Error() != nil {
				break
			} else if !isComplete {
				return nil, s.reportCorruption(fmt.Errorf("a part of log entry %d is missing", entry.GetIndex()))
			}
		}
		entries = append(entries, entry)
	}
	if len(entries) == 0 && iterator.Error() == nil { // Close returns the iterator's error.
		return nil, s.reportCorruption(fmt.Errorf("log entry %d is missing", low))
	}
	return entries, nil
}

// WriteLog makes the entries and the state of writes durable, atomically and with one fsync. After
// an error the log's content is unknown, and the node must stop.
func (s *Store) WriteLog(writes []*replica.Write) error {
	if len(writes) == 0 {
		return nil
	}
	batch := s.newLogBatch(writes)
	defer batch.Close()
	for _, write := range writes {
		for _, entry := range write.Entries {
			if len(entry.GetData()) > maxUnsplitBytes {
				if err := writeSplitEntry(batch, entry); err != nil {
					return err
				}
				continue
			}
			key := encodeEntryKey(entry.GetIndex())
			operation := batch.SetDeferred(len(key), proto.Size(entry))
			copy(operation.Key, key)
			if _, err := (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend(operation.Value[:0], entry); err != nil {
				return err
			}
			if err := operation.Finish(); err != nil {
				return err
			}
		}
	}
	state := writes[len(writes)-1].State
	if index := state.GetCompacted().GetIndex(); index > s.deletedIndex.Load() {
		if err := batch.DeleteRange(encodeEntryKey(s.deletedIndex.Load()), encodeEntryKey(index+1), nil); err != nil {
			return err
		}
		s.deletedIndex.Store(index)
	}
	if err := writeRecord(batch, logStateKey, state); err != nil {
		return err
	}
	// Unlike Commit, this pair of calls returns a failed fsync as an error.
	if err := s.log.ApplyNoSyncWait(batch, pebble.Sync); err != nil {
		return err
	}
	return batch.SyncWait()
}
