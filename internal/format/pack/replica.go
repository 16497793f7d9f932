package pack

import (
	"bytes"
	"fmt"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
)

// VerifyReplica checks that data is a whole, valid pack with packID. It needs no catalog record:
// the index header must occur once, so only one frame length and chunk count describe data.
func VerifyReplica(packID id.Pack, data []byte) error {
	layout := Layout{PackID: packID, DataShards: 1}
	layout.FrameBytes = bytes.Index(data, appendIndexHeader(nil, packID))
	layout.ChunkCount = (len(data) - layout.FrameBytes - GetIndexSize(0)) / entrySize
	if layout.FrameBytes <= 0 || layout.ChunkCount <= 0 || layout.ChunkCount > MaxChunkCount {
		return fmt.Errorf("%w: the %d bytes of pack %s have no index", chunk.ErrCorrupt, len(data), packID)
	}
	return Walk(layout, data, func(chunk.Ref, []byte) error { return nil })
}

func appendIndexHeader(data []byte, packID id.Pack) []byte {
	return append(byteOrder.AppendUint32(append(data, indexMagic...), formatVersion), packID[:]...)
}
