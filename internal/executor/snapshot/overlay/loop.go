package overlay

import (
	"errors"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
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

// attachLoopDevice returns a read-only loop device over file, from offset on. The kernel frees it when its last user closes it.
func attachLoopDevice(file *os.File, offset uint64) (*os.File, error) {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	for {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, os.NewSyscallError("find a free loop device", err)
		}
		device, err := os.Open("/dev/loop" + strconv.Itoa(number))
		if err != nil {
			return nil, err
		}
		config := unix.LoopConfig{Fd: uint32(file.Fd()), Info: unix.LoopInfo64{Offset: offset, Flags: unix.LO_FLAGS_READ_ONLY | unix.LO_FLAGS_AUTOCLEAR}}
		if err = unix.IoctlLoopConfigure(int(device.Fd()), &config); err == nil {
			return device, nil
		}
		device.Close()
		if !errors.Is(err, unix.EBUSY) { // Another process took the device first.
			return nil, os.NewSyscallError("configure a loop device", err)
		}
	}
}
