package loopdevice

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// deviceAttribute names the loop device that an image was last attached to.
	deviceAttribute = "trusted.snapws.device"
	detachTimeout   = 5 * time.Second
	imageBlockSize  = 4096
)

// OpenImage returns the only loop device of a file system's image, which holds the image's file lock. wasAttached says that
// the device is that of an earlier process, and has stayed in use. The error matches unix.EBUSY if anything else holds the lock.
func OpenImage(image *os.File) (device *os.File, wasAttached bool, err error) {
	descriptor := int(image.Fd())
	for deadline := time.Now().Add(detachTimeout); unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB) != nil; time.Sleep(10 * time.Millisecond) {
		var name [32]byte
		length, _ := unix.Fgetxattr(descriptor, deviceAttribute, name[:])
		if device := OpenAttached(string(name[:max(length, 0)]), image); device != nil {
			return device, true, nil
		} else if time.Now().After(deadline) {
			return nil, false, fmt.Errorf("%q is locked by another process or loop device: %w", image.Name(), unix.EBUSY)
		}
	}
	if device, err = Attach(image, 0, imageBlockSize, unix.LO_FLAGS_DIRECT_IO); err != nil {
		return nil, false, err
	}
	if err := unix.Fsetxattr(descriptor, deviceAttribute, []byte(filepath.Base(device.Name())), 0); err != nil {
		device.Close()
		return nil, false, os.NewSyscallError("set attribute "+deviceAttribute, err)
	}
	return device, false, nil
}
