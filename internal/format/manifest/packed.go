package manifest

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// MaxPackedCount bounds the entries of one pb.PackedEntries.
	MaxPackedCount = 2048
	// fullFieldBytes leaves room for one more entry within chunk.MaxSize, which is what chunk.Encode takes.
	fullFieldBytes = chunk.MaxSize - 4*MaxPathBytes
)

// A Packer encodes entries as pb.PackedEntries. Entries in path order take the least space. The zero value is empty.
//
// An entry's fields are varints: the length of the prefix that its path shares with the previous one, the length of the rest,
// the length of its target, its kind, mode and size, and its time minus the previous one. The rest of the path and the target follow.
type Packer struct {
	// SkipsCompression makes the result about a fifth larger, and takes half the time.
	SkipsCompression bool

	fields, hashes, encoded []byte
	entryCount, pathBytes   int
	previousPath            string
	previousNanos           int64
}

// Add appends a valid entry, and reports whether Flush must precede the next.
func (p *Packer) Add(entry Entry) (isFull bool) {
	shared := 0
	for limit := min(len(entry.Path), len(p.previousPath)); shared < limit && entry.Path[shared] == p.previousPath[shared]; {
		shared++
	}
	for _, field := range [...]int64{
		int64(shared), int64(len(entry.Path) - shared), int64(len(entry.Target)),
		int64(entry.Kind), int64(entry.Mode), entry.Size, entry.ModifiedNanos - p.previousNanos,
	} {
		p.fields = binary.AppendVarint(p.fields, field)
	}
	p.fields = append(append(p.fields, entry.Path[shared:]...), entry.Target...)
	for index := range entry.Chunks {
		p.hashes = append(p.hashes, entry.Chunks[index][:]...)
	}
	p.entryCount, p.pathBytes = p.entryCount+1, p.pathBytes+len(entry.Path)
	p.previousPath, p.previousNanos = entry.Path, entry.ModifiedNanos
	return p.entryCount == MaxPackedCount || len(p.fields) >= fullFieldBytes
}

// Flush returns the entries since the last call. The result is valid until the next call of Add or Flush.
func (p *Packer) Flush() *pb.PackedEntries {
	var encoded []byte
	if p.SkipsCompression {
		encoded = append(chunk.AppendRawHeader(p.encoded[:0]), p.fields...)
	} else {
		encoded = chunk.Encode(p.encoded[:0], p.fields)
	}
	packed := &pb.PackedEntries{EntryCount: uint32(p.entryCount), PathBytes: uint32(p.pathBytes), Fields: encoded, Hashes: p.hashes}
	*p = Packer{SkipsCompression: p.SkipsCompression, fields: p.fields[:0], hashes: p.hashes[:0], encoded: encoded}
	return packed
}

// Unpack returns the validated entries of packed.
func Unpack(packed *pb.PackedEntries) ([]Entry, error) {
	entries := make([]Entry, 0, min(packed.GetEntryCount(), MaxPackedCount))
	err := visitPacked(packed, func(entry Entry) { entries = append(entries, entry) })
	return entries, err
}

// visitPacked passes visit exactly packed.EntryCount entries, or fails. Their paths share one allocation, as do their chunks.
func visitPacked(packed *pb.PackedEntries, visit func(Entry)) error {
	if packed.GetEntryCount() > MaxPackedCount || packed.GetPathBytes() > packed.GetEntryCount()*MaxPathBytes {
		return fmt.Errorf("%w: %d packed entries with %d bytes of paths exceed the limits", chunk.ErrCorrupt, packed.GetEntryCount(), packed.GetPathBytes())
	}
	fields, err := chunk.Decode(nil, packed.GetFields())
	if err != nil {
		return err
	}
	hashes, err := chunk.ParseHashes(packed.GetHashes())
	if err != nil {
		return err
	}
	var paths strings.Builder
	paths.Grow(int(packed.GetPathBytes()))
	var previous Entry
	for index := range packed.GetEntryCount() {
		var values [7]int64
		for position := range values {
			value, length := binary.Varint(fields)
			if length <= 0 {
				return fmt.Errorf("%w: packed entry %d is truncated", chunk.ErrCorrupt, index)
			}
			values[position], fields = value, fields[length:]
		}
		shared, restLength, targetLength := uint64(values[0]), uint64(values[1]), uint64(values[2])
		if shared > uint64(len(previous.Path)) || restLength > uint64(len(fields)) || targetLength > uint64(len(fields))-restLength {
			return fmt.Errorf("%w: packed entry %d has the lengths %v, and %d bytes remain", chunk.ErrCorrupt, index, [3]int64(values[:]), len(fields))
		}
		start := paths.Len()
		paths.WriteString(previous.Path[:shared])
		paths.Write(fields[:restLength])
		entry := Entry{
			Path: paths.String()[start:], Target: string(fields[restLength:][:targetLength]),
			Kind: Kind(values[3]), Mode: uint32(values[4]), Size: values[5], ModifiedNanos: previous.ModifiedNanos + values[6],
		}
		if count := min(chunk.Count(entry.Size), len(hashes)); count > 0 { // Validate refuses too few.
			entry.Chunks, hashes = hashes[:count:count], hashes[count:]
		}
		firstNewName := strings.LastIndexByte(previous.Path[:shared], '/') + 1
		if err := cmp.Or(validatePathFrom(entry.Path, firstNewName), entry.validateFields()); err != nil {
			return fmt.Errorf("%w: %v", chunk.ErrCorrupt, err.Error())
		}
		visit(entry)
		fields, previous = fields[restLength+targetLength:], entry
	}
	if len(fields) > 0 || len(hashes) > 0 {
		return fmt.Errorf("%w: %d bytes and %d hashes follow the last packed entry", chunk.ErrCorrupt, len(fields), len(hashes))
	}
	return nil
}
