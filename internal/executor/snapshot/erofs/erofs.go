// Package erofs writes EROFS images that hold only metadata. File data stays in
// the cache's segments, which the kernel reads as the image's extra devices.
//
// The go-erofs writer cannot spread one file over several devices, which every
// partly changed file needs; see journal/lower-layer.md. The format is that of
// fs/erofs/erofs_fs.h in Linux, using no feature newer than 5.16.
package erofs

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/manifest"
)

const (
	blockBits = 12
	// BlockSize is the alignment of chunks in segments.
	BlockSize = 1 << blockBits

	magicNumber        = 0xe0f5e1e2
	superblockOffset   = 1024
	featureChunkedFile = 0x4
	featureDeviceTable = 0x8
	deviceSlotSize     = 128
	// deviceTableSlot is the position of the device table, right after the superblock, in slots.
	deviceTableSlot = superblockOffset/deviceSlotSize + 1

	// nidUnit is the alignment of inodes. An inode's number is its offset in this unit.
	nidUnit        = 32
	inodeSize      = 64
	chunkIndexSize = 8
	direntSize     = 12

	formatExtended     = 1
	layoutPlain        = 0 << 1
	layoutInline       = 2 << 1
	layoutChunks       = 4 << 1
	chunkFormatIndexes = 0x20
)

// fileTypes maps a kind to its directory entry type. A deletion is an overlayfs whiteout: the character device 0:0.
var fileTypes = [...]uint8{manifest.File: 1, manifest.Directory: 2, manifest.Absent: 3, manifest.Symlink: 7}

var littleEndian = binary.LittleEndian

// Locator returns the position of a chunk. It is called for the chunks of each file in order, one call at a time.
type Locator func(chunk.Hash) (segmentPath string, offset int64, ok bool)

// Image is an encoded file system.
type Image struct {
	// Header and Body, concatenated, are the image file.
	Header, Body []byte
	// Devices lists the segments in the order in which the mount must name them.
	Devices []string
	// EntryCount is the number of inodes besides the root.
	EntryCount int
}

type dirent struct {
	name     string
	nid      uint64
	fileType uint8
}

// builder appends inodes to the body, where the root has inode number 1. Data that does not fit
// beside its inode gets blocks of the body, whose addresses are known only once the header's size is.
type builder struct {
	Image
	children  map[string][]manifest.Entry
	locate    Locator
	deviceIDs map[string]uint16
	now       int64
	// blockAddressOffsets lists the fields that hold a block address relative to the body.
	blockAddressOffsets []int
	inodeCount          uint64
}

// Build encodes a layer: children lists each directory's entries in name order, and the root is "".
// All files belong to user and group 0, and directories have the current time.
func Build(children map[string][]manifest.Entry, locate Locator) (Image, error) {
	b := builder{children: children, locate: locate, deviceIDs: map[string]uint16{}, now: time.Now().UnixNano()}
	expectedSize := 2 * BlockSize
	for _, entries := range children {
		expectedSize += 160 * (1 + len(entries))
	}
	b.Body = make([]byte, nidUnit, expectedSize) // Inode number 0 reads as a deleted directory entry.
	rootNid, err := b.addDirectory(manifest.Entry{Kind: manifest.Directory, Mode: 0o700}, 0)
	if err != nil {
		return Image{}, err
	}
	b.alignBody(BlockSize)
	b.writeHeader(rootNid)
	b.EntryCount = int(b.inodeCount) - 1
	return b.Image, nil
}

