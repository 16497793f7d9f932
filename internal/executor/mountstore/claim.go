package mountstore

import "github.com/cockroachdb/pebble/v2"

// A claim records that a repeat of Mount has reported a mount, so that a cancellation of the first call must not remove it.
// Its key has the mount's public ID, which outlasts a rebase, and its writes need not be serialized with the mount's others.

func makeClaimKey(publicID string) string { return claimPrefix + publicID }

// AddClaim durably stores the claim of a mount, unless it has one.
func (s *Store) AddClaim(publicID string) error {
	if isClaimed, err := s.HasClaim(publicID); isClaimed || err != nil {
		return err
	}
	return s.set(makeClaimKey(publicID), "1")
}

// HasClaim reports whether a mount has a claim.
func (s *Store) HasClaim(publicID string) (bool, error) {
	value, err := s.get([]byte(makeClaimKey(publicID)))
	return value != nil, err
}

// DeleteClaim deletes the claim of a mount that has ended, if it has one.
func (s *Store) DeleteClaim(publicID string) error {
	if isClaimed, err := s.HasClaim(publicID); !isClaimed {
		return err
	}
	return s.write(Deferred, func(batch *pebble.Batch) error { return batch.Delete([]byte(makeClaimKey(publicID)), nil) })
}
