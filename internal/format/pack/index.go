package pack

import (
	"fmt"
	"math/bits"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
)

// An index is: magic, version, pack ID, one entry per chunk in pack order, and the BLAKE3 hash of all that.
// An entry is: chunk hash, chunk size, and the length of the frame that the chunk starts, or 0.
const (
	indexMagic      = "SWPI"
	indexHeaderSize = len(indexMagic) + 4 + id.Size
	entrySize       = chunk.HashSize + 4 + 4
)

// GetIndexSize returns the length of the index of a pack with chunkCount chunks.
func GetIndexSize(chunkCount int) int { return indexHeaderSize + chunkCount*entrySize + chunk.HashSize }

// Location says where a chunk is in a pack.
type Location struct {
	FrameOffset, FrameLength uint32
	// ChunkOffset is the offset of the chunk in the decoded frame.
	ChunkOffset uint32
}

// Index lists the chunks of a pack. It is immutable.
type Index struct {
	entries   []byte
	locations []Location
	// slots is a hash table with linear probing. A slot holds a position plus 1, or 0.
	// It takes 4 to 8 bytes per chunk where a map takes about 60, so the index cache holds twice as many packs.
	slots []uint16
}

// ParseIndex validates the index of the pack that layout describes. The result keeps data.
func ParseIndex(layout Layout, data []byte) (*Index, error) {
	describeCorruption := func(format string, arguments ...any) error {
		return fmt.Errorf("%w: index of pack %s %s", chunk.ErrCorrupt, layout.PackID, fmt.Sprintf(format, arguments...))
	}
	if len(data) != GetIndexSize(layout.ChunkCount) {
		return nil, describeCorruption("has %d bytes, expected %d", len(data), GetIndexSize(layout.ChunkCount))
	}
	body, checksum := data[:len(data)-chunk.HashSize], data[len(data)-chunk.HashSize:]
	if string(body[:len(indexMagic)]) != indexMagic || chunk.ComputeHash(body) != chunk.Hash(checksum) {
		return nil, describeCorruption("does not match its checksum")
	}
	if err := checkVersion("pack "+layout.PackID.String(), byteOrder.Uint32(body[len(indexMagic):])); err != nil {
		return nil, err
	}
	if packID := id.Pack(body[indexHeaderSize-id.Size:]); packID != layout.PackID {
		return nil, describeCorruption("belongs to pack %s", packID)
	}

	index := &Index{
		entries: body[indexHeaderSize:], locations: make([]Location, layout.ChunkCount),
		slots: make([]uint16, 1<<bits.Len(uint(2*layout.ChunkCount))),
	}
	var location Location
	frameEnd := 0
	for position := range index.locations {
		if frameLength := byteOrder.Uint32(index.entries[(position+1)*entrySize-4:]); frameLength != 0 {
			location = Location{FrameOffset: uint32(frameEnd), FrameLength: frameLength}
			frameEnd += int(frameLength)
		}
		ref := index.GetRef(position)
		if location.FrameLength == 0 || location.FrameLength > chunk.MaxEncodedSize || ref.Size <= 0 || int(location.ChunkOffset)+ref.Size > chunk.MaxSize {
			return nil, describeCorruption("has an invalid entry at position %d", position)
		}
		index.locations[position] = location
		location.ChunkOffset += uint32(ref.Size)
		index.slots[index.findSlot(ref.Hash)] = uint16(position + 1)
	}
	if frameEnd != layout.FrameBytes {
		return nil, describeCorruption("lists %d bytes of frames, expected %d", frameEnd, layout.FrameBytes)
	}
	return index, nil
}

// Len returns the number of chunks.
func (x *Index) Len() int { return len(x.locations) }

// GetRef returns the chunk at position.
func (x *Index) GetRef(position int) chunk.Ref {
	entry := x.entries[position*entrySize:]
	return chunk.Ref{Hash: chunk.Hash(entry), Size: int(byteOrder.Uint32(entry[chunk.HashSize:]))}
}

// GetLocation returns where the chunk at position is.
func (x *Index) GetLocation(position int) Location { return x.locations[position] }

// Find returns the position of the chunk with hash.
func (x *Index) Find(hash chunk.Hash) (int, bool) {
	value := int(x.slots[x.findSlot(hash)])
	return value - 1, value != 0
}

// GetMemorySize returns the bytes of memory that the index keeps.
func (x *Index) GetMemorySize() int { return cap(x.entries) + 12*len(x.locations) + 2*len(x.slots) }

// findSlot returns the slot that holds hash, or the empty slot where it belongs.
func (x *Index) findSlot(hash chunk.Hash) int {
	mask := len(x.slots) - 1
	for slot := int(byteOrder.Uint32(hash[:])) & mask; ; slot = (slot + 1) & mask {
		value := int(x.slots[slot])
		if value == 0 || chunk.Hash(x.entries[(value-1)*entrySize:]) == hash {
			return slot
		}
	}
}
