// Package pack defines the pack format and the shard files that store a pack.
//
// A pack is an immutable byte string: frames, then an index. A frame is
// chunk.Encode of consecutive chunks whose total is at most chunk.MaxSize, so
// small files compress together and any chunk costs at most one frame to read.
//
// A Layout cuts that byte string into k contiguous data shards and adds
// Reed-Solomon parity shards. With k = 1 every shard is a whole replica.
package pack

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
)

const (
	// MaxSize bounds a pack, index included.
	MaxSize = 32 << 20
	// MaxChunkCount bounds the chunks of a pack, and so its index.
	MaxChunkCount = 32768

	formatVersion = 1
)

// ErrNewerFormat reports an intact pack or shard that a newer build wrote.
var ErrNewerFormat = errors.New("unsupported format version")

var byteOrder = binary.LittleEndian

func checkVersion(kind string, version uint32) error {
	if version != formatVersion {
		return fmt.Errorf("%w: %s has version %d, and this build reads version %d", ErrNewerFormat, kind, version, formatVersion)
	}
	return nil
}

// Builder assembles a pack in memory. The caller keeps it within MaxSize and MaxChunkCount.
type Builder struct {
	data    []byte
	entries []byte
}

// NewBuilder returns a Builder that appends to buffer[:0].
func NewBuilder(buffer []byte) *Builder { return &Builder{data: buffer[:0]} }

// AddFrame appends encoded, which is chunk.Encode of the concatenated content of refs.
func (b *Builder) AddFrame(refs []chunk.Ref, encoded []byte) {
	b.data = append(b.data, encoded...)
	frameLength := len(encoded)
	for _, ref := range refs {
		b.entries = append(b.entries, ref.Hash[:]...)
		b.entries = byteOrder.AppendUint32(b.entries, uint32(ref.Size))
		b.entries = byteOrder.AppendUint32(b.entries, uint32(frameLength))
		frameLength = 0
	}
}

// Finish appends the index. It returns the pack and a replicated layout for it, both with new IDs.
func (b *Builder) Finish() (Layout, []byte) { return b.finishAs(newPackID()) }

func (b *Builder) finishAs(packID id.Pack) (Layout, []byte) {
	layout := Layout{
		PackID: packID, ID: id.New[id.Layout](),
		FrameBytes: len(b.data), ChunkCount: len(b.entries) / entrySize, DataShards: 1,
	}
	data := append(appendIndexHeader(b.data, packID), b.entries...)
	checksum := chunk.ComputeHash(data[layout.FrameBytes:])
	return layout, append(data, checksum[:]...)
}

// ExtractChunk returns the verified chunk at offset in a decoded frame.
func ExtractChunk(frame []byte, offset int, ref chunk.Ref) ([]byte, error) {
	end := offset + ref.Size
	if end > len(frame) {
		return nil, fmt.Errorf("%w: chunk %s ends at offset %d of a frame of %d bytes", chunk.ErrCorrupt, ref.Hash, end, len(frame))
	}
	return frame[offset:end:end], chunk.Verify(ref.Hash, frame[offset:end])
}

// Walk verifies a whole pack and calls visit for each chunk in order. visit must not keep content.
func Walk(layout Layout, data []byte, visit func(ref chunk.Ref, content []byte) error) error {
	if len(data) != layout.GetPackSize() {
		return fmt.Errorf("%w: pack %s has %d bytes, expected %d", chunk.ErrCorrupt, layout.PackID, len(data), layout.GetPackSize())
	}
	index, err := ParseIndex(layout, data[layout.FrameBytes:])
	if err != nil {
		return err
	}
	buffer := make([]byte, chunk.MaxSize)
	var frame []byte
	for position := range index.Len() {
		ref, location := index.GetRef(position), index.GetLocation(position)
		if location.ChunkOffset == 0 {
			if frame, err = chunk.Decode(buffer, data[location.FrameOffset:][:location.FrameLength]); err != nil {
				return fmt.Errorf("pack %s, frame at offset %d: %w", layout.PackID, location.FrameOffset, err)
			}
		}
		content, err := ExtractChunk(frame, int(location.ChunkOffset), ref)
		if err != nil {
			return fmt.Errorf("pack %s: %w", layout.PackID, err)
		}
		if err := visit(ref, content); err != nil {
			return err
		}
	}
	return nil
}
