package pack

import (
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
)

// Salvage returns a pack with packID that has the intact frames of index, or no data if none is intact. readFrame reports whether it filled frame.
func Salvage(packID id.Pack, index *Index, readFrame func(offset int, frame []byte) bool) (Layout, []byte) {
	builder, buffer := NewBuilder(nil), make([]byte, chunk.MaxSize)
	for position := 0; position < index.Len(); {
		location := index.GetLocation(position)
		encoded := make([]byte, location.FrameLength)
		isIntact := readFrame(int(location.FrameOffset), encoded)
		frame, err := chunk.Decode(buffer, encoded)
		var refs []chunk.Ref
		for ; position < index.Len() && index.GetLocation(position).FrameOffset == location.FrameOffset; position++ {
			if refs = append(refs, index.GetRef(position)); err == nil {
				_, err = ExtractChunk(frame, int(index.GetLocation(position).ChunkOffset), index.GetRef(position))
			}
		}
		if isIntact && err == nil {
			builder.AddFrame(refs, encoded)
		}
	}
	if len(builder.entries) == 0 {
		return Layout{}, nil
	}
	return builder.finishAs(packID)
}
