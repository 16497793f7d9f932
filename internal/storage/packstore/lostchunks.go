package packstore

import (
	"context"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

// ListLostChunks returns those of hashes that the workspace has neither inline nor in a pack that can be rebuilt.
// A copy that a base may collect, or in a pack whose index cannot be loaded, counts as lost, because a false positive costs only an upload.
func (s *Store) ListLostChunks(ctx context.Context, workspaceID id.Workspace, hashes []chunk.Hash) (lost []chunk.Hash, _ error) {
	release, err := s.admission.resolves.admitRequest(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	var packed []chunk.Hash
	membership := s.config.Replica.GetMembership()
	records, err := readCatalog(s, func(catalog Catalog) (records []*pb.Pack, err error) {
		packed, records, err = catalog.ListRetainedCopies(workspaceID, membership, hashes)
		return records, err
	})
	if err != nil {
		return nil, err
	}
	search := newChunkSearch(packed)
	s.searchPacks(ctx, search, records, func(int, *pb.Pack, pack.Location) {})
	for _, index := range search.missing {
		lost = append(lost, packed[index])
	}
	return lost, ctx.Err()
}
