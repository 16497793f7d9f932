package packstore

import (
	"io"
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sys/unix"
)

// directAlignment is a multiple of what O_DIRECT requires of offsets, lengths and addresses on any disk.
const directAlignment = 4096

// bypassPageCache switches file to O_DIRECT, if its file system has that. Only the result may read it afterwards.
func bypassPageCache(file vfs.File) io.ReaderAt {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return file
	}
	return directReader(file.Fd())
}

// directReader reads any range of a descriptor that has O_DIRECT.
type directReader int

func (descriptor directReader) ReadAt(destination []byte, offset int64) (int, error) {
	skippedCount := int(offset % directAlignment)
	length := (skippedCount + len(destination) + directAlignment - 1) &^ (directAlignment - 1)
	buffer := pool.Get(length + directAlignment)
	defer pool.Put(buffer)
	aligned := buffer[-uintptr(unsafe.Pointer(&buffer[0]))%directAlignment:][:length]
	count, err := unix.Pread(int(descriptor), aligned, offset-int64(skippedCount))
	if err != nil {
		return 0, os.NewSyscallError("pread", err)
	}
	if count = copy(destination, aligned[min(skippedCount, count):count]); count < len(destination) {
		return count, io.EOF
	}
	return count, nil
}
