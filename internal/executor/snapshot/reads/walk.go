package reads

import (
	"bytes"
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// The offsets of the fields of struct linux_dirent64, after d_ino.
const direntLengthOffset, direntTypeOffset, direntNameOffset = 16, 18, 19

// walkDirectory calls visit for each entry below name in parent, whose path is path. It reads inode numbers from the entries, which os.ReadDir drops.
func walkDirectory(parent int, name, path string, visit func(path string, number uint64, isDirectory bool)) error {
	directory, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if isGone(err) {
		return nil
	} else if err != nil {
		return &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(directory)
	for buffer := make([]byte, 8<<10); ; {
		length, err := unix.Getdents(directory, buffer)
		if length == 0 || isGone(err) {
			return nil
		} else if err != nil {
			return &os.PathError{Op: "list", Path: path, Err: err}
		}
		for data := buffer[:length]; len(data) > 0; data = data[binary.NativeEndian.Uint16(data[direntLengthOffset:]):] {
			child, _, _ := bytes.Cut(data[direntNameOffset:], []byte{0})
			childPath, isDirectory := manifest.JoinPath(path, string(child)), data[direntTypeOffset] == unix.DT_DIR
			if string(child) == "." || string(child) == ".." || len(childPath) > manifest.MaxPathBytes {
				continue
			}
			if visit(childPath, binary.NativeEndian.Uint64(data), isDirectory); isDirectory {
				if err := walkDirectory(directory, string(child), childPath, visit); err != nil {
					return err
				}
			}
		}
	}
}
