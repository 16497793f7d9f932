package overlay

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/loopdevice"
)

// shiftedSuffix names a second device over a segment, which omits its first block. No path has this suffix.
const shiftedSuffix = "\x00"

// separateAdjacentChunks returns a Locator by which no chunk starts on one device at the address where its
// predecessor ends on another. Readahead from block devices merges those two reads without comparing the devices,
// and so returns bytes of the wrong segment. See journal/erofs-merged-reads.md.
func separateAdjacentChunks(locate erofs.Locator) erofs.Locator {
	previousDevice, previousEnd := "", int64(-1)
	return func(hash chunk.Hash) (string, int64, bool) {
		device, offset, ok := locate(hash)
		if offset == previousEnd && device != previousDevice {
			device, offset = device+shiftedSuffix, offset-erofs.BlockSize
		}
		previousDevice, previousEnd = device, offset+chunk.MaxSize // Only a file's last chunk is shorter.
		return device, offset, ok
	}
}

// parseDevice returns the segment that a device of an image shows, and the offset at which it starts.
func parseDevice(device string) (segment string, offset uint64) {
	if segment, isShifted := strings.CutSuffix(device, shiftedSuffix); isShifted {
		return segment, erofs.BlockSize
	}
	return device, 0
}

// checkDirectIO is needed because the kernel drops that flag silently.
func checkDirectIO(device *os.File) error {
	status, err := unix.IoctlLoopGetStatus64(int(device.Fd()))
	if err == nil && status.Flags&unix.LO_FLAGS_DIRECT_IO == 0 {
		return errors.New("the kernel refused direct I/O")
	}
	return err
}

// attachLoopDevice returns a read-only loop device over file, from offset on. The kernel frees it when its last user closes it.
// A virtual file needs direct I/O: without it the device serves one request at a time, so one miss would block every read.
func attachLoopDevice(file *os.File, offset uint64, isVirtual bool) (*os.File, error) {
	if !isVirtual {
		return loopdevice.Attach(file, offset, 0, unix.LO_FLAGS_READ_ONLY)
	}
	device, err := loopdevice.Attach(file, offset, erofs.BlockSize, unix.LO_FLAGS_READ_ONLY|unix.LO_FLAGS_DIRECT_IO)
	if err != nil {
		return nil, err
	}
	if err := checkDirectIO(device); err != nil {
		device.Close()
		return nil, os.NewSyscallError("configure a loop device", err)
	}
	return device, nil
}

// checkLoopSwitch fails unless this process can attach a loop device, find it again by its file, and replace that file.
func checkLoopSwitch(directory string) error {
	file, err := os.OpenFile(directory, os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Truncate(erofs.BlockSize); err != nil {
		return err
	}
	device, err := attachLoopDevice(file, 0, false)
	if err != nil {
		return err
	}
	defer device.Close()
	fileName, err := loopdevice.ReadBackingName(filepath.Base(device.Name()))
	if err != nil {
		return err
	}
	if attached, err := loopdevice.ListAttached(); err != nil || len(attached[fileName]) == 0 {
		return errors.Join(fmt.Errorf("the list of loop devices lacks %s", device.Name()), err)
	}
	return loopdevice.ReplaceFile(device, file)
}

// hasVirtualFile reports whether the named loop device may not have switched. Only a virtual file's name is an ID without a suffix.
func hasVirtualFile(deviceName string) bool {
	fileName, readErr := loopdevice.ReadBackingName(deviceName)
	_, parseErr := id.Parse[id.Segment](fileName)
	return readErr != nil || parseErr == nil
}
