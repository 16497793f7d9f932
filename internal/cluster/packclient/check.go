package packclient

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

// CheckChunks reads and verifies the chunks at positions, in ascending order, of one pack. ReadChunks may take a chunk from any pack.
func (c *Client) CheckChunks(ctx context.Context, record *pb.Pack, index *pack.Index, positions []int) error {
	reader, err := c.newPackReader(c.cluster.GetMembership(), record)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(wholePackConcurrency)
	for len(positions) > 0 {
		location, count := index.GetLocation(positions[0]), 1
		for count < len(positions) && index.GetLocation(positions[count]).FrameOffset == location.FrameOffset {
			count++
		}
		framePositions := positions[:count]
		positions = positions[count:]
		group.Go(func() error {
			encoded := make([]byte, location.FrameLength)
			return reader.readVerified(func(holders []*pb.Member) error {
				return reader.readRange(ctx, holders, int(location.FrameOffset), encoded)
			}, func() error {
				frame, err := chunk.Decode(make([]byte, chunk.MaxSize), encoded)
				for _, position := range framePositions {
					if err == nil {
						_, err = pack.ExtractChunk(frame, int(index.GetLocation(position).ChunkOffset), index.GetRef(position))
					}
				}
				return err
			})
		})
	}
	return group.Wait()
}
