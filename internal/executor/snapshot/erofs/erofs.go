// Package erofs writes EROFS images that hold only metadata. File data stays in
// the cache's segments, which the kernel reads as the image's extra devices.
//
// The go-erofs writer cannot spread one file over several devices, which every
// partly changed file needs; see journal/lower-layer.md. The format is that of
// fs/erofs/erofs_fs.h in Linux, using no feature newer than 5.16 but for that of metabox.go.
package erofs

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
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
	// deviceTableSlot is the position of the device table, after the superblock and its extension, in slots.
	deviceTableSlot = superblockOffset/deviceSlotSize + 2

	// nidUnit is the alignment of inodes. An inode's number is its offset in this unit.
	nidUnit        = 32
	inodeSize      = 64
	chunkIndexSize = 8
	direntSize     = 12
	// rootNid is the first slot, because inode number 0 reads as a deleted directory entry.
	rootNid = 1
	// maxImageBytes keeps inode numbers within 32 bits, as the file handles of older kernels require. maxDataBytes of it are for directories and chunk indexes.
	maxImageBytes, maxDataBytes = 1 << 32 * nidUnit, 2 << 30
	// The numbers of an image are distinct as float64 after any bits above the 32nd are set, and those of a compact one after bits below the 58th are.
	inodeSpacing, compactInodeSpacing = 1 << 11 * nidUnit, 1 << 5 * nidUnit

	formatExtended     = 1
	layoutPlain        = 0 << 1
	layoutInline       = 2 << 1
	layoutChunks       = 4 << 1
	chunkFormatIndexes = 0x20
)

// The root of a compact image has these two directories. The layer is in the second.
const EmptyDirectory, ContentDirectory = "empty", "layer"

// fileTypes maps a kind to its directory entry type. A deletion is an overlayfs whiteout: the character device 0:0.
var fileTypes = [...]uint8{manifest.File: 1, manifest.Directory: 2, manifest.Absent: 3, manifest.Symlink: 7}

var littleEndian = binary.LittleEndian

// Locator returns the position of a chunk. It is called for the chunks of each file in order.
type Locator func(chunk.Hash) (segmentPath string, offset int64, ok bool)

// Image is an encoded file system: a header, a hole of random size, and a sparse body.
//
// An inode's number is its position, and its change time equals its modification time. Without the hole, a rebuilt
// image would repeat the whole stat data of a file whose content changed, and Git or restic would miss that change.
type Image struct {
	// body is stored without the gaps between its extents, and starts at bodyOffset of the image file.
	header, body []byte
	extents      []extent
	bodyOffset   int64
	// blockMap is that of a metabox, and belongs at blockMapOffset of the image file.
	blockMap       []byte
	blockMapOffset int64
	// Devices lists the segments in the order in which the mount must name them.
	Devices []string
	// EntryCount is the number of inodes besides the root.
	EntryCount int
	// Redirects is nil unless Layout.EnableRedirects has selected a device.
	Redirects *Redirects
}

// An extent is the part of Image.body from offset to the next extent. It belongs at address, which is relative to Image.bodyOffset.
// The blocks of the addresses ascend. Within a block of a metabox, the addresses need not.
type extent struct {
	offset  int
	address int64
}

// A SparseFile can receive an image.
type SparseFile interface {
	io.WriterAt
	Truncate(size int64) error
}