func (b *builder) writeHeader(rootNid uint64) {
	b.Header = make([]byte, roundUp((deviceTableSlot+len(b.Devices))*deviceSlotSize, BlockSize))
	headerBlocks := uint32(len(b.Header) / BlockSize)
	for _, offset := range b.blockAddressOffsets {
		littleEndian.PutUint32(b.Body[offset:], littleEndian.Uint32(b.Body[offset:])+headerBlocks)
	}
	features := uint32(featureChunkedFile)
	if len(b.Devices) > 0 {
		features |= featureDeviceTable
	}
	superblock := b.Header[superblockOffset:]
	littleEndian.PutUint32(superblock[0:], magicNumber)
	superblock[12] = blockBits
	littleEndian.PutUint16(superblock[14:], uint16(rootNid))
	littleEndian.PutUint64(superblock[16:], b.inodeCount)
	littleEndian.PutUint64(superblock[24:], uint64(b.now/1e9))
	littleEndian.PutUint32(superblock[36:], headerBlocks+uint32(len(b.Body)/BlockSize))
	littleEndian.PutUint32(superblock[40:], headerBlocks)
	// An upper directory holds file handles of the image it was first mounted over.
	// A fresh UUID makes overlayfs ignore them in a rebuilt image, whose inode numbers differ.
	_, _ = rand.Read(superblock[48:64])
	littleEndian.PutUint32(superblock[80:], features)
	littleEndian.PutUint16(superblock[86:], uint16(len(b.Devices)))
	littleEndian.PutUint16(superblock[88:], deviceTableSlot)
}

func roundUp(value, unit int) int { return (value + unit - 1) / unit * unit }

// extendBody appends length zero bytes and returns their offset.
func (b *builder) extendBody(length int) int {
	b.Body = append(b.Body, make([]byte, length)...)
	return len(b.Body) - length
}

func (b *builder) alignBody(unit int) { b.extendBody(roundUp(len(b.Body), unit) - len(b.Body)) }

// inode is an extended inode. union is its block address, device number or chunk format.
type inode struct {
	layout        uint16
	mode          uint32
	size          int64
	union         uint32
	modifiedNanos int64
	linkCount     uint32
}

// addInode appends an inode, with inlineSize bytes after it in the same block, and returns its offset.
func (b *builder) addInode(fields inode, inlineSize int) int {
	b.alignBody(nidUnit)
	if len(b.Body)%BlockSize+inodeSize+inlineSize > BlockSize {
		b.alignBody(BlockSize)
	}
	offset := b.extendBody(inodeSize + inlineSize)
	b.inodeCount++
	data, modified := b.Body[offset:], unix.NsecToTimespec(fields.modifiedNanos)
	seconds, nanos := modified.Unix()
	littleEndian.PutUint16(data[0:], formatExtended|fields.layout)
	littleEndian.PutUint16(data[4:], uint16(fields.mode))
	littleEndian.PutUint64(data[8:], uint64(fields.size))
	littleEndian.PutUint32(data[16:], fields.union)
	littleEndian.PutUint32(data[20:], uint32(b.inodeCount))
	littleEndian.PutUint64(data[32:], uint64(seconds))
	littleEndian.PutUint32(data[40:], uint32(nanos))
	littleEndian.PutUint32(data[44:], max(fields.linkCount, 1))
	return offset
}

// addInodeWithData appends an inode and room for its data, and returns the offsets of both.
func (b *builder) addInodeWithData(fields inode) (inodeOffset, dataOffset int) {
	// Half a block bounds the padding that keeps inline data within one block.
	if fields.size <= BlockSize/2 {
		fields.layout = layoutInline
		inodeOffset = b.addInode(fields, int(fields.size)+1) // With a NUL, as below.
		return inodeOffset, inodeOffset + inodeSize
	}
	inodeOffset = b.addInode(fields, 0)
	b.alignBody(BlockSize)
	// Lookup reads the last name of a block up to a NUL, even past the size, so nothing else may share the block.
	dataOffset = b.extendBody(roundUp(int(fields.size), BlockSize))
	littleEndian.PutUint32(b.Body[inodeOffset+16:], uint32(dataOffset/BlockSize))
	b.blockAddressOffsets = append(b.blockAddressOffsets, inodeOffset+16)
	return inodeOffset, dataOffset
}

