package packclient

import (
	"context"

	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

// SalvagePack reads a damaged pack frame by frame, and returns the intact frames as a smaller pack with the same ID.
// It returns no data if the index or every frame is unreadable.
func (c *Client) SalvagePack(ctx context.Context, record *pb.Pack) (pack.Layout, []byte, error) {
	reader, err := c.newPackReader(c.cluster.GetMembership(), record)
	if err != nil {
		return pack.Layout{}, nil, err
	}
	index, err := c.ReadIndex(ctx, record)
	if err != nil {
		return pack.Layout{}, nil, ctx.Err()
	}
	layout, data := pack.Salvage(reader.layout.PackID, index, func(offset int, frame []byte) bool {
		return reader.readRange(ctx, reader.orderHolders(), offset, frame) == nil
	})
	return layout, data, ctx.Err()
}
