package mountstore

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quillfern/snapws/internal/format/id"
)

// A power loss can undo a backend's removal of a snapshot, which is not synced. Without a tombstone the
// next start could not tell such a snapshot from unsaved work whose record is lost, and would keep it forever.

// tombstoneLifetime is far longer than the kernel delays a write.
const tombstoneLifetime = 10 * time.Minute

func makeTombstonePrefix(instant time.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte{tombstonePrefix}, uint64(instant.Unix()))
}

// addTombstone also prunes the old tombstones, once in each lifetime.
func (s *Store) addTombstone(batch *pebble.Batch, mountID id.Mount, now time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.prunedTime) > tombstoneLifetime {
		s.prunedTime = now
		if err := batch.DeleteRange([]byte{tombstonePrefix}, makeTombstonePrefix(now.Add(-tombstoneLifetime)), nil); err != nil {
			return err
		}
	}
	return batch.Set(append(makeTombstonePrefix(now), mountID[:]...), nil, nil)
}

// LoadTombstones returns the mounts that were deleted recently.
func (s *Store) LoadTombstones() (map[id.Mount]bool, error) {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: []byte{tombstonePrefix}, UpperBound: []byte{tombstonePrefix + 1}})
	if err != nil {
		return nil, err
	}
	tombstones := map[id.Mount]bool{}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		var mountID id.Mount
		key := iterator.Key()
		mountID, err = id.FromBytes[id.Mount](key[max(len(key)-id.Size, 0):])
		tombstones[mountID] = true
	}
	return tombstones, errors.Join(err, iterator.Close())
}