// Write writes the image to an empty file, which becomes sparse.
// It sets the size first, because XFS allocates ahead of each write that extends a file, and would keep those blocks in the holes.
func (i Image) Write(file SparseFile) error {
	const maxWriteBytes = 1 << 20
	var bodyBytes int64
	for index, current := range i.extents {
		bodyBytes = max(bodyBytes, current.address+int64(len(i.getExtentData(index))))
	}
	if err := file.Truncate(i.bodyOffset + bodyBytes); err != nil {
		return err
	}
	if _, err := file.WriteAt(i.blockMap, i.blockMapOffset); err != nil {
		return err
	}
	if _, err := file.WriteAt(i.header, 0); err != nil {
		return err
	}
	buffer, bufferAddress := make([]byte, 0, min(2*len(i.body), maxWriteBytes+2*BlockSize)), int64(0)
	for index, current := range i.extents {
		blockAddress := current.address &^ (BlockSize - 1)
		if gap := blockAddress - bufferAddress - int64(len(buffer)); gap >= BlockSize || gap >= 0 && len(buffer) >= maxWriteBytes {
			if _, err := file.WriteAt(buffer, i.bodyOffset+bufferAddress); err != nil {
				return err
			}
			buffer, bufferAddress = buffer[:0], blockAddress
		}
		data, offset := i.getExtentData(index), int(current.address-bufferAddress)
		buffer = append(buffer, make([]byte, max(0, offset+len(data)-len(buffer)))...)
		copy(buffer[offset:], data)
	}
	_, err := file.WriteAt(buffer, i.bodyOffset+bufferAddress)
	return err
}

func (i Image) getExtentData(index int) []byte {
	if index == len(i.extents)-1 {
		return i.body[i.extents[index].offset:]
	}
	return i.body[i.extents[index].offset:i.extents[index+1].offset]
}

type dirent struct {
	name     string
	nid      uint64
	fileType uint8
}

// Layout is an image that lacks only the positions of its chunks, so it can be made before they are local.
//
// Inodes are appended to the body. The header's last block has a copy of the root, whose number must fit 16 bits. Data that does not fit
// beside its inode gets blocks of the body, whose addresses are known only once the header's size is.
type Layout struct {
	image    Image
	children map[string][]*manifest.Entry
	now      int64
	// spacing is the alignment of inodes, in bytes.
	spacing int64
	// bodyBlock is the distance in blocks from the header's last block to the body.
	bodyBlock uint32
	// blockAddressOffsets lists the fields that hold a block address relative to the body.
	blockAddressOffsets []int
	files               []chunkedFile
	directories         []Inode
	// direntExtents are the directories' data in the body.
	direntExtents [][2]int
	inodeCount    uint64
	// isIncomplete is the argument of EnableRedirects, or nil.
	isIncomplete func(segmentPath string) bool
	// deviceMutex guards image.Devices during Build.
	deviceMutex sync.Mutex
}

// chunkedFile is a file whose inode ends, and whose chunk indexes start, at offset in the body. A symbolic link has no chunks.
type chunkedFile struct {
	entry  *manifest.Entry
	offset int
	nid    uint64
}

// NewLayout encodes a layer: children lists each directory's entries in name order, and the root is "".
// All files belong to user and group 0. An inode takes a block of the image file, or 1 KiB with isCompact.
func NewLayout(children map[string][]*manifest.Entry, isCompact bool) *Layout {
	l := &Layout{children: children, now: time.Now().UnixNano(), spacing: inodeSpacing}
	if isCompact {
		l.spacing = compactInodeSpacing
	}
	for _, entries := range children {
		l.image.EntryCount += len(entries)
	}
	l.bodyBlock = chooseBodyBlock(int64(l.image.EntryCount) * l.spacing)
	l.files, l.image.extents = make([]chunkedFile, 0, l.image.EntryCount), make([]extent, 1, len(children)+l.image.EntryCount+4)
	l.image.body = make([]byte, rootNid*nidUnit, 2*BlockSize+112*(len(children)+l.image.EntryCount))
	root := &manifest.Entry{Kind: manifest.Directory, Mode: 0o700}
	if isCompact {
		empty := &manifest.Entry{Path: "/", Kind: root.Kind, Mode: root.Mode} // No layer has that path.
		l.addDirectory(root, []dirent{{name: EmptyDirectory}, {name: ContentDirectory}}, []*manifest.Entry{empty, root}, rootNid)
	} else {
		l.addEntry(root, rootNid)
	}
	l.extendBody(int(-l.getEndAddress() & (BlockSize - 1)))
	l.children = nil
	return l
}

