package erofs

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// handleType is FILEID_INO64_GEN, which EROFS uses from Linux 6.13 on. Such a handle has the high and the low half of a nid, and a generation.
const handleType, handleBytes = 0x81, 12

// An Inode is an entry of an image. Number is what stat reports.
type Inode struct {
	Path   string
	Number uint32
}

// ListInodes returns the files and symbolic links of the image, after Build.
func (l *Layout) ListInodes() []Inode {
	inodes := make([]Inode, len(l.files))
	var numberFlag uint32
	if l.image.Redirects != nil {
		numberFlag = metaboxNumberFlag
	}
	for index, file := range l.files {
		inodes[index] = Inode{file.entry.Path, uint32(file.nid) | numberFlag}
	}
	return inodes
}

// ListDirectoryInodes returns the directories of the image.
func (l *Layout) ListDirectoryInodes() []Inode { return l.directories }

// A File is a regular file of an image.
type File struct {
	Nid  uint64
	Size int64
}

// ListFiles returns the files of minBytes, which is positive, to maxBytes, in the order of their nids, after Build.
func (l *Layout) ListFiles(minBytes, maxBytes int64) (files []File) {
	var nidFlag uint64
	if l.image.Redirects != nil {
		nidFlag = metaboxNidFlag
	}
	for _, file := range l.files {
		if file.entry.Size >= minBytes && file.entry.Size <= maxBytes {
			files = append(files, File{file.nid | nidFlag, file.entry.Size})
		}
	}
	return files
}

// NewHandle returns the file handle of an inode.
func NewHandle(nid uint64) unix.FileHandle {
	words := make([]byte, handleBytes)
	binary.NativeEndian.PutUint32(words, uint32(nid>>32))
	binary.NativeEndian.PutUint32(words[4:], uint32(nid))
	return unix.NewFileHandle(handleType, words)
}

// ParseHandle is the inverse of NewHandle.
func ParseHandle(fileHandleType int32, words []byte) (nid uint64, ok bool) {
	if fileHandleType != handleType || len(words) < handleBytes {
		return 0, false
	}
	return uint64(binary.NativeEndian.Uint32(words))<<32 | uint64(binary.NativeEndian.Uint32(words[4:])), true
}
