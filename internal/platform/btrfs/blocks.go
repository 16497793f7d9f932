package btrfs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
)

// These are the IDs of trees, and the types of their items, in the on-disk format.
const (
	rootTreeID, extentTreeID, topSubvolumeID, quotaTreeID = 1, 2, 5, 8
	firstFreeObjectID, lastFreeObjectID                   = 256, math.MaxUint64 - 255

	fileExtentType, rootItemType, extentItemType, metadataItemType, chunkItemType, quotaLimitType = 108, 132, 168, 169, 228, 244
)

// TreeBlockBytes is the size of a block of metadata.
const TreeBlockBytes = nodeBytes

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
	treeID, minObjectID, maxObjectID, minOffset, maxOffset, _, maxTransactionID uint64
	minType, maxType, itemCount, _                                              uint32
	_                                                                           [4]uint64
	bufferBytes                                                                 uint64
	buffer                                                                      [64 << 10]byte
}

// visitItems calls visit for each item of a tree. item.data is valid during the call.
func (a *searchArgument) visitItems(descriptor int, treeID uint64, visit func(item)) error {
	const headerBytes = 32
	a.treeID, a.minObjectID, a.minType, a.minOffset = treeID, 0, 0, 0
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
	logical            Range
	deviceOffset       int64
	isData, isMetadata bool
}

func (g blockGroup) getDeviceRange() Range {
	return Range{g.deviceOffset, g.deviceOffset + g.logical.GetLength()}
}

// listBlockGroups returns them in the order of their logical addresses.
func listBlockGroups(descriptor int) (groups []blockGroup, err error) {
	const flagsOffset, dataFlag, metadataFlag, stripeCountOffset, stripeOffsetOffset = 24, 1, 1 << 2, 44, 56
	searchErr := new(searchArgument).visitItems(descriptor, chunkTreeID, func(i item) {
		if i.itemType != chunkItemType {
			return
		} else if stripeCount := binary.LittleEndian.Uint16(i.data[stripeCountOffset:]); stripeCount != 1 {
			err = fmt.Errorf("the block group at %d has %d stripes, expected 1", i.offset, stripeCount)
		}
		logical, flags := Range{int64(i.offset), int64(i.offset) + i.readInteger(0)}, i.readInteger(flagsOffset)
		groups = append(groups, blockGroup{logical, i.readInteger(stripeOffsetOffset), flags&dataFlag != 0, flags&metadataFlag != 0})
	})
	return groups, errors.Join(searchErr, err)
}

// GetAssignedEnd returns the end of the device's last block group. Resize relocates nothing down to that size.
func GetAssignedEnd(descriptor int) (end int64, _ error) {
	groups, err := listBlockGroups(descriptor)
	for _, group := range groups {
		end = max(end, group.getDeviceRange().End)
	}
	return end, err
}

// ListFreeTreeBlocks returns the device's offsets of the blocks for metadata that are not in use. Writers can change that during the call.
func ListFreeTreeBlocks(descriptor int) (offsets []int64, _ error) {
	const extentFlagsOffset, treeBlockFlag = 16, 2
	isUsed := map[int64]bool{}
	err := new(searchArgument).visitItems(descriptor, extentTreeID, func(i item) {
		if i.itemType == metadataItemType || i.itemType == extentItemType && i.readInteger(extentFlagsOffset)&treeBlockFlag != 0 {
			isUsed[int64(i.objectID)] = true
		}
	})
	groups, groupsErr := listBlockGroups(descriptor)
	for _, group := range groups {
		for address := group.logical.Start; group.isMetadata && address < group.logical.End; address += nodeBytes {
			if !isUsed[address] {
				offsets = append(offsets, group.deviceOffset+address-group.logical.Start)
			}
		}
	}
	return offsets, errors.Join(err, groupsErr)
}

// IsBlockOlder reports whether the free tree block at offset of device has content from transactionID or earlier. That can also be a file's.
func IsBlockOlder(device io.ReaderAt, offset int64, transactionID uint64) (bool, error) {
	const transactionOffset = 0x50
	var block [nodeBytes]byte
	var uuid [uuidBytes]byte
	_, blockErr := device.ReadAt(block[:], offset)
	_, uuidErr := device.ReadAt(uuid[:], superblockOffset+checksumBytes)
	isNewer := [uuidBytes]byte(block[checksumBytes:]) == uuid && binary.LittleEndian.Uint64(block[transactionOffset:]) > transactionID
	return !isNewer && block != [nodeBytes]byte{}, errors.Join(blockErr, uuidErr)
}

// ListDataRanges returns the ascending ranges of the device in which Btrfs allocates the content of files.
func ListDataRanges(descriptor int) (ranges []Range, _ error) {
	const stripeBytes, secondSuperblockOffset, thirdSuperblockOffset = 64 << 10, 64 << 20, 256 << 30
	groups, err := listBlockGroups(descriptor)
	for _, group := range groups {
		if group.isData {
			ranges = append(ranges, group.getDeviceRange())
		}
	}
	superblocks := []Range{{secondSuperblockOffset, secondSuperblockOffset + stripeBytes}, {thirdSuperblockOffset, thirdSuperblockOffset + stripeBytes}}
	return SubtractRanges(MergeRanges(ranges), superblocks), err
}