// chooseBodyBlock returns a random Layout.bodyBlock for inodes that span inodeBytes. The image fits a metabox unless they take half of one.
func chooseBodyBlock(inodeBytes int64) uint32 {
	const slotBlocks = inodeSpacing / BlockSize
	imageBytes := int64(maxMetaboxBytes)
	if inodeBytes > maxMetaboxBytes/2 {
		imageBytes = maxImageBytes
	}
	slotCount := (imageBytes-maxDataBytes-inodeBytes)/inodeSpacing - 2
	// Within the first half of a slot, all inode numbers round in the same direction as float64.
	return uint32(1+mathrand.Int64N(max(slotCount, 1)))*slotBlocks + mathrand.Uint32N(slotBlocks/2)
}

// IsCompact reports the argument of NewLayout.
func (l *Layout) IsCompact() bool { return l.spacing == compactInodeSpacing }

// Build completes the image, with up to workerCount concurrent calls of locate. It can be called only once.
func (l *Layout) Build(locate Locator, workerCount int) (Image, error) {
	const minFilesPerWorker = 4096
	length := max(minFilesPerWorker, (len(l.files)+workerCount-1)/workerCount)
	var workers errgroup.Group
	for files := range slices.Chunk(l.files[min(length, len(l.files)):], length) {
		workers.Go(func() error { return l.writeChunkIndexes(files, locate) })
	}
	if err := cmp.Or(l.writeChunkIndexes(l.files[:min(length, len(l.files))], locate), workers.Wait()); err != nil {
		return Image{}, err
	}
	l.prepareRedirects()
	l.writeHeader()
	return l.image, nil
}

func (l *Layout) writeChunkIndexes(files []chunkedFile, locate Locator) (err error) {
	deviceIDs := map[string]uint16{}
	for _, file := range files {
		for index, hash := range file.entry.Chunks {
			segmentPath, offset, ok := locate(hash)
			if !ok || offset%BlockSize != 0 || offset/BlockSize >= math.MaxUint32 {
				return fmt.Errorf("chunk %s of %q has no aligned position in the cache", hash, file.entry.Path)
			}
			deviceID, ok := deviceIDs[segmentPath]
			if !ok {
				if deviceID, err = l.addDevice(segmentPath); err != nil {
					return err
				}
				deviceIDs[segmentPath] = deviceID
			}
			chunkIndex := l.image.body[file.offset+index*chunkIndexSize:]
			littleEndian.PutUint16(chunkIndex[2:], deviceID)
			littleEndian.PutUint32(chunkIndex[4:], uint32(offset/BlockSize))
		}
	}
	return nil
}

// addDevice returns the ID of a segment, which another worker may have added. Device 0 is the image itself.
func (l *Layout) addDevice(segmentPath string) (uint16, error) {
	l.deviceMutex.Lock()
	defer l.deviceMutex.Unlock()
	if index := slices.Index(l.image.Devices, segmentPath); index >= 0 {
		return uint16(index + 1), nil
	}
	if len(l.image.Devices) == math.MaxInt16 {
		return 0, fmt.Errorf("the snapshot spans more than %d segments", math.MaxInt16)
	}
	l.image.Devices = append(l.image.Devices, segmentPath)
	return uint16(len(l.image.Devices)), nil
}

