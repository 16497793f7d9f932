package packstore

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// ListLostChunks returns those of hashes that the workspace has neither inline nor in a pack that can be rebuilt.
// A pack whose index cannot be loaded counts as lost, because a false positive costs only an upload.
func (s *Store) ListLostChunks(ctx context.Context, workspaceID id.Workspace, hashes []chunk.Hash) (lost []chunk.Hash, _ error) {
	release, err := s.admission.resolves.admitRequest(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	var packed []chunk.Hash
	records, err := readCatalog(s, func(catalog Catalog) ([]*pb.Pack, error) {
		for _, hash := range hashes {
			if data, err := catalog.GetInlineChunk(workspaceID, hash); err != nil {
				return nil, err
			} else if data == nil {
				packed = append(packed, hash)
			}
		}
		return catalog.ListWorkspacePacks(workspaceID)
	})
	if err != nil {
		return nil, err
	}
	search, membership := newChunkSearch(packed), s.config.Replica.GetMembership()
	records = slices.DeleteFunc(records, func(record *pb.Pack) bool { return redundancy.IsLost(membership, record) })
	s.searchPacks(ctx, search, records, func(int, *pb.Pack, pack.Location) {})
	for _, index := range search.missing {
		lost = append(lost, packed[index])
	}
	return lost, ctx.Err()
}
