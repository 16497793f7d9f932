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

// Layout is an image that lacks only the positions of its chunks, so it can be made before they are local.
//
// Inodes are appended to the body, where the root has inode number 1. Data that does not fit
// beside its inode gets blocks of the body, whose addresses are known only once the header's size is.
type Layout struct {
	image    Image
	children map[string][]manifest.Entry
	now      int64
	rootNid  uint64
	// blockAddressOffsets lists the fields that hold a block address relative to the body.
	blockAddressOffsets []int
	files               []chunkedFile
	inodeCount          uint64
}

// chunkedFile is a file whose chunk indexes start at offset in the body.
type chunkedFile struct {
	path   string
	offset int
	chunks []chunk.Hash
}

// NewLayout encodes a layer: children lists each directory's entries in name order, and the root is "".
// All files belong to user and group 0, and directories have the current time.
func NewLayout(children map[string][]manifest.Entry) *Layout {
	l := &Layout{children: children, now: time.Now().UnixNano()}
	entryCount := 0
	for _, entries := range children {
		entryCount += len(entries)
	}
	l.files = make([]chunkedFile, 0, entryCount)
	l.image.Body = make([]byte, nidUnit, 2*BlockSize+160*(len(children)+entryCount)) // Inode number 0 reads as a deleted directory entry.
	l.rootNid = l.addDirectory(manifest.Entry{Kind: manifest.Directory, Mode: 0o700}, 0)
	l.alignBody(BlockSize)
	l.children, l.image.EntryCount = nil, int(l.inodeCount)-1
	return l
}

// Build completes the image. It can be called only once.
func (l *Layout) Build(locate Locator) (Image, error) {
	deviceIDs := map[string]uint16{}
	for _, file := range l.files {
		for index, hash := range file.chunks {
			segmentPath, offset, ok := locate(hash)
			if !ok || offset%BlockSize != 0 || offset/BlockSize >= math.MaxUint32 {
				return Image{}, fmt.Errorf("chunk %s of %q has no aligned position in the cache", hash, file.path)
			}
			deviceID, ok := deviceIDs[segmentPath]
			if !ok {
				if len(l.image.Devices) == math.MaxInt16 {
					return Image{}, fmt.Errorf("the snapshot spans more than %d segments", math.MaxInt16)
				}
				l.image.Devices = append(l.image.Devices, segmentPath)
				deviceID = uint16(len(l.image.Devices)) // Device 0 is the image itself.
				deviceIDs[segmentPath] = deviceID
			}
			chunkIndex := l.image.Body[file.offset+index*chunkIndexSize:]
			littleEndian.PutUint16(chunkIndex[2:], deviceID)
			littleEndian.PutUint32(chunkIndex[4:], uint32(offset/BlockSize))
		}
	}
	l.writeHeader()
	return l.image, nil
}

func (l *Layout) writeHeader() {
	l.image.Header = make([]byte, roundUp((deviceTableSlot+len(l.image.Devices))*deviceSlotSize, BlockSize))
	headerBlocks := uint32(len(l.image.Header) / BlockSize)
	for _, offset := range l.blockAddressOffsets {
		littleEndian.PutUint32(l.image.Body[offset:], littleEndian.Uint32(l.image.Body[offset:])+headerBlocks)
	}
	features := uint32(featureChunkedFile)
	if len(l.image.Devices) > 0 {
		features |= featureDeviceTable
	}
	superblock := l.image.Header[superblockOffset:]
	littleEndian.PutUint32(superblock[0:], magicNumber)
	superblock[12] = blockBits
	littleEndian.PutUint16(superblock[14:], uint16(l.rootNid))
	littleEndian.PutUint64(superblock[16:], l.inodeCount)
	littleEndian.PutUint64(superblock[24:], uint64(l.now/1e9))
	littleEndian.PutUint32(superblock[36:], headerBlocks+uint32(len(l.image.Body)/BlockSize))
	littleEndian.PutUint32(superblock[40:], headerBlocks)
	// An upper directory holds file handles of the image it was first mounted over.
	// A fresh UUID makes overlayfs ignore them in a rebuilt image, whose inode numbers differ.
	_, _ = rand.Read(superblock[48:64])
	littleEndian.PutUint32(superblock[80:], features)
	littleEndian.PutUint16(superblock[86:], uint16(len(l.image.Devices)))
	littleEndian.PutUint16(superblock[88:], deviceTableSlot)
}

func roundUp(value, unit int) int { return (value + unit - 1) / unit * unit }

