package gitrepo

import (
	"bufio"
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"io"
	"sort"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/format/packfile"
	gitbinary "github.com/go-git/go-git/v5/utils/binary"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// The layout of a pack's index, version 2. After the fan-out table come the object IDs, their checksums, their offsets, and the offsets above 31 bits.
const (
	packIndexHeader = "\xfftOc\x00\x00\x00\x02"
	fanOutOffset    = 8
	objectIDsOffset = fanOutOffset + 256*4
	largeOffsetFlag = 1 << 31

	// maxDeltaDepth is Git's own limit. maxDeltaBytes bounds the work for one object.
	maxDeltaDepth = 4095
	maxDeltaBytes = 4 * maxFileBytes
)

type pack struct{ index, data fileReader }

func (r *Repository) findLooseObject(objectID []byte) manifest.Entry {
	return r.source.Tree.Get(fmt.Sprintf("%s/objects/%x/%x", r.directory, objectID[:1], objectID[1:]))
}

// HasObject reports whether the repository has a loose or packed object with objectID. It does not read alternates, which may be outside the workspace.
func (r *Repository) HasObject(objectID []byte) bool {
	if loose := r.findLooseObject(objectID); loose.Kind == manifest.File {
		return loose.Size > 0
	}
	_, _, found := r.findPackedObject(objectID)
	return found
}

// readObject returns the content of the object of kind with objectID, or nil.
func (r *Repository) readObject(kind string, objectID []byte) (content []byte) {
	if objectID == nil {
		return nil
	}
	if loose := r.findLooseObject(objectID); loose.Kind == manifest.File {
		_, content, _ = bytes.Cut(inflate(io.NewSectionReader(fileReader{r, loose}, 0, loose.Size)), []byte{0})
	} else if p, offset, found := r.findPackedObject(objectID); found {
		content = p.readObject(offset, len(objectID))
	}
	if !bytes.Equal(computeObjectID(len(objectID), kind, content), objectID) {
		return nil
	}
	return content
}

// inflate returns nil for a malformed or oversized stream.
func inflate(compressed io.Reader) []byte {
	reader, err := zlib.NewReader(compressed)
	if err != nil {
		return nil
	}
	content, err := io.ReadAll(io.LimitReader(reader, maxFileBytes+1))
	if err != nil || len(content) > maxFileBytes {
		return nil
	}
	return content
}

func (r *Repository) findPackedObject(objectID []byte) (_ pack, offset int64, found bool) {
	if r.packs == nil {
		r.packs = []pack{}
		for index := range r.source.Tree.Children(r.directory + "/objects/pack") {
			name, isIndex := strings.CutSuffix(index.Path, ".idx")
			data := r.source.Tree.Get(name + ".pack")
			if isIndex && data.Kind == manifest.File && string(fileReader{r, index}.readBytes(0, fanOutOffset)) == packIndexHeader {
				r.packs = append(r.packs, pack{fileReader{r, index}, fileReader{r, data}})
			}
		}
	}
	for _, p := range r.packs {
		if offset, found := p.findOffset(objectID); found {
			return p, offset, true
		}
	}
	return pack{}, 0, false
}

// readBytes gives zeros for the bytes that it cannot read.
func (f fileReader) readBytes(offset int64, length int) []byte {
	data := make([]byte, length)
	_, _ = f.ReadAt(data, offset) // The repository's Err has a failure to read.
	return data
}

func (f fileReader) readUint32(offset int64) int64 {
	return int64(binary.BigEndian.Uint32(f.readBytes(offset, 4)))
}

func (p pack) findOffset(objectID []byte) (offset int64, found bool) {
	hashSize, objectCount := int64(len(objectID)), p.index.readUint32(objectIDsOffset-4)
	start, end := int64(0), p.index.readUint32(fanOutOffset+4*int64(objectID[0]))
	if objectID[0] > 0 {
		start = p.index.readUint32(fanOutOffset + 4*int64(objectID[0]-1))
	}
	position, found := sort.Find(int(end-start), func(position int) int {
		return bytes.Compare(objectID, p.index.readBytes(objectIDsOffset+(start+int64(position))*hashSize, len(objectID)))
	})
	if !found {
		return 0, false
	}
	tableOffset := objectIDsOffset + objectCount*(hashSize+4)
	if offset = p.index.readUint32(tableOffset + 4*(start+int64(position))); offset >= largeOffsetFlag {
		offset = int64(binary.BigEndian.Uint64(p.index.readBytes(tableOffset+4*objectCount+8*(offset-largeOffsetFlag), 8)))
	}
	return offset, true
}

// readObject applies the chain of deltas that starts at offset, and returns nil if that is malformed or beyond the bounds.
func (p pack) readObject(offset int64, hashSize int) []byte {
	var deltas [][]byte
	byteCount := uint64(0)
	for {
		data, baseOffset, isDelta := p.readEntry(offset, hashSize)
		if byteCount += uint64(len(data)); data == nil || len(deltas) > maxDeltaDepth || byteCount > maxDeltaBytes {
			return nil
		} else if isDelta {
			deltas, offset = append(deltas, data), baseOffset
			continue
		}
		for index := len(deltas) - 1; index >= 0 && data != nil; index-- {
			_, sourceSizeLength := binary.Uvarint(deltas[index])
			resultSize, resultSizeLength := binary.Uvarint(deltas[index][max(sourceSizeLength, 0):])
			if byteCount += resultSize; min(sourceSizeLength, resultSizeLength) <= 0 || resultSize > maxFileBytes || byteCount > maxDeltaBytes {
				return nil
			}
			data, _ = packfile.PatchDelta(data, deltas[index]) // An error gives nil.
		}
		return data
	}
}

// readEntry returns the inflated entry at offset, or nil. An entry starts with its type and size, and that of a delta continues with its base.
func (p pack) readEntry(offset int64, hashSize int) (data []byte, baseOffset int64, isDelta bool) {
	if offset <= 0 || offset >= p.data.file.Size {
		return nil, 0, false
	}
	reader := bufio.NewReader(io.NewSectionReader(p.data, offset, p.data.file.Size-offset))
	first, err := reader.ReadByte()
	if err == nil && first&0x80 != 0 {
		_, err = binary.ReadUvarint(reader)
	}
	kind := plumbing.ObjectType(first >> 4 & 7)
	if err == nil && kind == plumbing.OFSDeltaObject {
		baseOffset, err = gitbinary.ReadVariableWidthInt(reader)
		baseOffset = offset - baseOffset
	} else if err == nil && kind == plumbing.REFDeltaObject {
		baseID := make([]byte, hashSize)
		_, err = io.ReadFull(reader, baseID)
		baseOffset, _ = p.findOffset(baseID) // No entry is at offset 0.
	}
	if err != nil {
		return nil, 0, false
	}
	return inflate(reader), baseOffset, kind.IsDelta()
}
