package pack

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"
	"strings"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
)

// A shard file is a header, then the shard's data in blocks that each end with a CRC-32C.
// The header is: magic, version, layout ID, shard index, pack ID, data size, CRC-32C.
// The uploader computes the checksums and the holder stores them, so they cover the whole path.
const (
	shardMagic = "SWSH"
	// ShardHeaderSize is the length of an encoded ShardHeader.
	ShardHeaderSize = len(shardMagic) + 4 + id.Size + 4 + id.Size + 4 + checksumSize

	checksumSize    = 4
	storedBlockSize = 64 << 10
	blockSize       = storedBlockSize - checksumSize
	// transferSize is the buffer of one copy: a whole number of stored blocks.
	transferSize = 4 * storedBlockSize
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ShardID names a shard file. All replicas of a pack have index 0.
type ShardID struct {
	Layout id.Layout
	Index  uint32
}

func (s ShardID) String() string { return s.Layout.String() + "." + strconv.Itoa(int(s.Index)) }

// ParseShardID is the inverse of String.
func ParseShardID(text string) (ShardID, error) {
	layoutText, indexText, _ := strings.Cut(text, ".")
	layoutID, layoutErr := id.Parse[id.Layout](layoutText)
	index, indexErr := strconv.ParseUint(indexText, 10, 8)
	shardID := ShardID{Layout: layoutID, Index: uint32(index)}
	if layoutErr != nil || indexErr != nil || shardID.String() != text {
		return ShardID{}, fmt.Errorf("shard name %q does not have the form LAYOUT.INDEX", text)
	}
	return shardID, nil
}

// ShardHeader starts a shard file.
type ShardHeader struct {
	ID       ShardID
	PackID   id.Pack
	DataSize int
}

// Encode returns the stored form of the header.
func (h ShardHeader) Encode() []byte {
	data := byteOrder.AppendUint32(append(make([]byte, 0, ShardHeaderSize), shardMagic...), formatVersion)
	data = byteOrder.AppendUint32(append(data, h.ID.Layout[:]...), h.ID.Index)
	data = byteOrder.AppendUint32(append(data, h.PackID[:]...), uint32(h.DataSize))
	return byteOrder.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// ReadShardHeader reads the header of the shard expectedID.
func ReadShardHeader(source io.Reader, expectedID ShardID) (ShardHeader, error) {
	data := make([]byte, ShardHeaderSize)
	if _, err := io.ReadFull(source, data); err != nil {
		return ShardHeader{}, describeReadError(expectedID, err)
	}
	body := data[:ShardHeaderSize-checksumSize]
	if string(body[:4]) != shardMagic || crc32.Checksum(body, castagnoli) != byteOrder.Uint32(data[len(body):]) {
		return ShardHeader{}, fmt.Errorf("%w: header of shard %s does not match its checksum", chunk.ErrCorrupt, expectedID)
	}
	if err := checkVersion("shard "+expectedID.String(), byteOrder.Uint32(body[4:])); err != nil {
		return ShardHeader{}, err
	}
	header := ShardHeader{
		ID:     ShardID{Layout: id.Layout(body[8:]), Index: byteOrder.Uint32(body[24:])},
		PackID: id.Pack(body[28:]), DataSize: int(byteOrder.Uint32(body[44:])),
	}
	if header.ID != expectedID || header.DataSize <= 0 || header.DataSize > MaxSize {
		return ShardHeader{}, fmt.Errorf("%w: header of shard %s describes shard %s of %d bytes", chunk.ErrCorrupt, expectedID, header.ID, header.DataSize)
	}
	return header, nil
}

func describeReadError(shardID ShardID, err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: shard %s is truncated", chunk.ErrCorrupt, shardID)
	}
	return fmt.Errorf("read shard %s: %w", shardID, err)
}

// GetFileSize returns the length of the shard file.
func (h ShardHeader) GetFileSize() int64 { return int64(ShardHeaderSize + getStoredSize(h.DataSize)) }

func getStoredSize(dataSize int) int { return dataSize + (dataSize+blockSize-1)/blockSize*checksumSize }

// computeChecksum includes the shard's name and the block number, so a valid block at the wrong position fails.
func (h ShardHeader) computeChecksum(blockNumber int, block []byte) uint32 {
	seed := byteOrder.Uint32(h.ID.Layout[:]) ^ h.ID.Index<<24 ^ uint32(blockNumber)
	return crc32.Update(seed, castagnoli, block)
}

// NewFileReader returns the content of the shard file for data, which has h.DataSize bytes.
func (h ShardHeader) NewFileReader(data []byte) io.Reader {
	return &fileReader{header: h, metadata: h.Encode(), remaining: data}
}

// fileReader emits block, then metadata (the header or a checksum), then moves to the next block.
type fileReader struct {
	header                     ShardHeader
	block, metadata, remaining []byte
	blockNumber                int
}

func (r *fileReader) Read(buffer []byte) (int, error) {
	total := 0
	for total < len(buffer) {
		switch {
		case len(r.block) > 0:
			count := copy(buffer[total:], r.block)
			r.block, total = r.block[count:], total+count
		case len(r.metadata) > 0:
			count := copy(buffer[total:], r.metadata)
			r.metadata, total = r.metadata[count:], total+count
		case len(r.remaining) > 0:
			size := min(blockSize, len(r.remaining))
			r.block, r.remaining = r.remaining[:size], r.remaining[size:]
			r.metadata = byteOrder.AppendUint32(nil, r.header.computeChecksum(r.blockNumber, r.block))
			r.blockNumber++
		default:
			return total, io.EOF
		}
	}
	return total, nil
}

// CopyFile writes the whole shard file to destination. source is positioned after the header.
// Only verified blocks are written.
func (h ShardHeader) CopyFile(destination io.Writer, source io.Reader) error {
	if _, err := destination.Write(h.Encode()); err != nil {
		return err
	}
	return h.readBlocks(source, 0, h.DataSize, func(_ int, stored []byte) error {
		_, err := destination.Write(stored)
		return err
	})
}

// CopyRange writes length verified bytes of the shard's data from offset to destination.
// The range is within h.DataSize.
func (h ShardHeader) CopyRange(destination io.Writer, file io.ReaderAt, offset, length int) error {
	firstBlock, end := offset/blockSize, offset+length
	source := io.NewSectionReader(file, int64(ShardHeaderSize+firstBlock*storedBlockSize), h.GetFileSize())
	return h.readBlocks(source, firstBlock, end, func(storedOffset int, stored []byte) error {
		data := stored[:0]
		for start := 0; start < len(stored); start += storedBlockSize {
			data = append(data, stored[start:min(start+storedBlockSize, len(stored))-checksumSize]...)
		}
		_, err := destination.Write(data[max(0, offset-storedOffset):min(len(data), end-storedOffset)])
		return err
	})
}

// readBlocks reads and verifies the blocks from blockNumber up to the one that contains data
// offset end - 1. It passes consume runs of stored blocks, with the data offset of the first.
func (h ShardHeader) readBlocks(source io.Reader, blockNumber, end int, consume func(offset int, stored []byte) error) error {
	buffer := pool.Get(transferSize)
	defer pool.Put(buffer)
	end = min(h.DataSize, (end+blockSize-1)/blockSize*blockSize)
	for offset := blockNumber * blockSize; offset < end; offset = blockNumber * blockSize {
		stored := buffer[:min(transferSize, getStoredSize(end-offset))]
		if _, err := io.ReadFull(source, stored); err != nil {
			return describeReadError(h.ID, err)
		}
		for start := 0; start < len(stored); start, blockNumber = start+storedBlockSize, blockNumber+1 {
			checksumOffset := min(start+storedBlockSize, len(stored)) - checksumSize
			if h.computeChecksum(blockNumber, stored[start:checksumOffset]) != byteOrder.Uint32(stored[checksumOffset:]) {
				return fmt.Errorf("%w: block %d of shard %s does not match its checksum", chunk.ErrCorrupt, blockNumber, h.ID)
			}
		}
		if err := consume(offset, stored); err != nil {
			return err
		}
	}
	return nil
}
