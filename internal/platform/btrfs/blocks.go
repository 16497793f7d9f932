package btrfs

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// These are the IDs of trees, and the types of their items, in the on-disk format.
const (
	rootTreeID, extentTreeID, topSubvolumeID = 1, 2, 5
	firstFreeObjectID, lastFreeObjectID      = 256, math.MaxUint64 - 255

	fileExtentType, rootItemType, extentItemType, metadataItemType, chunkItemType = 108, 132, 168, 169, 228
)

// A Range has the bytes from Start up to, but not including, End.
type Range struct{ Start, End int64 }

// CompareRanges orders ranges by their start.
func CompareRanges(a, b Range) int { return cmp.Compare(a.Start, b.Start) }

// reservedRanges has the start of the device, with the superblock, and the superblock's two copies.
var reservedRanges = []Range{{0, 1 << 20}, {64 << 20, 64<<20 + superblockBytes}, {256 << 30, 256<<30 + superblockBytes}}

// An item is the key and the data of an entry of a tree.
type item struct {
	objectID, offset uint64
	itemType         uint32
	data             []byte
}

func (i item) readInteger(offset int) int64 {
	return int64(binary.LittleEndian.Uint64(i.data[offset:]))
}

// searchArgument is struct btrfs_ioctl_search_args_v2.
type searchArgument struct {
	treeID, minObjectID, maxObjectID, minOffset, maxOffset, minTransactionID, maxTransactionID uint64
	minType, maxType, itemCount, _                                                             uint32
	_                                                                                          [4]uint64
	bufferBytes                                                                                uint64
	buffer                                                                                     [64 << 10]byte
}

// visitItems calls visit for each item of a tree's leaves that were last changed in minTransactionID or later. item.data is valid during the call.
func (a *searchArgument) visitItems(descriptor int, treeID, minTransactionID uint64, visit func(item)) error {
	const headerBytes = 32
	a.treeID, a.minObjectID, a.minType, a.minOffset, a.minTransactionID = treeID, 0, 0, 0, minTransactionID
	a.maxObjectID, a.maxType, a.maxOffset, a.maxTransactionID = math.MaxUint64, math.MaxUint8, math.MaxUint64, math.MaxUint64
	for {
		a.itemCount, a.bufferBytes = math.MaxUint32, uint64(len(a.buffer))
		if err := callIoctl(descriptor, "BTRFS_IOC_TREE_SEARCH_V2", 0xc0709411, a); err != nil || a.itemCount == 0 {
			return err
		}
		var last item
		for rest, order := a.buffer[:], binary.NativeEndian; a.itemCount > 0; a.itemCount-- {
			last = item{order.Uint64(rest[8:]), order.Uint64(rest[16:]), order.Uint32(rest[24:]), rest[headerBytes:][:order.Uint32(rest[28:])]}
			rest = rest[headerBytes+len(last.data):]
			visit(last)
		}
		// The next search starts at the key after last. No object has the highest ID.
		if a.minObjectID, a.minType, a.minOffset = last.objectID, last.itemType, last.offset+1; a.minOffset == 0 {
			if a.minType++; a.minType > math.MaxUint8 {
				a.minObjectID, a.minType = a.minObjectID+1, 0
			}
		}
	}
}

// A blockGroup maps a range of logical addresses to the device.
type blockGroup struct {
	logical      Range
	deviceOffset int64
}

// listBlockGroups returns them in the order of their logical addresses.
func listBlockGroups(descriptor int) (groups []blockGroup, err error) {
	const stripeCountOffset, stripeOffsetOffset = 44, 56
	searchErr := new(searchArgument).visitItems(descriptor, chunkTreeID, 0, func(i item) {
		if i.itemType != chunkItemType {
			return
		} else if stripeCount := binary.LittleEndian.Uint16(i.data[stripeCountOffset:]); stripeCount != 1 {
			err = fmt.Errorf("the block group at %d has %d stripes, expected 1", i.offset, stripeCount)
		}
		groups = append(groups, blockGroup{Range{int64(i.offset), int64(i.offset) + i.readInteger(0)}, i.readInteger(stripeOffsetOffset)})
	})
	return groups, errors.Join(searchErr, err)
}

// GetAssignedEnd returns the end of the device's last block group. Resize relocates nothing down to that size.
func GetAssignedEnd(descriptor int) (end int64, _ error) {
	groups, err := listBlockGroups(descriptor)
	for _, group := range groups {
		end = max(end, group.deviceOffset+group.logical.End-group.logical.Start)
	}
	return end, err
}

// UsedBlocks collects the ranges of a device that hold metadata or the written content of a file. Preallocated content is not among them.
// Its zero value is empty.
type UsedBlocks struct {
	// ranges are ascending and disjoint.
	ranges []Range
}