func (l *Layout) writeHeader() {
	rootOffset := roundUp((deviceTableSlot+len(l.image.Devices))*deviceSlotSize, BlockSize)
	rootBlock := uint32(rootOffset / BlockSize)
	bodyAddress := rootBlock + l.bodyBlock
	for _, offset := range l.blockAddressOffsets {
		littleEndian.PutUint32(l.image.body[offset:], littleEndian.Uint32(l.image.body[offset:])+bodyAddress)
	}
	l.image.header, l.image.bodyOffset = make([]byte, rootOffset+BlockSize), int64(bodyAddress)*BlockSize
	copy(l.image.header[rootOffset:], l.image.getExtentData(0))
	features := uint32(featureChunkedFile)
	if len(l.image.Devices) > 0 {
		features |= featureDeviceTable
	}
	superblock := l.image.header[superblockOffset:]
	littleEndian.PutUint32(superblock[0:], magicNumber)
	superblock[12] = blockBits
	littleEndian.PutUint16(superblock[14:], rootNid)
	littleEndian.PutUint64(superblock[16:], l.inodeCount)
	littleEndian.PutUint64(superblock[24:], uint64(l.now/1e9))
	littleEndian.PutUint32(superblock[36:], bodyAddress+uint32(l.getEndAddress()/BlockSize))
	littleEndian.PutUint32(superblock[40:], rootBlock)
	// An upper directory holds file handles of the image it was first mounted over.
	// A fresh UUID makes overlayfs ignore them in a rebuilt image, whose inode numbers differ.
	_, _ = rand.Read(superblock[48:64])
	littleEndian.PutUint32(superblock[80:], features)
	littleEndian.PutUint16(superblock[86:], uint16(len(l.image.Devices)))
	littleEndian.PutUint16(superblock[88:], deviceTableSlot)
	if l.image.Redirects != nil {
		l.writeMetabox(l.image.Redirects.metabox, rootBlock)
	}
}

func roundUp(value, unit int) int { return (value + unit - 1) / unit * unit }

// getEndAddress returns the address of the next byte of the body.
func (l *Layout) getEndAddress() int64 {
	last := l.image.extents[len(l.image.extents)-1]
	return last.address + int64(len(l.image.body)-last.offset)
}

// extendBody appends length zero bytes and returns their offset.
func (l *Layout) extendBody(length int) int {
	l.image.body = append(l.image.body, make([]byte, length)...)
	return len(l.image.body) - length
}

