package pool

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/btrfs"
)

const blockBytes = 4096

var blockHashSeed = maphash.MakeSeed()

// suspectBlocks are the ascending data blocks of an image's file that may still have an ended layer's content.
// A block is no longer one of them once it has zeros, has changed, or is written content of a live file.
type suspectBlocks []suspectBlock

type suspectBlock struct {
	offset int64
	hash   uint64
}

// selectRange returns a subslice of s.
func (s suspectBlocks) selectRange(r btrfs.Range) suspectBlocks {
	findIndex := func(offset int64) int {
		index, _ := slices.BinarySearchFunc(s, offset, func(block suspectBlock, offset int64) int { return cmp.Compare(block.offset, offset) })
		return index
	}
	return s[findIndex(r.Start):findIndex(r.End)]
}

// selectUnchanged returns the blocks of s that are in the ascending ranges, and have the same content in file as before.
func (s suspectBlocks) selectUnchanged(ctx context.Context, file *os.File, ranges []btrfs.Range) (suspectBlocks, error) {
	var suspectRanges []btrfs.Range
	for _, r := range ranges {
		for _, block := range s.selectRange(r) {
			suspectRanges = append(suspectRanges, btrfs.Range{Start: block.offset, End: block.offset + blockBytes})
		}
	}
	current, err := readNonzeroBlocks(ctx, file, btrfs.MergeRanges(suspectRanges))
	return slices.DeleteFunc(current, func(block suspectBlock) bool {
		return s.selectRange(btrfs.Range{Start: block.offset, End: block.offset + blockBytes})[0] != block
	}), err
}

// readNonzeroBlocks reads the ascending ranges of file, except its holes.
func readNonzeroBlocks(ctx context.Context, file *os.File, ranges []btrfs.Range) (blocks suspectBlocks, err error) {
	buffer := make([]byte, 256*blockBytes)
	for _, r := range ranges {
		for offset := r.Start; offset < r.End; {
			if offset, err = unix.Seek(int(file.Fd()), offset, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
				return blocks, nil
			} else if err = cmp.Or(os.NewSyscallError("lseek", err), ctx.Err()); err != nil {
				return nil, err
			}
			offset -= offset % blockBytes
			content := buffer[:max(min(int64(len(buffer)), r.End-offset), 0)]
			if _, err := file.ReadAt(content, offset); err != nil {
				return nil, err
			}
			for block := range slices.Chunk(content, blockBytes) {
				if [blockBytes]byte(block) != [blockBytes]byte{} {
					blocks = append(blocks, suspectBlock{offset, maphash.Bytes(blockHashSeed, block)})
				}
				offset += blockBytes
			}
		}
	}
	return blocks, nil
}

// listWrittenRanges returns the ascending ranges of the device that have the content of live files.
func listWrittenRanges(references []btrfs.Reference) (ranges []btrfs.Range) {
	for _, reference := range references {
		if !reference.IsPreallocated {
			ranges = append(ranges, reference.Blocks)
		}
	}
	return btrfs.MergeRanges(ranges)
}