func (b *builder) addDirectory(directory manifest.Entry, parentNid uint64) (uint64, error) {
	entries, prefixLength := b.children[directory.Path], len(manifest.GetPrefix(directory.Path))
	fields := inode{layout: layoutPlain, mode: unix.S_IFDIR | directory.Mode, modifiedNanos: b.now, linkCount: 2}
	dirents := make([]dirent, len(entries), len(entries)+2)
	for index, entry := range entries {
		dirents[index] = dirent{name: entry.Path[prefixLength:], fileType: fileTypes[entry.Kind]}
		if entry.Kind == manifest.Directory {
			fields.linkCount++
		}
	}
	for _, name := range []string{".", ".."} { // Lookup is a binary search, so these sort like other names.
		index, _ := slices.BinarySearchFunc(dirents, name, func(entry dirent, name string) int { return strings.Compare(entry.name, name) })
		dirents = slices.Insert(dirents, index, dirent{name: name, fileType: fileTypes[manifest.Directory]})
	}
	fields.size = int64(encodeDirents(dirents, nil))
	inodeOffset, dataOffset := b.addInodeWithData(fields)
	nid := uint64(inodeOffset / nidUnit)
	if directory.Path == "" {
		parentNid = nid
	}
	for index := range dirents {
		var err error
		switch dirents[index].name {
		case ".":
			dirents[index].nid = nid
		case "..":
			dirents[index].nid = parentNid
		default:
			if dirents[index].nid, err = b.addEntry(entries[0], nid); err != nil {
				return 0, err
			}
			entries = entries[1:]
		}
	}
	encodeDirents(dirents, b.Body[dataOffset:])
	return nid, nil
}

// encodeDirents returns the size of a directory, and writes it to output unless that is nil.
// Each block holds the fixed-size parts of its entries, followed by their names.
func encodeDirents(dirents []dirent, output []byte) (size int) {
	for len(dirents) > 0 {
		count, blockLength := 0, 0
		for ; count < len(dirents) && blockLength+direntSize+len(dirents[count].name) <= BlockSize; count++ {
			blockLength += direntSize + len(dirents[count].name)
		}
		size = roundUp(size, BlockSize)
		if output != nil {
			block, nameOffset := output[size:], count*direntSize
			for index, entry := range dirents[:count] {
				littleEndian.PutUint64(block[index*direntSize:], entry.nid)
				littleEndian.PutUint16(block[index*direntSize+8:], uint16(nameOffset))
				block[index*direntSize+10] = entry.fileType
				nameOffset += copy(block[nameOffset:], entry.name)
			}
		}
		dirents, size = dirents[count:], size+blockLength
	}
	return size
}

func (b *builder) addEntry(entry manifest.Entry, parentNid uint64) (uint64, error) {
	switch entry.Kind {
	case manifest.Directory:
		return b.addDirectory(entry, parentNid)
	case manifest.File:
		return b.addFile(entry)
	case manifest.Symlink:
		inodeOffset, dataOffset := b.addInodeWithData(inode{mode: unix.S_IFLNK | 0o777, size: int64(len(entry.Target)), modifiedNanos: entry.ModifiedNanos})
		copy(b.Body[dataOffset:], entry.Target)
		return uint64(inodeOffset / nidUnit), nil
	default:
		return uint64(b.addInode(inode{mode: unix.S_IFCHR}, 0) / nidUnit), nil
	}
}

func (b *builder) addFile(entry manifest.Entry) (uint64, error) {
	fields := inode{mode: unix.S_IFREG | entry.Mode, size: entry.Size, modifiedNanos: entry.ModifiedNanos}
	if entry.Size > 0 {
		fields.layout, fields.union = layoutChunks, chunkFormatIndexes|uint32(bits.TrailingZeros(chunk.MaxSize/BlockSize))
	}
	nid := uint64(b.addInode(fields, 0) / nidUnit)
	for _, hash := range entry.Chunks {
		segmentPath, offset, ok := b.locate(hash)
		if !ok || offset%BlockSize != 0 || offset/BlockSize >= math.MaxUint32 {
			return 0, fmt.Errorf("chunk %s of %q has no aligned position in the cache", hash, entry.Path)
		}
		deviceID, ok := b.deviceIDs[segmentPath]
		if !ok {
			if len(b.Devices) == math.MaxInt16 {
				return 0, fmt.Errorf("the snapshot spans more than %d segments", math.MaxInt16)
			}
			b.Devices = append(b.Devices, segmentPath)
			deviceID = uint16(len(b.Devices)) // Device 0 is the image itself.
			b.deviceIDs[segmentPath] = deviceID
		}
		indexOffset := b.extendBody(chunkIndexSize)
		littleEndian.PutUint16(b.Body[indexOffset+2:], deviceID)
		littleEndian.PutUint32(b.Body[indexOffset+4:], uint32(offset/BlockSize))
	}
	return nid, nil
}
