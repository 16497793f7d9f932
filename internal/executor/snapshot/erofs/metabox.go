package erofs

import (
	"slices"

	"golang.org/x/sys/unix"
)

// The metabox (Linux 6.17) is a file without a name, in which an image with direct devices has all inodes but the root.
//
// An inode's number is its position in the metabox, so the inodes are as far apart there as in any image. But the metabox has a map of its
// blocks, so several of its pages can be one block of the image file. Their inodes are then shifted by different amounts within their
// slots, and each page has unused copies of the others' inodes. That writes about a quarter of the pages. See journal/cold-mount-cycles.md.
const (
	featureMetabox = 0x100
	// metaboxNidFlag marks the nid of an inode in the metabox. stat shows it as metaboxNumberFlag.
	metaboxNidFlag, metaboxNumberFlag = 1 << 63, 1 << 31
	// maxMetaboxBytes keeps nids below metaboxNumberFlag.
	maxMetaboxBytes = metaboxNumberFlag * nidUnit
	// MetaboxNid is the last slot of the block of the root, whose inline data takes at most half of that. The block map follows it.
	MetaboxNid        = (BlockSize - inodeSize) / nidUnit
	blockMapEntrySize = 4
)

// A metabox maps the pages of the body to blocks of the image file.
type metabox struct {
	// firstPage is the position of the body in the metabox.
	firstPage int64
	// blocks has the block of each page of the body, counted from firstBlock. A page without content has the first.
	blocks     []uint32
	firstBlock uint32
}

func (m *metabox) getSize() int64 { return (m.firstPage + int64(len(m.blocks))) * BlockSize }

// getFileOffset converts an offset in the metabox to one in the image file.
func (m *metabox) getFileOffset(offset int64) int64 {
	return int64(m.firstBlock+m.blocks[offset/BlockSize-m.firstPage])*BlockSize + offset%BlockSize
}

// fitsMetabox reports whether moveToMetabox may be called.
func (l *Layout) fitsMetabox() bool {
	return int64(l.bodyBlock)*BlockSize+l.getEndAddress() <= maxMetaboxBytes
}

// moveToMetabox gives each inode but the root a nid in the metabox, and each extent its address in the image file.
func (l *Layout) moveToMetabox() *metabox {
	m := &metabox{firstPage: int64(l.bodyBlock), blocks: make([]uint32, l.getEndAddress()/BlockSize)}
	shifts := l.shareBlocks(m.blocks)
	shiftNid := func(nid uint64) uint64 { return nid + uint64(shifts[int64(nid)*nidUnit/BlockSize-m.firstPage]) }
	for index := range l.files {
		l.files[index].nid = shiftNid(l.files[index].nid)
	}
	for index, directory := range l.directories[1:] { // The first is the root.
		l.directories[1+index].Number = uint32(shiftNid(uint64(directory.Number))) | metaboxNumberFlag
	}
	for _, bounds := range l.direntExtents {
		for block := range slices.Chunk(l.image.body[bounds[0]:bounds[1]], BlockSize) {
			for entry := range slices.Chunk(block[:littleEndian.Uint16(block[8:])], direntSize) { // The first name follows the last entry.
				if nid := littleEndian.Uint64(entry); nid != rootNid {
					littleEndian.PutUint64(entry, shiftNid(nid)|metaboxNidFlag)
				}
			}
		}
	}
	for _, offset := range l.blockAddressOffsets {
		littleEndian.PutUint32(l.image.body[offset:], m.blocks[littleEndian.Uint32(l.image.body[offset:])])
	}
	l.bodyBlock = 1 + uint32((m.getSize()/BlockSize*blockMapEntrySize+BlockSize-1)/BlockSize) // The body follows the block map.
	return m
}

// shareBlocks fills blocks, moves the extents there, and returns the shift of each page's inodes in nids.
// A shift is less than half of the spacing, so the numbers still round to the start of their slots as float64.
func (l *Layout) shareBlocks(blocks []uint32) (shifts []uint8) {
	shifts = make([]uint8, len(blocks))
	extents, slotBytes := l.image.extents, int(min(l.spacing, BlockSize))
	// The first usedBytes of each slot in lastBlock are taken.
	lastBlock, usedBytes := int64(-1), slotBytes
	for start, end := 0, 0; start < len(extents); start = end {
		// The extents from start to end have the pages from firstPage to lastPage to themselves. Only one that exceeds its slot spans pages.
		firstPage := extents[start].address / BlockSize
		lastPage, maxLength := firstPage, 0
		for ; end < len(extents) && extents[end].address/BlockSize <= lastPage; end++ {
			length := len(l.image.getExtentData(end))
			lastPage, maxLength = max(lastPage, (extents[end].address+int64(length)-1)/BlockSize), max(maxLength, length)
		}
		if usedBytes+maxLength > slotBytes || int64(usedBytes) >= l.spacing/2 {
			lastBlock, usedBytes = lastBlock+1, 0
		}
		for index := start; index < end; index++ {
			extents[index].address += (lastBlock-firstPage)*BlockSize + int64(usedBytes)
		}
		for page := firstPage; page <= lastPage; page++ {
			blocks[page] = uint32(lastBlock + page - firstPage)
		}
		shifts[firstPage] = uint8(usedBytes / nidUnit)
		lastBlock, usedBytes = int64(blocks[lastPage]), usedBytes+roundUp(maxLength, nidUnit)
	}
	return shifts
}

// writeMetabox adds the inode of m to the header, and its block map to the image. The part of the map that precedes the body's is a hole.
func (l *Layout) writeMetabox(m *metabox, rootBlock uint32) {
	m.firstBlock = rootBlock + l.bodyBlock
	inode{layout: layoutChunks, mode: unix.S_IFREG | 0o400, size: m.getSize()}.encode(l.image.header[rootBlock*BlockSize+MetaboxNid*nidUnit:], 0)
	l.image.blockMap, l.image.blockMapOffset = make([]byte, 0, len(m.blocks)*blockMapEntrySize), int64(len(l.image.header))+m.firstPage*blockMapEntrySize
	for _, block := range m.blocks {
		l.image.blockMap = littleEndian.AppendUint32(l.image.blockMap, m.firstBlock+block)
	}
	superblock := l.image.header[superblockOffset:]
	superblock[13] = 1 // The extension has 16 bytes.
	littleEndian.PutUint32(superblock[80:], littleEndian.Uint32(superblock[80:])|featureMetabox)
	littleEndian.PutUint64(superblock[128:], MetaboxNid)
}
