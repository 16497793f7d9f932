package btrfs

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	_ "embed"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
)

// template is the output of template.sh.
//
//go:embed template.gz
var template []byte

// These are the sizes and offsets of the on-disk format. A superblock and a tree node both begin with a checksum and the file system's UUID.
const (
	nodeBytes, superblockBytes, checksumBytes, uuidBytes = 8192, 4096, 32, 16
	superblockOffset                                     = 64 << 10
	totalBytesOffset, superblockDeviceOffset             = 0x70, 0xc9
	ownerOffset, chunkTreeID                             = 0x58, 3
	deviceItemBytes, deviceSizeOffset, deviceUUIDOffset  = 98, 8, 66
)

// Format creates a file system with one copy of each block in image, which is all zeros. It deallocates none of image's blocks.
// It copies the template with new UUIDs and image's size, so it needs no mkfs.btrfs.
func Format(image *os.File) error {
	info, statErr := image.Stat()
	reader, err := gzip.NewReader(bytes.NewReader(template))
	if err = errors.Join(statErr, err); err != nil {
		return err
	}
	blocks, err := readTemplateBlocks(reader)
	if err != nil {
		return err
	}
	superblock := blocks[superblockOffset]
	for _, offset := range []int{checksumBytes, superblockDeviceOffset + deviceUUIDOffset} {
		oldUUID, newUUID := bytes.Clone(superblock[offset:][:uuidBytes]), make([]byte, uuidBytes)
		rand.Read(newUUID)
		for _, block := range blocks {
			copy(block, bytes.ReplaceAll(block, oldUUID, newUUID))
		}
	}
	setSize := func(field []byte) { binary.LittleEndian.PutUint64(field, uint64(info.Size())) }
	for offset, block := range blocks {
		if offset == superblockOffset {
			block = block[:superblockBytes]
			setSize(block[totalBytesOffset:])
			setSize(block[superblockDeviceOffset+deviceSizeOffset:])
		} else if binary.LittleEndian.Uint64(block[ownerOffset:]) == chunkTreeID { // The device is its first item, whose data comes last.
			setSize(block[nodeBytes-deviceItemBytes+deviceSizeOffset:])
		}
		binary.LittleEndian.PutUint32(block, crc32.Checksum(block[checksumBytes:], crc32.MakeTable(crc32.Castagnoli)))
		if _, err := image.WriteAt(block, offset); err != nil {
			return err
		}
	}
	return image.Sync()
}

// readTemplateBlocks returns the superblock and the nodes, by offset.
func readTemplateBlocks(reader io.Reader) (map[int64][]byte, error) {
	blocks, block := map[int64][]byte{}, make([]byte, nodeBytes)
	for offset := int64(0); ; offset += nodeBytes {
		if _, err := io.ReadFull(reader, block); errors.Is(err, io.EOF) {
			return blocks, nil
		} else if err != nil {
			return nil, err
		}
		if [uuidBytes]byte(block[checksumBytes:]) != [uuidBytes]byte{} {
			blocks[offset] = bytes.Clone(block)
		}
	}
}
