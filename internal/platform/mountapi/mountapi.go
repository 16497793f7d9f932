// Package mountapi creates detached mounts through Linux's descriptor-based mount calls.
package mountapi

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// SafeAttributes are those of every mount that holds a run's files.
const SafeAttributes = unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV | unix.MOUNT_ATTR_NOATIME

// CreateMount returns a detached mount of a new file system. Each option is "key" or "key=value".
func CreateMount(fileSystem string, options []string, attributes int) (int, error) {
	return CreateMountWithDescriptors(fileSystem, options, "", nil, attributes)
}

// CreateMountWithDescriptors is CreateMount, but then sets the option descriptorKey to each of descriptors.
func CreateMountWithDescriptors(fileSystem string, options []string, descriptorKey string, descriptors []int, attributes int) (int, error) {
	context, err := unix.Fsopen(fileSystem, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, fmt.Errorf("open file system type %s: %w", fileSystem, err)
	}
	defer unix.Close(context)
	for _, option := range options {
		if key, value, ok := strings.Cut(option, "="); ok {
			err = unix.FsconfigSetString(context, key, value)
		} else {
			err = unix.FsconfigSetFlag(context, key)
		}
		if err != nil {
			return -1, fmt.Errorf("set %s option %q: %w%s", fileSystem, option, err, readKernelMessages(context))
		}
	}
	for _, descriptor := range descriptors {
		if err := unix.FsconfigSetFd(context, descriptorKey, descriptor); err != nil {
			return -1, fmt.Errorf("set %s option %q to a descriptor: %w%s", fileSystem, descriptorKey, err, readKernelMessages(context))
		}
	}
	if err := unix.FsconfigCreate(context); err != nil {
		return -1, fmt.Errorf("create %s file system: %w%s", fileSystem, err, readKernelMessages(context))
	}
	mount, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, attributes)
	return mount, os.NewSyscallError("fsmount", err)
}

func readKernelMessages(context int) (messages string) {
	var buffer [512]byte
	for {
		length, _ := unix.Read(context, buffer[:])
		if length <= 0 {
			return messages
		}
		messages += "; " + strings.TrimSpace(string(buffer[:length]))
	}
}
