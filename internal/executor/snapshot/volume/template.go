package volume

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	blockSize   = 4096
	inodeSize   = 256
	minCapacity = 1 << 20
	// maxCapacity keeps an image below ext4's largest file.
	maxCapacity = 8 << 40
)

// A capacity is the largest size limit of a volume, in bytes. It is a power of two, so that few templates serve all limits.
type capacity int64

func getCapacity(sizeLimit int64) capacity {
	return 1 << bits.Len64(uint64(min(max(sizeLimit, minCapacity), maxCapacity)-1))
}

// getInodeCount gives small volumes an inode for each block, and large ones ext4's default of one for four blocks.
func (c capacity) getInodeCount() int64 {
	return max(min(int64(c)/blockSize, 1<<16), int64(c)/(4*blockSize)) + 4*reservedInodeCount
}

// getJournalSize grows from ext4's minimum, with which installing many files takes three times as long.
func (c capacity) getJournalSize() int64 { return min(max(int64(c)/256, 4<<20), 32<<20) }

func (c capacity) getImageSize() int64 {
	return (int64(c) + int64(c)/64 + c.getInodeCount()*inodeSize + c.getJournalSize() + 8<<20) &^ (blockSize - 1)
}

// getMetadataBytes returns an upper bound of what precedes the first block of data: the group descriptors, the first inode table and the journal.
func (c capacity) getMetadataBytes() int64 {
	const groupBytes, descriptorSize = 8 * blockSize * blockSize, 32
	groupCount := max(c.getImageSize()/groupBytes, 1)
	return groupCount*descriptorSize + c.getInodeCount()/groupCount*inodeSize + c.getJournalSize() + 32*blockSize
}

// A template holds the blocks of an empty file system that are not zero, by offset.
type template map[int64][]byte

// createTemplate runs mke2fs on a file in memory.
func createTemplate(c capacity) (template, error) {
	program, err := exec.LookPath("mke2fs")
	if err != nil {
		program = "/sbin/mke2fs"
	}
	descriptor, err := unix.MemfdCreate("volume-template", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	image := os.NewFile(uintptr(descriptor), "volume-template")
	defer image.Close()
	if err := image.Truncate(c.getImageSize()); err != nil {
		return nil, err
	}
	// The features are listed in full, because the machine's defaults may include some that its kernel lacks.
	command := exec.Command(program, "-q", "-F", "-t", "ext4", "-m", "0", "-b", strconv.Itoa(blockSize), "-I", strconv.Itoa(inodeSize),
		"-N", fmt.Sprint(c.getInodeCount()), "-J", fmt.Sprint("size=", c.getJournalSize()>>20, ",location=1"),
		"-O", "none,has_journal,ext_attr,dir_index,filetype,extent,sparse_super,sparse_super2,large_file,huge_file,dir_nlink,large_dir,extra_isize,metadata_csum",
		"-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard,num_backup_sb=0", "/proc/self/fd/3")
	command.ExtraFiles = []*os.File{image}
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("run mke2fs, of the package e2fsprogs: %w: %s", err, bytes.TrimSpace(output))
	}
	return readTemplate(image)
}

func readTemplate(image *os.File) (template, error) {
	result, block, zeros := template{}, make([]byte, blockSize), make([]byte, blockSize)
	for offset, start := int64(0), int64(0); ; offset += blockSize {
		var err error
		if offset, err = image.Seek(offset, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
			return result, nil
		} else if err != nil {
			return nil, err
		}
		if _, err := image.ReadAt(block, offset); err != nil {
			return nil, err
		}
		if !bytes.Equal(block, zeros) {
			if offset != start+int64(len(result[start])) {
				start = offset
			}
			result[start] = append(result[start], block...)
		}
	}
}

func (t template) writeTo(image *os.File) error {
	for offset, data := range t {
		if _, err := image.WriteAt(data, offset); err != nil {
			return err
		}
	}
	return nil
}
