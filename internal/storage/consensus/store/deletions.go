package store

import "github.com/cockroachdb/pebble/v2"

// maxUnflushedDeletions bounds the deleted keys in the memtable. An iterator steps over each of them, and only a flush drops them.
const maxUnflushedDeletions = 1 << 14

// A deletionFlusher flushes a database after maxUnflushedDeletions point deletions. It belongs to the database's writer.
type deletionFlusher struct {
	isShortLived  func(key []byte) bool
	deletionCount int
	// flushed is closed when the last flush that flushIfDue started has ended.
	flushed <-chan struct{}
}

func (f *deletionFlusher) countDeletions(batch *pebble.Batch) error {
	reader := batch.Reader()
	for {
		kind, key, _, ok, err := reader.Next()
		if !ok {
			return err
		}
		if kind == pebble.InternalKeyKindDelete && (f.isShortLived == nil || !f.isShortLived(key)) {
			f.deletionCount++
		}
	}
}

// flushIfDue runs one flush at a time. Each allocates a memtable, and several behind a slow disk would stall writes.
func (f *deletionFlusher) flushIfDue(database *pebble.DB) (err error) {
	if f.deletionCount < maxUnflushedDeletions {
		return nil
	}
	if f.flushed != nil {
		select {
		case <-f.flushed:
		default:
			return nil
		}
	}
	f.deletionCount = 0
	f.flushed, err = database.AsyncFlush()
	return err
}
