package overlay

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/mountapi"
)

// A wrapper is a regular file with the content of a loop device over a virtual file. It is the file of a small EROFS image.
//
// Only a loop device can switch to the complete segment, and each request to one costs several context switches. An image that reads
// a wrapper instead of the device gets the wrapper's page cache, whose readahead spans many small files. See journal/wrapper-files.md.
const wrapperReadaheadBytes, sectorBytes = 2 << 20, 512

// getReadaheadBytes returns the readahead of the wrappers. With a redirector only misses read them, and more than one page would make
// a miss fetch its neighbors, and a few misses look like a scan. With none at all, the kernel would request each page by itself.
func (l *layer) getReadaheadBytes() int {
	if l.redirector != nil {
		return os.Getpagesize()
	}
	return wrapperReadaheadBytes
}

// openWrappers returns a wrapper for each of the devices of l. The kernel frees their image with the last wrapper.
// Each opening of a wrapper copies the readahead size from the image's loop device, whose later users get the previous size after restoreReadahead.
func (f *layerFactory) openWrappers(l *layer, devices []*os.File) (wrappers []*os.File, restoreReadahead func(), err error) {
	source, err := f.attachWrapperImage(l, devices)
	if err != nil {
		return nil, nil, err
	}
	sectorCount, err := unix.IoctlGetInt(int(source.Fd()), unix.BLKRAGET)
	if err != nil {
		return nil, nil, errors.Join(os.NewSyscallError("BLKRAGET", err), source.Close())
	}
	restoreReadahead = func() {
		_ = unix.IoctlSetInt(int(source.Fd()), unix.BLKRASET, sectorCount) // A failure leaves only a larger size.
		source.Close()
	}
	if err = os.NewSyscallError("BLKRASET", unix.IoctlSetInt(int(source.Fd()), unix.BLKRASET, l.getReadaheadBytes()/sectorBytes)); err == nil {
		wrappers, err = mountWrappers(source, devices)
	}
	if err != nil {
		restoreReadahead()
		return nil, nil, err
	}
	return wrappers, restoreReadahead, nil
}

func (f *layerFactory) attachWrapperImage(l *layer, devices []*os.File) (device *os.File, _ error) {
	image, err := buildWrapperImage(devices)
	if err != nil {
		return nil, err
	}
	file, err := f.writeImage(image)
	if err != nil {
		return nil, err
	}
	l.imageFiles = append(l.imageFiles, file)
	return attachLoopDevice(file.file, 0, false)
}

func mountWrappers(source *os.File, devices []*os.File) (wrappers []*os.File, _ error) {
	options := []string{"ro", "source=" + source.Name()}
	for _, device := range devices {
		options = append(options, "device="+device.Name())
	}
	mount, err := mountapi.CreateMount("erofs", options, mountapi.SafeAttributes)
	if err != nil {
		return nil, err
	}
	defer unix.Close(mount)
	for index := range devices {
		descriptor, err := unix.Openat(mount, getWrapperName(index), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			closeFiles(wrappers)
			return nil, os.NewSyscallError("open a wrapper", err)
		}
		wrappers = append(wrappers, os.NewFile(uintptr(descriptor), "wrapper"))
	}
	return wrappers, nil
}

// getWrapperName returns names that sort like their indexes.
func getWrapperName(index int) string { return strconv.Itoa(1e6 + index) }

// buildWrapperImage returns an image with one file for each of its devices. A chunk's hash is its offset and the index of its device.
func buildWrapperImage(devices []*os.File) (erofs.Image, error) {
	entries := make([]*manifest.Entry, len(devices))
	for index, device := range devices {
		size, err := device.Seek(0, io.SeekEnd)
		if err != nil {
			return erofs.Image{}, err
		}
		hashes := make([]chunk.Hash, (size+chunk.MaxSize-1)/chunk.MaxSize)
		for position := range hashes {
			binary.LittleEndian.PutUint64(hashes[position][:], uint64(position)*chunk.MaxSize)
			binary.LittleEndian.PutUint64(hashes[position][8:], uint64(index))
		}
		entries[index] = &manifest.Entry{Path: getWrapperName(index), Kind: manifest.File, Mode: 0o400, Size: size, Chunks: hashes}
	}
	return erofs.NewLayout(snapshot.Layer{"": entries}, false).Build(func(hash chunk.Hash) (string, int64, bool) {
		return string(hash[8:16]), int64(binary.LittleEndian.Uint64(hash[:])), true
	}, 1)
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}
