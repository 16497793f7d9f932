// Package holdlock marks a path as held by a live process, without opening it and without creating a file.
//
// The mark is an open file description lock on one byte of the parent directory, at the CRC-32 of the path's name.
// The kernel releases it when its holder dies. The Python client takes the same lock.
package holdlock

import (
	"hash/crc32"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func callFcntl(path string, command int, lockType int16) (*os.File, *unix.Flock_t, error) {
	parent, err := os.OpenFile(filepath.Dir(path), os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, nil, err
	}
	lock := &unix.Flock_t{Type: lockType, Start: int64(crc32.ChecksumIEEE([]byte(filepath.Base(path)))), Len: 1}
	if err := unix.FcntlFlock(parent.Fd(), command, lock); err != nil {
		parent.Close()
		return nil, nil, err
	}
	return parent, lock, nil
}

// Acquire holds path until release is called. Any number of processes can hold it.
func Acquire(path string) (release func(), _ error) {
	parent, lock, err := callFcntl(path, unix.F_OFD_SETLK, unix.F_RDLCK)
	if err != nil {
		return nil, err
	}
	return func() {
		// A child has a copy of the descriptor between its fork and its exec, so closing alone could leave the lock.
		lock.Type = unix.F_UNLCK
		_ = unix.FcntlFlock(parent.Fd(), unix.F_OFD_SETLK, lock) // The descriptor is valid.
		parent.Close()
	}, nil
}

// IsHeld reports whether a process is known to hold path.
func IsHeld(path string) bool {
	parent, lock, err := callFcntl(path, unix.F_OFD_GETLK, unix.F_WRLCK)
	if err != nil {
		return false
	}
	defer parent.Close()
	return lock.Type != unix.F_UNLCK
}
