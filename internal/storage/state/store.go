package state

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// maxReusedWrites bounds the map of pending writes that is kept, because clearing a map costs its capacity.
const maxReusedWrites = 24

// A storageFailure is a failed read or write, or a corrupt record. It travels as a panic to the
// exported method, so that inside the package an error value is always a refusal.
type storageFailure struct{ err error }

func abortOnError(err error) {
	if err != nil {
		panic(storageFailure{err})
	}
}

// catchFailure is deferred by every exported method that touches the database.
func catchFailure(err *error) {
	switch value := recover().(type) {
	case nil:
	case storageFailure:
		*err = fmt.Errorf("replicated state: %w", value.err)
	default:
		panic(value)
	}
}

// accessCounts measures work in records, and in the steps of pathglob.Matcher.
type accessCounts struct {
	reads, writes, matchSteps int
	// slicer is nil unless View.SliceReads was called.
	slicer *readSlicer
}

// A store reads the state, for a View or for a transaction.
type store struct {
	reader pebble.Reader
	counts *accessCounts
	// pending, cache and prefetcher are set only during apply. A nil value in pending is a deletion.
	// Point reads see pending writes, and iterators do not.
	pending    map[string][]byte
	cache      *recordCache
	prefetcher *prefetcher
}

// get returns the value of key, which the caller must not modify, or nil.
func (s *store) get(key []byte) []byte {
	s.counts.addRead()
	if value, ok := s.pending[string(key)]; ok {
		return value
	}
	if s.cache != nil {
		if value, isKnown := s.cache.get(key); isKnown {
			return value
		}
	}
	value, isPrefetched := s.prefetcher.get(key)
	if !isPrefetched {
		value = s.read(key)
	}
	if s.cache != nil {
		s.cache.recordRead(key, value)
	}
	return value
}

func (s *store) read(key []byte) []byte {
	value, closer, err := s.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	abortOnError(err)
	value = append([]byte{}, value...)
	abortOnError(closer.Close())
	return value
}

type messagePointer[T any] interface {
	*T
	proto.Message
}

func decodeRecord[T any, P messagePointer[T]](value []byte) P {
	record := P(new(T))
	if err := proto.Unmarshal(value, record); err != nil {
		abortOnError(fmt.Errorf("decode %T: %w", record, err))
	}
	return record
}

// encodeRecord never returns nil.
func encodeRecord(record proto.Message) []byte { return appendRecord([]byte{}, record) }

func appendRecord(buffer []byte, record proto.Message) []byte {
	value, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(buffer, record)
	abortOnError(err)
	return value
}

// getRecord returns nil for a missing key.
func getRecord[T any, P messagePointer[T]](s *store, key []byte) P {
	value := s.get(key)
	if value == nil {
		return nil
	}
	return decodeRecord[T, P](value)
}

func (s *store) openIterator(lower, upper []byte) *pebble.Iterator {
	iterator, err := s.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	abortOnError(err)
	return iterator
}

// mayHaveKey is false only if get would return nil. iterator must cover key, and be newer than the last flush.
func (s *store) mayHaveKey(iterator *pebble.Iterator, key []byte) bool {
	isStored := iterator.SeekGE(key) && bytes.Equal(iterator.Key(), key)
	abortOnError(iterator.Error())
	return isStored || s.pending[string(key)] != nil
}

// closeIterator also reports the error that ended an iteration early.
func closeIterator(iterator *pebble.Iterator) { abortOnError(iterator.Close()) }

func getValue(iterator *pebble.Iterator) []byte {
	value, err := iterator.ValueAndErr()
	abortOnError(err)
	return value
}

// scan iterates over the records whose keys are prefix and a suffix of at least start.
// It yields suffixes and values, which are valid for one iteration.
func (s *store) scan(prefix, start []byte) iter.Seq2[[]byte, []byte] {
	return s.scanRange(prefix, slices.Concat(prefix, start), getPrefixEnd(prefix), (*pebble.Iterator).First, (*pebble.Iterator).Next)
}

// scanBackward is scan in descending order, over the suffixes below end.
func (s *store) scanBackward(prefix, end []byte) iter.Seq2[[]byte, []byte] {
	return s.scanRange(prefix, prefix, slices.Concat(prefix, end), (*pebble.Iterator).Last, (*pebble.Iterator).Prev)
}

func (s *store) scanRange(prefix, lower, upper []byte, begin, step func(*pebble.Iterator) bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(suffix, value []byte) bool) {
		iterator := s.openIterator(lower, upper)
		defer closeIterator(iterator)
		for valid := begin(iterator); valid; valid = step(iterator) {
			s.counts.addRead()
			if !yield(iterator.Key()[len(prefix):], getValue(iterator)) {
				return
			}
		}
	}
}

func (s *store) getGlobal() *pb.GlobalRecord {
	global := getRecord[pb.GlobalRecord](s, makeKey(tableGlobal))
	if global == nil {
		return &pb.GlobalRecord{FormatVersion: format.StateVersion1, RetentionNs: int64(DefaultRetention), LeaseTtlNs: int64(DefaultLeaseTTL)}
	}
	abortOnError(checkSupported(global.FormatVersion))
	return global
}

// A transaction applies one log entry. It buffers its writes, so that a refusal writes nothing.
type transaction struct {
	store
	batch      *pebble.Batch
	membership *pb.Membership
	// global has the entry's index and clock.
	global *pb.GlobalRecord
	// rowWrites holds the writes to tableRow, whose point reads do not see them. Pebble inserts them
	// several times faster in their own order, which is path order, than in that of a map.
	rowWrites *pebble.Batch
	// clearedPrefixes are deleted after the pending writes.
	clearedPrefixes [][]byte
}

func (t *transaction) set(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	t.pending[string(key)] = value
}

func (t *transaction) setRecord(key []byte, record proto.Message) { t.set(key, encodeRecord(record)) }

func (t *transaction) delete(key []byte) {
	if table(key[1]) == tableRow {
		abortOnError(t.rowWrites.Delete(key, nil))
	} else {
		t.pending[string(key)] = nil
	}
}

// deletePrefix takes effect at the next flush.
func (t *transaction) deletePrefix(prefix []byte) {
	t.clearedPrefixes = append(t.clearedPrefixes, bytes.Clone(prefix))
}

// flush moves the buffered writes into the batch.
func (t *transaction) flush() {
	t.counts.writes += len(t.pending) + int(t.rowWrites.Count()) + len(t.clearedPrefixes)
	abortOnError(t.batch.Apply(t.rowWrites, nil))
	var key []byte
	for keyText, value := range t.pending {
		if key = append(key[:0], keyText...); value == nil {
			abortOnError(t.batch.Delete(key, nil))
		} else {
			abortOnError(t.batch.Set(key, value, nil))
		}
		t.cache.recordWrite(key, value)
		t.prefetcher.recordWrite(key)
	}
	for _, prefix := range t.clearedPrefixes {
		t.cache.evictPrefix(t.batch, prefix)
		t.prefetcher.recordPrefixDeletion()
		abortOnError(t.batch.DeleteRange(prefix, getPrefixEnd(prefix), nil))
	}
	t.discard()
}

// discard drops the writes since the last flush.
func (t *transaction) discard() {
	t.rowWrites.Reset()
	if t.clearedPrefixes = nil; t.pending == nil || len(t.pending) > maxReusedWrites {
		t.pending = make(map[string][]byte, maxReusedWrites)
	} else {
		clear(t.pending)
	}
}
