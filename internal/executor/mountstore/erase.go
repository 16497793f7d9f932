package mountstore

import (
	"context"
	"errors"
)

// EraseDeleted removes from the store's files what ended mounts and finished commits have left there, which includes file contents.
func (s *Store) EraseDeleted(ctx context.Context) error {
	d, allKeys := s.database, [][2][]byte{{{0}, {0xff}}}
	return errors.Join(
		d.primaryEraser.EraseDeleted(ctx, d.DB, allKeys), d.mirrorEraser.EraseDeleted(ctx, d.mirror, allKeys),
		s.filesystem.RemoveAll(s.filesystem.PathJoin(s.directory, salvageDirectoryName)),
	)
}
