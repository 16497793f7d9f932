package snapshot

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A FileOrigin says which earlier file a regular file is, whatever has been written to it since.
type FileOrigin struct {
	// ID is derived as a directory's is. It is 0 if the file cannot be examined.
	ID DirectoryID
	// IsCopiedUp marks a file of an overlay's base. The kernel does not record its path there.
	IsCopiedUp bool
}

// inspectFile calls inspect with the regular file that is now at path, unless there is none. A run cannot make it block.
func (c *Capture) inspectFile(path string, inspect func(*os.File, *unix.Stat_t)) {
	_ = c.scanner.caller.run(func() error {
		descriptor, err := c.openFile(path)
		if err != nil {
			return err
		}
		file := os.NewFile(uintptr(descriptor), path)
		var stat unix.Stat_t
		if unix.Fstat(descriptor, &stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFREG {
			inspect(file, &stat)
		}
		return file.Close()
	})
}

// FindFileOrigin examines the file that is now at path. A copy's base files have their IDs only if Spec.TracksFiles was set.
func (c *Capture) FindFileOrigin(path string) (origin FileOrigin) {
	c.inspectFile(path, func(file *os.File, stat *unix.Stat_t) {
		if identity, err := GetIdentity(int(file.Fd()), ""); err == nil {
			origin.ID = identity.getDirectoryID()
		}
		if baseID, ok := c.BaseDirectories[origin.ID]; ok {
			origin.ID = baseID
		}
		if c.scanner.IsUpper && stat.Nlink == 1 {
			_, err := unix.Fgetxattr(int(file.Fd()), "trusted.overlay.origin", nil)
			origin.IsCopiedUp = err == nil
		}
	})
	return origin
}

// SampleFile returns up to maxBytes from the start of the file that is now at path. They are not verified against Tree.
func (c *Capture) SampleFile(path string, maxBytes int64) (sample []byte) {
	c.inspectFile(path, func(file *os.File, _ *unix.Stat_t) {
		sample, _ = io.ReadAll(io.LimitReader(file, maxBytes)) // A part is a sample too.
	})
	return sample
}
