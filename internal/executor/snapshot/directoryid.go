package snapshot

import (
	"encoding/binary"
	"hash/fnv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// A DirectoryID identifies a directory of one mount. It survives renames and restarts, and
// a directory that is deleted and created again gets another. It is stored, so its derivation must not change.
type DirectoryID uint64

func hashDirectoryID(data []byte) DirectoryID {
	hash := fnv.New64a()
	hash.Write(data)
	return DirectoryID(hash.Sum64())
}

// GetBaseDirectoryID returns the ID of the directory that the mount's base has at path.
func GetBaseDirectoryID(path string) DirectoryID { return hashDirectoryID([]byte(path)) }

func (i Identity) getDirectoryID() DirectoryID {
	// No path starts with NUL.
	return hashDirectoryID(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{0}, i.Inode), uint64(i.BirthNanos)))
}

// BaseDirectories maps the ID that each directory of a new copy has by its inode to its ID in the base.
type BaseDirectories map[DirectoryID]DirectoryID

// ListBaseDirectories describes the directories and regular files of the copy of tree that Populate has just written.
func (s *Scanner) ListBaseDirectories(tree manifest.Tree) BaseDirectories {
	directories := BaseDirectories{}
	for entry := range tree.All() {
		if entry.Kind != manifest.Directory && entry.Kind != manifest.File {
			continue
		}
		// A directory that denies access has no entry, and so counts as created by the run.
		if identity, err := s.getIdentity(s.Root, entry.Path); err == nil {
			directories[identity.getDirectoryID()] = GetBaseDirectoryID(entry.Path)
		}
	}
	return directories
}

func (s *Scanner) getIdentity(root int, path string) (Identity, error) {
	descriptor, err := openAt(root, path, unix.O_PATH|unix.O_NOFOLLOW, s.resolveFlags)
	if err != nil {
		return Identity{}, err
	}
	defer unix.Close(descriptor)
	return GetIdentity(descriptor, "")
}

// ListScannedDirectories returns the directories that may have another ID than the base's: all of a copy, and those of an overlay's upper directory.
func (c *Capture) ListScannedDirectories() (paths []string) {
	c.root.visitDescendants("", manifest.Directory, func(path string, _ *node) { paths = append(paths, path) })
	return paths
}

// visitDescendants calls visit for each node of kind below n, parents first. prefix precedes each path.
func (n *node) visitDescendants(prefix string, kind manifest.Kind, visit func(path string, descendant *node)) {
	for index := range n.children {
		child := &n.children[index]
		if child.kind == kind {
			visit(prefix+child.name, child)
		}
		if child.kind == manifest.Directory {
			child.visitDescendants(prefix+child.name+"/", kind, visit)
		}
	}
}

// findView remembers its results, because a commit asks for every ancestor of a changed path.
func (c *Capture) findView(r *resolver, path string) directoryView {
	if known, found := c.views.Load(path); found {
		return known.(directoryView)
	}
	parent, separator := directoryView{c.root, origin{Kind: manifest.Directory}}, strings.LastIndexByte(path, '/')
	if separator >= 0 {
		parent = c.findView(r, path[:separator])
	}
	view := r.findChildView(parent, path[separator+1:])
	c.views.Store(path, view)
	return view
}

// findNode is findDescendant at a cost that does not grow with the depth of path.
func (c *Capture) findNode(path string) *node {
	parent, name := manifest.SplitPath(path)
	if parent == "" {
		return c.root.findChild(name)
	}
	return c.findView(&resolver{base: c.scanner.baseTree}, parent).findChild(name)
}

// GetDirectoryID returns the ID of a directory of Tree.
func (c *Capture) GetDirectoryID(path string) DirectoryID {
	s := c.scanner
	if s.IsUpper {
		if view := c.findView(&resolver{base: s.baseTree}, path); view.isMerged() {
			return GetBaseDirectoryID(view.lower.Path)
		}
	} else if c.BaseDirectories == nil {
		return GetBaseDirectoryID(path) // A copy that an earlier release made.
	}
	n := c.findNode(path)
	if n.inodeID != 0 {
		return c.convertFileID(n.inodeID)
	}
	captured := n.version
	identity, err := s.getIdentity(int(c.directory.Fd()), path)
	// The directory may have been replaced since the capture. Its own birth time is then unknown.
	if err != nil || identity.Inode != captured.inode || captured.changedNanos != 0 && identity.BirthNanos > captured.changedNanos {
		identity = Identity{Inode: captured.inode}
	}
	if baseID, ok := c.BaseDirectories[identity.getDirectoryID()]; ok {
		return baseID
	}
	return identity.getDirectoryID()
}
