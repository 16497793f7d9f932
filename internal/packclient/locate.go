package packclient

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/proto/pb"
)

// LocatePacks returns the pack of the workspace that has each of refs, without reading it. The result
// lacks the chunks that are inline. Collection may drop a pack at any time. It makes one attempt.
func (c *Client) LocatePacks(ctx context.Context, workspaceID id.Workspace, minIndex uint64, refs []chunk.Ref) (map[chunk.Hash]*pb.Pack, error) {
	packs := make(map[chunk.Hash]*pb.Pack, len(refs))
	for refs := range slices.Chunk(refs, MaxResolveCount) {
		batch := &readBatch{
			client: c, workspaceID: workspaceID, minIndex: minIndex, refs: refs,
			isDelivered: make([]bool, len(refs)), deliver: func([]chunk.Content) error { return nil },
		}
		response, err := batch.resolveChunks(ctx)
		if err != nil {
			return nil, err
		}
		for index, number := range response.GetPackNumbers() {
			if index < len(refs) && number > 0 && int(number) <= len(response.GetPacks()) {
				packs[refs[index].Hash] = response.GetPacks()[number-1]
			}
		}
	}
	return packs, nil
}