// alignBody starts an extent at the next multiple of unit, which is a power of two.
func (l *Layout) alignBody(unit int64) {
	l.image.extents = append(l.image.extents, extent{len(l.image.body), (l.getEndAddress() + unit - 1) &^ (unit - 1)})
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

// addInode appends an inode, with inlineSize bytes after it in the same block, and returns its offset and number. The first is the root.
func (l *Layout) addInode(fields inode, inlineSize int) (offset int, nid uint64) {
	if nid = rootNid; l.inodeCount > 0 {
		if l.alignBody(l.spacing); int(l.getEndAddress()%BlockSize)+inodeSize+inlineSize > BlockSize {
			l.alignBody(BlockSize)
		}
		nid = (uint64(l.bodyBlock)*BlockSize + uint64(l.getEndAddress())) / nidUnit
	}
	offset = l.extendBody(inodeSize + inlineSize)
	l.inodeCount++
	fields.encode(l.image.body[offset:], uint32(l.inodeCount))
	return offset, nid
}

func (fields inode) encode(data []byte, serialNumber uint32) {
	modified := unix.NsecToTimespec(fields.modifiedNanos)
	seconds, nanos := modified.Unix()
	littleEndian.PutUint16(data[0:], formatExtended|fields.layout)
	littleEndian.PutUint16(data[4:], uint16(fields.mode))
	littleEndian.PutUint64(data[8:], uint64(fields.size))
	littleEndian.PutUint32(data[16:], fields.union)
	littleEndian.PutUint32(data[20:], serialNumber)
	littleEndian.PutUint64(data[32:], uint64(seconds))
	littleEndian.PutUint32(data[40:], uint32(nanos))
	littleEndian.PutUint32(data[44:], max(fields.linkCount, 1))
}

// addInodeWithData appends an inode and room for its data, and returns the inode's number and the data's offset.
func (l *Layout) addInodeWithData(fields inode) (nid uint64, dataOffset int) {
	// Half a block bounds the padding that keeps inline data within one block.
	if fields.size <= BlockSize/2 {
		fields.layout = layoutInline
		inodeOffset, nid := l.addInode(fields, int(fields.size)+1) // With a NUL, as below.
		return nid, inodeOffset + inodeSize
	}
	inodeOffset, nid := l.addInode(fields, 0)
	l.alignBody(BlockSize)
	littleEndian.PutUint32(l.image.body[inodeOffset+16:], uint32(l.getEndAddress()/BlockSize))
	l.blockAddressOffsets = append(l.blockAddressOffsets, inodeOffset+16)
	// Lookup reads the last name of a block up to a NUL, even past the size, so nothing else may share the block.
	return nid, l.extendBody(roundUp(int(fields.size), BlockSize))
}

// addDirectory takes the names of entries in dirents.
func (l *Layout) addDirectory(directory *manifest.Entry, dirents []dirent, entries []*manifest.Entry, parentNid uint64) uint64 {
	fields := inode{layout: layoutPlain, mode: unix.S_IFDIR | directory.Mode, modifiedNanos: cmp.Or(directory.ModifiedNanos, l.now), linkCount: 2}
	for index, entry := range entries {
		if dirents[index].fileType = fileTypes[entry.Kind]; entry.Kind == manifest.Directory {
			fields.linkCount++
		}
	}
	for _, name := range []string{".", ".."} { // Lookup is a binary search, so these sort like other names.
		index, _ := slices.BinarySearchFunc(dirents, name, func(entry dirent, name string) int { return strings.Compare(entry.name, name) })
		dirents = slices.Insert(dirents, index, dirent{name: name, fileType: fileTypes[manifest.Directory]})
	}
	fields.size = int64(encodeDirents(dirents, nil))
	nid, dataOffset := l.addInodeWithData(fields)
	l.directories = append(l.directories, Inode{directory.Path, uint32(nid)})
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
	encodeDirents(dirents, l.image.body[dataOffset:])
	l.direntExtents = append(l.direntExtents, [2]int{dataOffset, dataOffset + int(fields.size)})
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

func (l *Layout) addEntry(entry *manifest.Entry, parentNid uint64) uint64 {
	switch entry.Kind {
	case manifest.Directory:
		entries, prefixLength := l.children[entry.Path], len(manifest.GetPrefix(entry.Path))
		dirents := make([]dirent, len(entries), len(entries)+2)
		for index, child := range entries {
			dirents[index].name = child.Path[prefixLength:]
		}
		return l.addDirectory(entry, dirents, entries, parentNid)
	case manifest.File:
		return l.addFile(entry)
	case manifest.Symlink:
		nid, dataOffset := l.addInodeWithData(inode{mode: unix.S_IFLNK | 0o777, size: int64(len(entry.Target)), modifiedNanos: entry.ModifiedNanos})
		copy(l.image.body[dataOffset:], entry.Target)
		l.files = append(l.files, chunkedFile{entry: entry, nid: nid})
		return nid
	default:
		_, nid := l.addInode(inode{mode: unix.S_IFCHR}, 0)
		return nid
	}
}

func (l *Layout) addFile(entry *manifest.Entry) uint64 {
	fields := inode{mode: unix.S_IFREG | entry.Mode, size: entry.Size, modifiedNanos: entry.ModifiedNanos}
	if entry.Size > 0 {
		fields.layout, fields.union = layoutChunks, chunkFormatIndexes|uint32(bits.TrailingZeros(chunk.MaxSize/BlockSize))
	}
	_, nid := l.addInode(fields, 0)
	l.files = append(l.files, chunkedFile{entry: entry, offset: l.extendBody(len(entry.Chunks) * chunkIndexSize), nid: nid})
	return nid
}
