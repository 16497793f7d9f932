package snapshot

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/manifest"
)

const (
	accessACL  = "system.posix_acl_access"
	defaultACL = "system.posix_acl_default"
)

// ClearInheritance gives a directory mode 0700 and no ACL, so that its new entries inherit nothing from its ancestors.
func ClearInheritance(directory int) error {
	for _, name := range []string{defaultACL, accessACL} {
		if err := unix.Fremovexattr(directory, name); err != nil && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.EOPNOTSUPP) {
			return err
		}
	}
	return unix.Fchmod(directory, 0o700)
}

// unsavedAttributes says which kinds of attributes a file or directory has that no snapshot holds.
type unsavedAttributes struct{ hasACL, hasExtended bool }

// readUnsavedAttributes ignores a mount's root mark, and what the kernel itself maintains:
// the labels of security modules, and overlayfs's state in an upper directory.
func readUnsavedAttributes(descriptor int, isUpper bool) (attributes unsavedAttributes, err error) {
	const maxListBytes = 64 << 10
	var smallBuffer [512]byte
	buffer := smallBuffer[:]
	length, err := unix.Flistxattr(descriptor, buffer)
	if errors.Is(err, unix.ERANGE) {
		buffer = make([]byte, maxListBytes)
		length, err = unix.Flistxattr(descriptor, buffer)
	}
	switch {
	case errors.Is(err, unix.E2BIG):
		return unsavedAttributes{hasExtended: true}, nil
	case errors.Is(err, unix.EOPNOTSUPP):
		return attributes, nil
	case err != nil:
		return attributes, err
	}
	for name := range strings.SplitSeq(string(buffer[:length]), "\x00") {
		switch {
		case name == accessACL, name == defaultACL, name == "system.nfs4_acl":
			attributes.hasACL = true
		case name == "", isRootMark(name), isUpper && strings.HasPrefix(name, "trusted.overlay."):
		case name == "security.capability", !strings.HasPrefix(name, "security."):
			attributes.hasExtended = true
		}
	}
	return attributes, nil
}

// addFlattened adds to skipped the paths under root that are saved without a hard link, an ACL or extended attributes.
func addFlattened(skipped []Skipped, root *node) []Skipped {
	linkedPaths := map[[2]uint64][]string{} // By device and inode.
	var visit func(n *node, prefix string)
	visit = func(n *node, prefix string) {
		if n.watch != nil {
			return // See canBeWatched.
		}
		if n.attributes.hasACL {
			skipped = append(skipped, Skipped{Path: prefix + n.name, Reason: ReasonACL})
		}
		if n.attributes.hasExtended {
			skipped = append(skipped, Skipped{Path: prefix + n.name, Reason: ReasonAttributes})
		}
		if key := [2]uint64{n.version.device, n.version.inode}; n.hasSeveralLinks && n.kind != manifest.Absent {
			linkedPaths[key] = append(linkedPaths[key], prefix+n.name)
		}
		if n.name != "." && len(n.children) > 0 {
			prefix += n.name + "/"
		}
		for index := range n.children {
			visit(&n.children[index], prefix)
		}
	}
	visit(&node{name: ".", attributes: root.attributes, children: root.children}, "")
	for _, paths := range linkedPaths {
		if len(paths) == 1 {
			continue // Its other links are outside the snapshot.
		}
		for _, path := range paths {
			skipped = append(skipped, Skipped{Path: path, Reason: ReasonHardLink})
		}
	}
	slices.SortStableFunc(skipped, func(a, b Skipped) int { return strings.Compare(a.Path, b.Path) })
	return skipped
}
