package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
)

// Each flush and compaction allocates four buffers of the size of Pebble's largest value. So a large entry's data is stored
// in parts, whose keys extend the entry's. The entry's own value is then splitMarker, the data's length as a varint, and the entry without data.
// All are written in one batch. Parts beyond that length belong to an entry that was replaced, and are never read.
const (
	maxUnsplitBytes = 2 << 20
	partBytes       = 128 << 10
	// splitMarker starts no protobuf message.
	splitMarker = 0
	// maxSplitBytes is what the two bytes of a part's index can address.
	maxSplitBytes = partBytes << 16
)

func encodePartKey(entryKey []byte, partIndex int) []byte {
	return binary.BigEndian.AppendUint16(slices.Clip(entryKey), uint16(partIndex))
}

// newLogBatch keeps a batch with large entries from growing by copying.
func (s *Store) newLogBatch(writes []*replica.Write) *pebble.Batch {
	byteCount := 0
	for _, write := range writes {
		for _, entry := range write.Entries {
			byteCount += len(entry.GetData())
		}
	}
	if byteCount <= maxUnsplitBytes {
		return s.log.NewBatch()
	}
	return s.log.NewBatchWithSize(byteCount + byteCount/100)
}

func writeSplitEntry(batch *pebble.Batch, entry *raftpb.Entry) error {
	key, data := encodeEntryKey(entry.GetIndex()), entry.GetData()
	header := binary.AppendUvarint([]byte{splitMarker}, uint64(len(data)))
	header, err := proto.MarshalOptions{}.MarshalAppend(header, &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type})
	err = errors.Join(err, batch.Set(key, header, nil))
	for offset := 0; offset < len(data) && err == nil; offset += partBytes {
		err = batch.Set(encodePartKey(key, offset/partBytes), data[offset:min(offset+partBytes, len(data))], nil)
	}
	return err
}

// parseEntryValue returns the encoded entry of a value, and the length of the data that its parts hold.
func parseEntryValue(value []byte) (encoded []byte, splitBytes uint64) {
	if len(value) == 0 || value[0] != splitMarker {
		return value, 0
	}
	splitBytes, length := binary.Uvarint(value[1:])
	if length <= 0 || splitBytes > maxSplitBytes {
		return value, 0 // It does not decode.
	}
	return value[1+length:], splitBytes
}

// readParts advances iterator from an entry to its last part. It returns false if a part is missing.
func readParts(iterator *pebble.Iterator, byteCount uint64) (data []byte, isComplete bool) {
	key := slices.Clone(iterator.Key())
	data = make([]byte, 0, byteCount)
	for uint64(len(data)) < byteCount && iterator.Next() && bytes.Equal(iterator.Key(), encodePartKey(key, len(data)/partBytes)) {
		data = append(data, iterator.Value()...)
	}
	return data, uint64(len(data)) == byteCount
}
