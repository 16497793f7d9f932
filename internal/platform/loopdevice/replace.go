package loopdevice

import (
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// loopChangeFD is LOOP_CHANGE_FD.
const loopChangeFD = 0x4c06

// OpenAllAttached opens the devices that are attached to file, whose name is the one that it has in its directory.
func OpenAllAttached(file *os.File) (devices []*os.File) {
	paths, _ := filepath.Glob("/sys/block/loop*/loop/backing_file") // The pattern is valid.
	for _, path := range paths {
		// The name spares other programs' devices from being opened. A device may be freed meanwhile.
		if backingPath, _ := os.ReadFile(path); strings.Contains(string(backingPath), filepath.Base(file.Name())) {
			if device := OpenAttached(filepath.Base(filepath.Dir(filepath.Dir(path))), file); device != nil {
				devices = append(devices, device)
			}
		}
	}
	return devices
}

// ReplaceFile makes a read-only device read the page cache of file, which has the size and content of its present one.
func ReplaceFile(device, file *os.File) error {
	// Turning direct I/O off syncs the device's file, so it comes first.
	if err := unix.IoctlSetInt(int(device.Fd()), unix.LOOP_SET_DIRECT_IO, 0); err != nil {
		return os.NewSyscallError("LOOP_SET_DIRECT_IO", err)
	}
	return os.NewSyscallError("LOOP_CHANGE_FD", unix.IoctlSetInt(int(device.Fd()), loopChangeFD, int(file.Fd())))
}
