package snapshot

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
)

const (
	directoryFlags = unix.O_RDONLY | unix.O_DIRECTORY
	// fileFlags does not block on a FIFO that replaced the file.
	fileFlags = unix.O_RDONLY | unix.O_NONBLOCK | unix.O_NOCTTY
)

// GetDescriptorPath returns a short path that names exactly the file that descriptor is open on.
func GetDescriptorPath(descriptor int) string { return "/proc/self/fd/" + strconv.Itoa(descriptor) }

// openAt opens path without following any symbolic link. resolve adds RESOLVE_* restrictions.
func openAt(directory int, path string, flags int, resolve uint64) (int, error) {
	how := unix.OpenHow{Flags: uint64(flags | unix.O_CLOEXEC), Resolve: resolve | unix.RESOLVE_NO_SYMLINKS}
	if flags&unix.O_CREAT != 0 {
		how.Mode = 0o600
	}
	for {
		if descriptor, err := unix.Openat2(directory, path, &how); !errors.Is(err, unix.EINTR) {
			return descriptor, err
		}
	}
}

// readNames returns the sorted names in a directory that was just opened.
func readNames(directory int) ([]string, error) {
	buffer := chunkBuffers.Get().(*[chunk.MaxSize]byte)
	defer chunkBuffers.Put(buffer)
	var names []string
	for {
		length, err := unix.Getdents(directory, buffer[:])
		if errors.Is(err, unix.EINTR) {
			continue
		} else if length <= 0 {
			slices.Sort(names)
			return slices.Compact(names), err
		}
		// unix.ParseDirent would drop entries with inode number 0, which some file systems give to whiteouts.
		const lengthOffset, nameOffset = 16, 19
		for records := buffer[:length]; len(records) > 0; records = records[binary.NativeEndian.Uint16(records[lengthOffset:]):] {
			if name := unix.ByteSliceToString(records[nameOffset:]); name != "." && name != ".." {
				names = append(names, name)
			}
		}
	}
}

// NewPathError gives the failure of a system call on a user's path its API code.
func NewPathError(operation, path string, err error) error {
	code := apierror.From(err).Code
	switch {
	case errors.Is(err, fs.ErrPermission), errors.Is(err, unix.EROFS):
		code = apierror.PermissionDenied
	case errors.Is(err, unix.ENOENT):
		code = apierror.NotFound
	case errors.Is(err, unix.ELOOP):
		return apierror.New(apierror.InvalidArgument, "%s %q: the path contains a symbolic link", operation, path)
	case errors.Is(err, unix.ENOTDIR), errors.Is(err, unix.ENOTEMPTY), errors.Is(err, unix.ENAMETOOLONG):
		code = apierror.InvalidArgument
	}
	return apierror.New(code, "%s %q: %w", operation, path, err)
}

// IsEmptyDirectory reports whether a directory that was just opened is readable and has no entries.
func IsEmptyDirectory(directory int) bool {
	names, err := readNames(directory)
	return err == nil && len(names) == 0
}
