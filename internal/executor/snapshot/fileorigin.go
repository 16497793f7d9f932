package snapshot

import (
	"cmp"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// A FileOrigin says which earlier file a regular file is, whatever has been written to it since.
type FileOrigin struct {
	// ID is derived as a directory's is. It is 0 if the file cannot be examined.
	ID DirectoryID
	// BaseID is the ID in the base of a file that an overlay has copied up, if the kernel has recorded its path there. Otherwise it is 0.
	BaseID DirectoryID
	// IsCopiedUp marks a file of an overlay's base that has one link and no BaseID, because its data was copied up before any rename.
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

// GetFileID returns the FileOrigin.ID of a regular file of Tree.
func (c *Capture) GetFileID(path string) DirectoryID {
	if n := c.findNode(path); n != nil && n.inodeID != 0 {
		return c.convertFileID(n.inodeID)
	} else if n == nil && c.scanner.IsUpper {
		return c.findBaseFileID(path, "")
	}
	return c.FindFileOrigin(path).ID
}

// FindFileOrigin examines the regular file of Tree that is now at path.
func (c *Capture) FindFileOrigin(path string) (result FileOrigin) {
	n := c.findNode(path)
	if c.scanner.IsUpper && n == nil {
		return FileOrigin{ID: c.findBaseFileID(path, "")}
	}
	c.inspectFile(path, func(file *os.File, stat *unix.Stat_t) {
		if result.ID = c.convertFileID(getFileID(int(file.Fd()))); !c.scanner.IsUpper {
			return
		}
		if _, err := unix.Fgetxattr(int(file.Fd()), "trusted.overlay.origin", nil); err != nil {
			return
		}
		// A redirect stays when the data is copied up later.
		var redirect [manifest.MaxPathBytes + 1]byte
		if length, _ := unix.Fgetxattr(int(file.Fd()), "trusted.overlay.redirect", redirect[:]); length > 0 || n.isMetacopy {
			result.BaseID = c.findBaseFileID(path, string(redirect[:max(length, 0)]))
		}
		result.IsCopiedUp = result.BaseID == 0 && stat.Nlink == 1
	})
	return result
}

// getFileID returns the ID that an open file has by its inode, or 0.
func getFileID(descriptor int) DirectoryID {
	identity, err := GetIdentity(descriptor, "")
	if err != nil {
		return 0
	}
	return identity.getDirectoryID()
}

// convertFileID turns a result of getFileID into a FileOrigin.ID.
func (c *Capture) convertFileID(fileID DirectoryID) DirectoryID {
	return cmp.Or(c.BaseDirectories[fileID], fileID)
}

// findBaseFileID returns the ID of the base's file that an overlay finds for path by redirect, which may be empty. It returns 0 if there is none.
func (c *Capture) findBaseFileID(path, redirect string) DirectoryID {
	r, parentOrigin := &resolver{base: c.scanner.baseTree}, origin{Kind: manifest.Directory}
	parent, name := manifest.SplitPath(path)
	if parent != "" {
		parentOrigin = c.findView(r, parent).lower
	}
	if lower := r.findOrigin(&node{name: name, redirect: redirect}, parentOrigin); lower.Kind == manifest.File {
		return GetBaseDirectoryID(lower.Path)
	}
	return 0
}