// extendBody appends length zero bytes and returns their offset.
func (l *Layout) extendBody(length int) int {
	l.image.Body = append(l.image.Body, make([]byte, length)...)
	return len(l.image.Body) - length
}

func (l *Layout) alignBody(unit int) {
	l.extendBody(roundUp(len(l.image.Body), unit) - len(l.image.Body))
}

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
func (l *Layout) addInode(fields inode, inlineSize int) int {
	l.alignBody(nidUnit)
	if len(l.image.Body)%BlockSize+inodeSize+inlineSize > BlockSize {
		l.alignBody(BlockSize)
	}
	offset := l.extendBody(inodeSize + inlineSize)
	l.inodeCount++
	data, modified := l.image.Body[offset:], unix.NsecToTimespec(fields.modifiedNanos)
	seconds, nanos := modified.Unix()
	littleEndian.PutUint16(data[0:], formatExtended|fields.layout)
	littleEndian.PutUint16(data[4:], uint16(fields.mode))
	littleEndian.PutUint64(data[8:], uint64(fields.size))
	littleEndian.PutUint32(data[16:], fields.union)
	littleEndian.PutUint32(data[20:], uint32(l.inodeCount))
	littleEndian.PutUint64(data[32:], uint64(seconds))
	littleEndian.PutUint32(data[40:], uint32(nanos))
	littleEndian.PutUint32(data[44:], max(fields.linkCount, 1))
	return offset
}

// addInodeWithData appends an inode and room for its data, and returns the offsets of both.
func (l *Layout) addInodeWithData(fields inode) (inodeOffset, dataOffset int) {
	// Half a block bounds the padding that keeps inline data within one block.
	if fields.size <= BlockSize/2 {
		fields.layout = layoutInline
		inodeOffset = l.addInode(fields, int(fields.size)+1) // With a NUL, as below.
		return inodeOffset, inodeOffset + inodeSize
	}
	inodeOffset = l.addInode(fields, 0)
	l.alignBody(BlockSize)
	// Lookup reads the last name of a block up to a NUL, even past the size, so nothing else may share the block.
	dataOffset = l.extendBody(roundUp(int(fields.size), BlockSize))
	littleEndian.PutUint32(l.image.Body[inodeOffset+16:], uint32(dataOffset/BlockSize))
	l.blockAddressOffsets = append(l.blockAddressOffsets, inodeOffset+16)
	return inodeOffset, dataOffset
}

func (l *Layout) addDirectory(directory manifest.Entry, parentNid uint64) uint64 {
	entries, prefixLength := l.children[directory.Path], len(manifest.GetPrefix(directory.Path))
	fields := inode{layout: layoutPlain, mode: unix.S_IFDIR | directory.Mode, modifiedNanos: l.now, linkCount: 2}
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
	inodeOffset, dataOffset := l.addInodeWithData(fields)
	nid := uint64(inodeOffset / nidUnit)
	if directory.Path == "" {
		parentNid = nid
	}
	for index := range dirents {
		switch dirents[index].name {
		case ".":
			dirents[index].nid = nid
		case "..":
			dirents[index].nid = parentNid
		default:
			dirents[index].nid, entries = l.addEntry(entries[0], nid), entries[1:]
		}
	}
	encodeDirents(dirents, l.image.Body[dataOffset:])
	return nid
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

func (l *Layout) addEntry(entry manifest.Entry, parentNid uint64) uint64 {
	switch entry.Kind {
	case manifest.Directory:
		return l.addDirectory(entry, parentNid)
	case manifest.File:
		return l.addFile(entry)
	case manifest.Symlink:
		inodeOffset, dataOffset := l.addInodeWithData(inode{mode: unix.S_IFLNK | 0o777, size: int64(len(entry.Target)), modifiedNanos: entry.ModifiedNanos})
		copy(l.image.Body[dataOffset:], entry.Target)
		return uint64(inodeOffset / nidUnit)
	default:
		return uint64(l.addInode(inode{mode: unix.S_IFCHR}, 0) / nidUnit)
	}
}

func (l *Layout) addFile(entry manifest.Entry) uint64 {
	fields := inode{mode: unix.S_IFREG | entry.Mode, size: entry.Size, modifiedNanos: entry.ModifiedNanos}
	if entry.Size > 0 {
		fields.layout, fields.union = layoutChunks, chunkFormatIndexes|uint32(bits.TrailingZeros(chunk.MaxSize/BlockSize))
	}
	nid := uint64(l.addInode(fields, 0) / nidUnit)
	l.files = append(l.files, chunkedFile{path: entry.Path, offset: l.extendBody(len(entry.Chunks) * chunkIndexSize), chunks: entry.Chunks})
	return nid
}
