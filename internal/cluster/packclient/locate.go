package packclient

import (
	"context"
	"errors"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

// LocatePacks returns the pack of the workspace that has each of refs, without reading it. The result
// lacks the chunks that are inline. Collection may drop a pack at any time. It makes one attempt.
func (c *Client) LocatePacks(ctx context.Context, workspaceID id.Workspace, minIndex uint64, refs []chunk.Ref) (map[chunk.Hash]*pb.Pack, error) {
	packs := make(map[chunk.Hash]*pb.Pack, len(refs))
	for refs := range slices.Chunk(refs, MaxResolveCount) {
		batch := c.newReadBatch(workspaceID, minIndex, refs, func([]chunk.Content) error { return nil })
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

var errInvalidLocations = apierror.New(apierror.Unavailable, "storage returned invalid chunk locations")

// Location is where storage had a chunk when it was asked. The chunk may move at any time. The zero value is unknown.
type Location struct {
	pack.Location
	reader *packReader
}

// Frame identifies chunks that were compressed together.
type Frame struct {
	Pack   id.Pack
	Offset uint32
}

// IsKnown reports whether the other methods may be called.
func (l Location) IsKnown() bool { return l.reader != nil }

// GetFrame returns the chunk's frame.
func (l Location) GetFrame() Frame { return Frame{l.reader.layout.PackID, l.FrameOffset} }

// ListHolders returns the members that have the start of the frame as it is, those of the client's zone first.
func (l Location) ListHolders() []*pb.Member {
	direct, _ := l.reader.splitHolders(l.reader.orderHolders(), l.FrameOffset/uint32(l.reader.layout.GetShardSize()))
	return direct
}

func (l Location) getFrameEnd() int { return int(l.FrameOffset) + int(l.FrameLength) }

func (c *Client) newReadBatch(workspaceID id.Workspace, minIndex uint64, refs []chunk.Ref, deliver DeliverFrameFunc) *readBatch {
	return &readBatch{client: c, workspaceID: workspaceID, minIndex: minIndex, refs: refs, isDelivered: make([]bool, len(refs)), deliver: deliver}
}

// LocateChunks returns a location for each of at most MaxResolveCount distinct refs. An inline chunk
// has none, and most of those are delivered instead. It makes one attempt.
func (c *Client) LocateChunks(ctx context.Context, workspaceID id.Workspace, minIndex uint64, refs []chunk.Ref, deliver DeliverFrameFunc) ([]Location, error) {
	locations, err := c.newReadBatch(workspaceID, minIndex, refs, deliver).locateChunks(ctx)
	return locations, unwrapDeliveryError(err)
}

// ReadLocated delivers those of refs whose location is known, without asking where they are. It tries each
// holder once, and first the member with the ID firstHolder. After an error, ReadFrames finds chunks that have moved.
func (c *Client) ReadLocated(ctx context.Context, refs []chunk.Ref, locations []Location, firstHolder uint64, deliver DeliverFrameFunc) error {
	return unwrapDeliveryError(c.newReadBatch(id.Workspace{}, 0, refs, deliver).readLocated(ctx, locations, firstHolder))
}

func unwrapDeliveryError(err error) error {
	if failure, ok := errors.AsType[deliveryError](err); ok {
		return failure.cause
	}
	return err
}

func (b *readBatch) locateChunks(ctx context.Context) ([]Location, error) {
	response, err := b.resolveChunks(ctx)
	if err != nil {
		return nil, err
	}
	readers := make([]*packReader, len(response.GetPacks()))
	for index, record := range response.GetPacks() {
		if readers[index], err = b.client.newPackReader(response.GetMembership(), record); err != nil {
			return nil, err
		}
	}
	for _, list := range [][]uint32{response.GetPackNumbers(), response.GetFrameOffsets(), response.GetFrameLengths(), response.GetChunkOffsets()} {
		if len(list) != len(b.refs) {
			return nil, errInvalidLocations
		}
	}
	locations := make([]Location, len(b.refs))
	for index, packNumber := range response.GetPackNumbers() {
		if int(packNumber) > len(readers) {
			return nil, errInvalidLocations
		} else if packNumber == 0 {
			continue
		}
		location := Location{reader: readers[packNumber-1], Location: pack.Location{
			FrameOffset: response.FrameOffsets[index], FrameLength: response.FrameLengths[index], ChunkOffset: response.ChunkOffsets[index],
		}}
		if location.FrameLength > chunk.MaxEncodedSize || location.getFrameEnd() > location.reader.layout.FrameBytes {
			return nil, errInvalidLocations
		}
		locations[index] = location
	}
	return locations, nil
}
