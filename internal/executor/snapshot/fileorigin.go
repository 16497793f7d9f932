package snapshot

import (
	"cmp"
	"io"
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
	// IsCopiedUp marks a file of an overlay's base that has no BaseID, because its data was copied up before any rename.
	IsCopiedUp bool
	// BaseModifiedNanos is the modification time that such a file has in the base, unless the run has set its access time.
	// A base file's two times are equal, a copy-up keeps them, and a mount never updates the access time.
	BaseModifiedNanos int64
	// HasHardLinks marks a copied-up file whose inode has more than one path.
	HasHardLinks bool
}

// Matches reports whether the file is the one that has fileID.
func (o FileOrigin) Matches(fileID DirectoryID) bool { return o.ID == fileID || o.BaseID == fileID }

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

// FindFileOrigin examines the regular file of Tree that is now at path.
func (c *Capture) FindFileOrigin(path string) (result FileOrigin) {
	n := c.root.findDescendant(path)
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
		result.IsCopiedUp, result.BaseModifiedNanos, result.HasHardLinks = result.BaseID == 0, convertToNanos(stat.Atim), stat.Nlink > 1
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

// VisitFileIDs calls visit with the FileOrigin.ID of at least each regular file that the run created, wrote or renamed. It makes no system call.
func (c *Capture) VisitFileIDs(visit func(path string, fileID DirectoryID)) {
	if !c.scanner.IsUpper && c.BaseDirectories == nil {
		return // A copy that an earlier release made.
	}
	c.root.visitDescendants("", manifest.File, func(path string, file *node) {
		if file.fileID != 0 {
			visit(path, c.convertFileID(file.fileID))
		}
	})
}

// GroupPathsByInode returns the paths of each regular file that the capture scanned: all of a copy, and those of an overlay's upper directory.
func (c *Capture) GroupPathsByInode() map[uint64][]string {
	pathsByInode := map[uint64][]string{}
	c.root.visitDescendants("", manifest.File, func(path string, file *node) {
		pathsByInode[file.version.inode] = append(pathsByInode[file.version.inode], path)
	})
	return pathsByInode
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

// SampleFile returns up to maxBytes from the start of the file that is now at path. They are not verified against Tree.
func (c *Capture) SampleFile(path string, maxBytes int64) (sample []byte) {
	c.inspectFile(path, func(file *os.File, _ *unix.Stat_t) {
		sample, _ = io.ReadAll(io.LimitReader(file, maxBytes)) // A part is a sample too.
	})
	return sample
}
