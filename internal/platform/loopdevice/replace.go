package loopdevice

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// loopChangeFD is LOOP_CHANGE_FD.
const loopChangeFD = 0x4c06

// ReadBackingName returns the base name of the file that the named device, such as "loop3", is attached to.
func ReadBackingName(name string) (string, error) {
	path, err := os.ReadFile("/sys/block/" + name + "/loop/backing_file")
	return filepath.Base(strings.TrimSuffix(strings.TrimSuffix(string(path), "\n"), " (deleted)")), err
}

// ListAttached maps the base name of each file that has loop devices to the names of those.
func ListAttached() (map[string][]string, error) {
	partitions, err := os.ReadFile("/proc/partitions") // Unlike /sys/block, it omits the free devices, of which there can be thousands.
	if err != nil {
		return nil, err
	}
	attached := map[string][]string{}
	for name := range strings.FieldsSeq(string(partitions)) {
		if !strings.HasPrefix(name, "loop") {
			continue
		}
		// After ENODEV the device was freed during the read. A file whose path is too long is not a virtual one.
		if backingName, err := ReadBackingName(name); err == nil {
			attached[backingName] = append(attached[backingName], name)
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ENODEV) && !errors.Is(err, unix.ENAMETOOLONG) {
			return nil, err
		}
	}
	return attached, nil
}

// ReplaceFile makes a read-only device read the page cache of file, which has the size and content of its present one.
func ReplaceFile(device, file *os.File) error {
	// Turning direct I/O off syncs the device's file, so it comes first.
	if err := unix.IoctlSetInt(int(device.Fd()), unix.LOOP_SET_DIRECT_IO, 0); err != nil {
		return os.NewSyscallError("LOOP_SET_DIRECT_IO", err)
	}
	return os.NewSyscallError("LOOP_CHANGE_FD", unix.IoctlSetInt(int(device.Fd()), loopChangeFD, int(file.Fd())))
}
