package mountstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// The saved paths of a large pending commit are stored in pages, so that they are never all in memory.
// The synced write of the commit makes its pages durable. Pages that no commit counts are overwritten or go with the mount.

func makePageKey(mountID id.Mount, index uint32) []byte {
	return binary.BigEndian.AppendUint32(makeKey(mountID, tagPendingPage, ""), index)
}

// SetPendingPage stores a page with a Deferred write, and returns its size.
func (s *Store) SetPendingPage(mountID id.Mount, index uint32, savedPaths []*pb.SavedPath) (byteCount int, err error) {
	value, err := proto.Marshal(&pb.PendingCommit{SavedPaths: savedPaths})
	if err == nil {
		err = s.CheckSpace(len(value))
	}
	if err != nil {
		return 0, err
	}
	return len(value), s.write(Deferred, func(batch *pebble.Batch) error {
		return errors.Join(s.raiseVersion(pagedFormatVersion), s.setValue(batch, makePageKey(mountID, index), value))
	})
}

func (s *Store) deletePendingPages(batch *pebble.Batch, mountID id.Mount) error {
	start, end := makeKey(mountID, tagPendingPage, ""), makeKey(mountID, tagPendingPage+1, "")
	err := batch.DeleteRange(start, end, nil)
	if err != nil || s.version.Load() < piecesFormatVersion {
		return err
	}
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		err = deletePieces(batch, iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

// GetPendingPage returns a page, which must exist.
func (s *Store) GetPendingPage(mountID id.Mount, index uint32) ([]*pb.SavedPath, error) {
	value, err := s.getValue(makePageKey(mountID, index))
	if err != nil {
		return nil, err
	}
	if value == nil {
		return nil, fmt.Errorf("the mount store %q lacks page %d of the pending commit of mount %s", s.directory, index, mountID)
	}
	page := &pb.PendingCommit{}
	err = proto.Unmarshal(value, page)
	return page.GetSavedPaths(), err
}
