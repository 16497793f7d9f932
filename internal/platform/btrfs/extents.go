package btrfs

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A FileID identifies a file, also one without a name.
type FileID struct{ subvolumeID, inode uint64 }

// A Reference maps a range of a file to a part of an extent. Btrfs frees an extent only as a whole, with its last reference.
type Reference struct {
	File      FileID
	FileRange Range
	// Extent and Blocks, which is the referenced part of Extent, are ranges of the device.
	Extent, Blocks Range
	// IsPreallocated says that Blocks was never written, and so has the bytes of its previous use.
	IsPreallocated bool
}

// ListReferences returns those of all subvolumes, file by file. Writers can change them during the call.
func ListReferences(descriptor int) ([]Reference, error) {
	treeIDs := []uint64{topSubvolumeID}
	err := new(searchArgument).visitItems(descriptor, rootTreeID, func(i item) {
		if i.itemType == rootItemType && i.objectID >= firstFreeObjectID && i.objectID <= lastFreeObjectID {
			treeIDs = append(treeIDs, i.objectID)
		}
	})
	references, listErr := listTreeReferences(descriptor, treeIDs)
	return references, errors.Join(err, listErr)
}

// ListPreallocated returns the ascending ranges of the device that the files of the top subvolume have preallocated and not written.
func ListPreallocated(descriptor int) (ranges []Range, _ error) {
	references, err := listTreeReferences(descriptor, []uint64{topSubvolumeID})
	for _, reference := range references {
		if reference.IsPreallocated {
			ranges = append(ranges, reference.Blocks)
		}
	}
	return MergeRanges(ranges), err
}

func listTreeReferences(descriptor int, treeIDs []uint64) (references []Reference, err error) {
	const compressionOffset, kindOffset, addressOffset, extentBytesOffset, startOffset, bytesOffset = 16, 20, 21, 29, 37, 45
	const inlineKind, preallocatedKind = 0, 2
	search := new(searchArgument)
	for _, treeID := range treeIDs {
		err = cmp.Or(err, search.visitItems(descriptor, treeID, func(i item) {
			if i.itemType != fileExtentType || i.data[kindOffset] == inlineKind || i.readInteger(addressOffset) == 0 {
				return
			}
			address, byteCount := i.readInteger(addressOffset), i.readInteger(bytesOffset)
			extent := Range{address, address + i.readInteger(extentBytesOffset)}
			blocks := extent
			if i.data[compressionOffset] == 0 {
				blocks = Range{address + i.readInteger(startOffset), address + i.readInteger(startOffset) + byteCount}
			}
			fileRange := Range{int64(i.offset), int64(i.offset) + byteCount}
			references = append(references, Reference{FileID{treeID, i.objectID}, fileRange, extent, blocks, i.data[kindOffset] == preallocatedKind})
		}))
	}
	groups, groupsErr := listBlockGroups(descriptor)
	return mapToDevice(groups, references), errors.Join(err, groupsErr)
}

// mapToDevice converts the logical addresses of references in place. It omits those whose group was freed. No extent spans two groups.
func mapToDevice(groups []blockGroup, references []Reference) []Reference {
	mapped := references[:0]
	for _, r := range references {
		index, _ := slices.BinarySearchFunc(groups, r.Extent.Start, func(group blockGroup, start int64) int { return cmp.Compare(group.logical.End-1, start) })
		if index < len(groups) && groups[index].logical.Start <= r.Extent.Start {
			shift := groups[index].deviceOffset - groups[index].logical.Start
			r.Extent, r.Blocks = Range{r.Extent.Start + shift, r.Extent.End + shift}, Range{r.Blocks.Start + shift, r.Blocks.End + shift}
			mapped = append(mapped, r)
		}
	}
	return mapped
}

// OpenFile opens id for reading, without a change of its access time. It fails with ESTALE if the file was deleted.
func OpenFile(descriptor int, id FileID) (*os.File, error) {
	const handleType, anyGeneration = 0x4d, 0 // FILEID_BTRFS_WITHOUT_PARENT
	order := binary.NativeEndian
	handle := order.AppendUint32(order.AppendUint64(order.AppendUint64(nil, id.inode), id.subvolumeID), anyGeneration)
	// Without O_NONBLOCK, the call would wait for the holder of a lease.
	file, err := unix.OpenByHandleAt(descriptor, unix.NewFileHandle(handleType, handle), unix.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK|unix.O_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("open_by_handle_at", err)
	}
	return os.NewFile(uintptr(file), "a file of the pool"), nil
}
