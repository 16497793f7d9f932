package pack

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// maxShardCount is the limit of Reed-Solomon codes over GF(2^8).
const maxShardCount = 256

// Layout is the immutable part of a catalog record: one encoding of one pack.
type Layout struct {
	PackID id.Pack
	ID     id.Layout
	// FrameBytes is the length of the frames, and so the offset of the index.
	FrameBytes int
	ChunkCount int
	// DataShards is 1 and ParityShards is 0 for a replicated pack.
	DataShards, ParityShards int
}

// ParseLayout validates a catalog record.
func ParseLayout(record *pb.Pack) (Layout, error) {
	packID, packErr := id.FromBytes[id.Pack](record.GetId())
	layoutID, layoutErr := id.FromBytes[id.Layout](record.GetLayoutId())
	layout := Layout{
		PackID: packID, ID: layoutID, FrameBytes: int(record.GetSize()), ChunkCount: int(record.GetChunkCount()),
		DataShards: int(record.GetDataShards()), ParityShards: int(record.GetParityShards()),
	}
	isValid := packErr == nil && layoutErr == nil &&
		layout.ChunkCount > 0 && layout.ChunkCount <= MaxChunkCount &&
		layout.FrameBytes > 0 && layout.FrameBytes <= MaxSize-GetIndexSize(layout.ChunkCount) &&
		layout.DataShards > 0 && (!layout.IsReplicated() || layout.ParityShards == 0) && layout.CountShards() <= maxShardCount
	for _, shard := range record.GetShards() {
		isValid = isValid && int(shard.GetIndex()) < layout.CountShards()
	}
	if !isValid {
		return Layout{}, apierror.New(apierror.InvalidArgument, "pack record {%v} is invalid", record)
	}
	return layout, nil
}

// ToProto returns a catalog record with the given shards.
func (l Layout) ToProto(shards []*pb.Shard) *pb.Pack {
	return &pb.Pack{
		Id: l.PackID.Bytes(), LayoutId: l.ID.Bytes(), Size: int64(l.FrameBytes), ChunkCount: uint32(l.ChunkCount),
		DataShards: uint32(l.DataShards), ParityShards: uint32(l.ParityShards), Shards: shards,
	}
}

// Derive returns a new layout of the same pack that survives the loss of failureCount of its dataShards + failureCount holders.
func (l Layout) Derive(dataShards, failureCount int) Layout {
	l.ID, l.DataShards, l.ParityShards = id.New[id.Layout](), dataShards, failureCount
	if l.IsReplicated() {
		l.ParityShards = 0
	}
	return l
}

// IsReplicated reports whether every holder has the whole pack.
func (l Layout) IsReplicated() bool { return l.DataShards == 1 }

// CountShards returns the number of distinct shards.
func (l Layout) CountShards() int { return l.DataShards + l.ParityShards }

// GetPackSize returns the length of the frames and the index.
func (l Layout) GetPackSize() int { return l.FrameBytes + GetIndexSize(l.ChunkCount) }

// GetShardSize returns the length of each shard's data. Data shard i starts at pack offset i * GetShardSize().
func (l Layout) GetShardSize() int { return (l.GetPackSize() + l.DataShards - 1) / l.DataShards }

// GetShardHeader returns the header of the shard at index.
func (l Layout) GetShardHeader(index uint32) ShardHeader {
	return ShardHeader{ID: ShardID{Layout: l.ID, Index: index}, PackID: l.PackID, DataSize: l.GetShardSize()}
}

// EncodeShards returns the data of every shard of the pack in data. The results alias data,
// and may use its spare capacity.
func (l Layout) EncodeShards(data []byte) ([][]byte, error) {
	if l.IsReplicated() {
		return [][]byte{data}, nil
	}
	codec, err := l.getCodec()
	if err != nil {
		return nil, err
	}
	shards, err := codec.Split(data)
	if err != nil {
		return nil, fmt.Errorf("split pack %s: %w", l.PackID, err)
	}
	return shards, codec.Encode(shards)
}

// ReconstructRange fills destination with a range of the data shard at index. ranges has
// CountShards elements: the same range of at least DataShards other shards, and nil elsewhere.
func (l Layout) ReconstructRange(ranges [][]byte, index int, destination []byte) error {
	codec, err := l.getCodec()
	if err != nil {
		return err
	}
	required := make([]bool, len(ranges))
	required[index], ranges[index] = true, destination[:0]
	err = codec.ReconstructSome(ranges, required)
	ranges[index] = nil
	return err
}

// codecs maps [2]int{DataShards, ParityShards} to a codec, which caches its inverted matrices.
// A cluster uses about one shape for each size that it has had.
var codecs sync.Map

func (l Layout) getCodec() (reedsolomon.Encoder, error) {
	shape := [2]int{l.DataShards, l.ParityShards}
	if codec, ok := codecs.Load(shape); ok {
		return codec.(reedsolomon.Encoder), nil
	}
	codec, err := reedsolomon.New(l.DataShards, l.ParityShards, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return nil, fmt.Errorf("create a codec for %d data and %d parity shards: %w", l.DataShards, l.ParityShards, err)
	}
	codecs.Store(shape, codec)
	return codec, nil
}
