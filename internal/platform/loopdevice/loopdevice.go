// Package loopdevice attaches files to loop devices, and finds the devices of an earlier process.
package loopdevice

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// attachMutex keeps concurrent callers from being offered the same free device.
var attachMutex sync.Mutex

// Attach returns a loop device over file. The kernel frees it when its last user closes it, and until then
// holds file's open file description, with its locks. A blockSize of 0 is the kernel's default.
func Attach(file *os.File, offset uint64, blockSize, flags uint32) (*os.File, error) {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	mode := os.O_RDWR
	if flags&unix.LO_FLAGS_READ_ONLY != 0 {
		mode = os.O_RDONLY
	}
	config := unix.LoopConfig{Fd: uint32(file.Fd()), Size: blockSize, Info: unix.LoopInfo64{Offset: offset, Flags: flags | unix.LO_FLAGS_AUTOCLEAR}}
	attachMutex.Lock()
	defer attachMutex.Unlock()
	for {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, os.NewSyscallError("find a free loop device", err)
		}
		device, err := openDevice("loop"+strconv.Itoa(number), mode)
		if errors.Is(err, unix.ENXIO) { // Another process used the device, and is freeing it.
			continue
		} else if err != nil {
			return nil, err
		}
		if err = unix.IoctlLoopConfigure(int(device.Fd()), &config); err == nil {
			return device, nil
		}
		device.Close()
		if !errors.Is(err, unix.EBUSY) { // Another process took the device first.
			return nil, os.NewSyscallError("configure a loop device", err)
		}
	}
}

// openDevice creates the device's node if necessary: a container's /dev lacks the devices that were added after its start.
func openDevice(name string, mode int) (*os.File, error) {
	path := "/dev/" + name
	device, err := os.OpenFile(path, mode, 0)
	if !errors.Is(err, fs.ErrNotExist) {
		return device, err
	}
	numbers, err := os.ReadFile("/sys/block/" + name + "/dev")
	if err != nil {
		return nil, err
	}
	var major, minor uint32
	if _, err := fmt.Sscanf(string(numbers), "%d:%d", &major, &minor); err != nil {
		return nil, fmt.Errorf("parse the device number %q of %s: %w", numbers, name, err)
	}
	if err := unix.Mknod(path, unix.S_IFBLK|0o600, int(unix.Mkdev(major, minor))); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, &os.PathError{Op: "mknod", Path: path, Err: err}
	}
	return os.OpenFile(path, mode, 0)
}

// OpenAttached opens the named device, such as "loop3". It returns nil unless that device is attached to file.
func OpenAttached(name string, file *os.File) *os.File {
	var stat unix.Stat_t
	if !strings.HasPrefix(name, "loop") || name != filepath.Base(name) || unix.Fstat(int(file.Fd()), &stat) != nil {
		return nil
	}
	device, err := openDevice(name, os.O_RDONLY)
	if err != nil {
		return nil
	}
	if status, err := unix.IoctlLoopGetStatus64(int(device.Fd())); err != nil || status.Device != stat.Dev || status.Inode != stat.Ino {
		device.Close()
		return nil
	}
	return device
}
