package mountstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quillfern/snapws/internal/format/id"
)

// CopyResponses durably stores the keyed responses of one mount under another too.
func (s *Store) CopyResponses(from, to id.Mount) error {
	prefix := makeKey(from, tagResponse, "")
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: makeKey(from, tagResponse+1, "")})
	if err != nil {
		return err
	}
	if iterator.First() {
		err = s.write(Synced, func(batch *pebble.Batch) (err error) {
			for valid := true; valid && err == nil; valid = iterator.Next() {
				err = batch.Set(makeKey(to, tagResponse, string(iterator.Key()[len(prefix):])), iterator.Value(), nil)
			}
			return errors.Join(err, iterator.Error())
		})
	}
	return errors.Join(err, iterator.Close())
}
