package mountstore

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

func makeCachedNameKey(name string, workspaceID []byte) []byte {
	return append([]byte(cachedNamePrefix+name+"\x00"), workspaceID...)
}

// AddCachedName durably stores record, unless its name and workspace are stored with the same fence index.
func (s *Store) AddCachedName(record *pb.CachedName) error {
	key := makeCachedNameKey(record.GetName(), record.GetWorkspaceId())
	// A write is readable before it is synced, so a concurrent call must wait for it.
	_, err, _ := s.cachedNameWrites.Do(string(key), func() (any, error) { return nil, s.writeCachedName(key, record) })
	return err
}

func (s *Store) writeCachedName(key []byte, record *pb.CachedName) error {
	stored := &pb.CachedName{}
	value, err := s.get(key)
	if value != nil && proto.Unmarshal(value, stored) == nil && stored.GetFenceIndex() == record.GetFenceIndex() {
		return nil
	}
	if err := cmp.Or(err, s.CheckSpace(0)); err != nil {
		return err
	}
	return s.write(Synced, func(batch *pebble.Batch) error { return setMessage(batch, key, record) })
}

// ListCachedNames returns the record of each workspace that had this name.
func (s *Store) ListCachedNames(name string) ([]*pb.CachedName, error) {
	return s.readCachedNames(makeCachedNameKey(name, nil))
}

// PruneCachedNames keeps the newest maxCount records that isObsolete does not accept.
func (s *Store) PruneCachedNames(maxCount int, isObsolete func(*pb.CachedName) bool) error {
	records, err := s.readCachedNames([]byte(cachedNamePrefix))
	slices.SortFunc(records, func(a, b *pb.CachedName) int { return cmp.Compare(b.GetRecordedNs(), a.GetRecordedNs()) })
	var pruned []*pb.CachedName
	for index, record := range records {
		if index-len(pruned) >= maxCount || isObsolete(record) {
			pruned = append(pruned, record)
		}
	}
	if err != nil || len(pruned) == 0 {
		return err
	}
	if err := s.CheckSpace(0); err != nil {
		return err
	}
	return s.write(Deferred, func(batch *pebble.Batch) (err error) {
		for _, record := range pruned {
			err = errors.Join(err, batch.Delete(makeCachedNameKey(record.GetName(), record.GetWorkspaceId()), nil))
		}
		return err
	})
}

func (s *Store) readCachedNames(prefix []byte) (records []*pb.CachedName, _ error) {
	end := slices.Clone(prefix)
	end[len(end)-1]++
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: end})
	if err != nil {
		return nil, err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		record := &pb.CachedName{}
		records, err = append(records, record), proto.Unmarshal(iterator.Value(), record)
	}
	return records, errors.Join(err, iterator.Close())
}
