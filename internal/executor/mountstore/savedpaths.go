package mountstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// ReadSavedPaths returns a mount's saved paths by path, each with its stored content, as Apply takes them.
func (s *Store) ReadSavedPaths(mountID id.Mount) (map[string]*pb.SavedPath, error) {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: makeKey(mountID, tagSavedPath, ""), UpperBound: makeKey(mountID, tagSavedPath+1, "")})
	if err != nil {
		return nil, err
	}
	savedPaths := map[string]*pb.SavedPath{}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		saved := &pb.SavedPath{}
		err = proto.Unmarshal(iterator.Value(), saved)
		path := string(saved.GetEntry().GetPath())
		if savedPaths[path] = saved; err == nil && saved.GetDiverged() {
			saved.Content, err = s.GetContent(mountID, path)
		}
	}
	return savedPaths, errors.Join(err, iterator.Close())
}