// AddChanges adds what the trees have gained in minTransactionID or later. It runs beside writers, and may miss the changes during the call.
// So u is complete after a call with 0, and another on the frozen file system with an ID from before the first.
// It then also has ranges that were freed in between.
func (u *UsedBlocks) AddChanges(descriptor int, minTransactionID uint64) error {
	search, treeIDs := new(searchArgument), []uint64{rootTreeID, extentTreeID}
	err := search.visitItems(descriptor, rootTreeID, 0, func(i item) {
		if i.itemType == rootItemType && (i.objectID == topSubvolumeID || i.objectID >= firstFreeObjectID && i.objectID <= lastFreeObjectID) {
			treeIDs = append(treeIDs, i.objectID)
		}
	})
	var logicalRanges []Range
	for _, treeID := range treeIDs {
		err = cmp.Or(err, search.visitItems(descriptor, treeID, minTransactionID, func(i item) {
			if used, isUsed := i.findUsedRange(); isUsed {
				logicalRanges = append(logicalRanges, used)
			}
		}))
	}
	ranges, mapErr := mapToDevice(descriptor, logicalRanges)
	u.ranges = mergeRanges(slices.Concat(u.ranges, ranges, reservedRanges))
	return errors.Join(err, mapErr)
}

// ListPreallocated returns the ascending ranges of the device that the files of the top subvolume have preallocated.
func ListPreallocated(descriptor int) ([]Range, error) {
	var logicalRanges []Range
	err := new(searchArgument).visitItems(descriptor, topSubvolumeID, 0, func(i item) {
		if i.itemType == fileExtentType && i.data[kindOffset] == preallocatedKind {
			logicalRanges = append(logicalRanges, i.getReferencedRange())
		}
	})
	ranges, mapErr := mapToDevice(descriptor, logicalRanges)
	return mergeRanges(ranges), errors.Join(err, mapErr)
}

// mapToDevice takes the ranges of extents, none of which spans two block groups. It omits those whose group was freed.
func mapToDevice(descriptor int, logicalRanges []Range) (ranges []Range, _ error) {
	groups, err := listBlockGroups(descriptor)
	for _, r := range logicalRanges {
		index, _ := slices.BinarySearchFunc(groups, r.Start, func(group blockGroup, start int64) int { return cmp.Compare(group.logical.End-1, start) })
		if index < len(groups) && groups[index].logical.Start <= r.Start {
			shift := groups[index].deviceOffset - groups[index].logical.Start
			ranges = append(ranges, Range{r.Start + shift, r.End + shift})
		}
	}
	return ranges, err
}

// These are the offsets in an item of fileExtentType, and two values at kindOffset.
const (
	compressionOffset, kindOffset, addressOffset, diskBytesOffset, startOffset, bytesOffset = 16, 20, 21, 29, 37, 45
	regularKind, preallocatedKind                                                           = 1, 2
)

// getReferencedRange returns the part of its uncompressed extent to which an item of fileExtentType refers.
func (i item) getReferencedRange() Range {
	start := i.readInteger(addressOffset) + i.readInteger(startOffset)
	return Range{start, start + i.readInteger(bytesOffset)}
}

// findUsedRange returns the logical addresses of the tree block or the written content that i describes.
func (i item) findUsedRange() (_ Range, isUsed bool) {
	const extentFlagsOffset, treeBlockFlag = 16, 2
	switch i.itemType {
	case metadataItemType:
		return Range{int64(i.objectID), int64(i.objectID) + nodeBytes}, true
	case extentItemType:
		return Range{int64(i.objectID), int64(i.objectID + i.offset)}, i.readInteger(extentFlagsOffset)&treeBlockFlag != 0
	case fileExtentType:
		if i.data[kindOffset] != regularKind || i.readInteger(addressOffset) == 0 {
			return Range{}, false
		} else if address := i.readInteger(addressOffset); i.data[compressionOffset] != 0 {
			return Range{address, address + i.readInteger(diskBytesOffset)}, true
		}
		return i.getReferencedRange(), true
	}
	return Range{}, false
}

func mergeRanges(ranges []Range) []Range {
	slices.SortFunc(ranges, CompareRanges)
	merged := ranges[:0]
	for _, r := range ranges {
		if last := len(merged) - 1; last >= 0 && r.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, r.End)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// FindUnused returns the first range from offset on that u lacks. The last one ends at math.MaxInt64.
func (u *UsedBlocks) FindUnused(offset int64) Range {
	index, _ := slices.BinarySearchFunc(u.ranges, offset, func(r Range, offset int64) int { return cmp.Compare(r.End-1, offset) })
	if index < len(u.ranges) && u.ranges[index].Start <= offset {
		offset, index = u.ranges[index].End, index+1
	}
	if index == len(u.ranges) {
		return Range{offset, math.MaxInt64}
	}
	return Range{offset, u.ranges[index].Start}
}
