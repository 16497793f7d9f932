package snapshot

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// The root of each mount has an empty extended attribute, by which every executor of the machine recognizes it.
// Its name ends with the root's birth time, so the attribute that `cp -a` copies neither marks its destination nor replaces a mark there.

// rootMarkPrefixes is in order of preference. Any user can read a "security." attribute, and only CAP_SYS_ADMIN can set or remove one.
var rootMarkPrefixes = []string{"security.snapws-root.", "user.snapws-root."}

func formatRootMark(prefix string, identity Identity) string {
	return prefix + strconv.FormatUint(cmp.Or(uint64(identity.BirthNanos), identity.Inode), 36)
}

func isRootMark(name string) bool {
	return slices.ContainsFunc(rootMarkPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// MarkMountRoot marks directory, unless its file system permits none of the attributes.
func MarkMountRoot(directory int) error {
	identity, err := GetIdentity(directory, "")
	if err != nil {
		return os.NewSyscallError("statx", err)
	}
	for _, prefix := range rootMarkPrefixes {
		name := formatRootMark(prefix, identity)
		if err := unix.Fsetxattr(directory, name, nil, 0); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) {
			return os.NewSyscallError("set attribute "+name, err)
		}
	}
	return nil
}

// hasRootMark reports whether directory, which may be an O_PATH descriptor, is the root of any executor's mount.
func hasRootMark(directory int) bool {
	identity, err := GetIdentity(directory, "")
	return err == nil && slices.ContainsFunc(rootMarkPrefixes, func(prefix string) bool {
		_, err := unix.Getxattr(GetDescriptorPath(directory), formatRootMark(prefix, identity), nil)
		return err == nil
	})
}
