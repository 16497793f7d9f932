package snapshot

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A copy shares its file system with other users' files, and a run can rename or link those into it without any permission on them.
// Such an entry is foreign. A root executor reads, changes and deletes it only as far as the mount's owner may.

// GetOwner returns the credentials of the mount's run, as far as they are known.
func (s Spec) GetOwner() Credentials {
	owner := Credentials{UID: s.UID, GID: s.GID}
	if s.Caller.UID == s.UID {
		owner.Groups = s.Caller.Groups
	}
	return owner
}

// isRestricted reports whether this process has more permissions than c.
func (c Credentials) isRestricted() bool { return c.UID != 0 && os.Geteuid() == 0 }

func (s *Scanner) isForeign(stat *unix.Stat_t) bool {
	return stat.Uid != s.Owner.UID && s.Owner.isRestricted()
}

// checkReadable returns permission_denied if descriptor is open on a foreign file or directory that the mount's owner may not read.
func (s *Scanner) checkReadable(descriptor int, path string) error {
	if !s.Owner.isRestricted() {
		return nil
	}
	var stat unix.Stat_t
	if err := unix.Fstat(descriptor, &stat); err != nil || !s.isForeign(&stat) {
		return err
	}
	mode := uint32(unix.R_OK)
	if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		mode |= unix.X_OK
	}
	if s.Owner.run(func() error { return unix.Faccessat2(descriptor, "", mode, unix.AT_EMPTY_PATH|unix.AT_EACCESS) }) != nil {
		return apierror.New(apierror.PermissionDenied, "%q belongs to user %d, and the mount's owner, user %d, may not read it: remove it, or change its owner",
			path, stat.Uid, s.Owner.UID)
	}
	return nil
}

// hasForeignDirectory reports whether n or a descendant is one.
func (n *node) hasForeignDirectory() bool {
	return n.isForeign && n.kind == manifest.Directory || slices.ContainsFunc(n.children, func(child node) bool { return child.hasForeignDirectory() })
}

// checkStepsPermitted refuses a live rebase that would write in a foreign directory, delete one, or change the metadata of a foreign entry.
func (c *Capture) checkStepsPermitted(steps []*pb.UpdateStep) error {
	for _, step := range steps {
		path, n, isRefused := string(step.GetEntry().GetPath()), c.root, false
		for name := range strings.SplitSeq(path, "/") {
			if n != nil && name != "" {
				isRefused, n = isRefused || n.isForeign, n.findChild(name)
			}
		}
		if isKept := step.GetStagedName() == "" && step.GetEntry().GetKind() != pb.EntryKind_ENTRY_KIND_ABSENT; n != nil && isKept {
			isRefused = isRefused || n.isForeign
		} else if n != nil {
			isRefused = isRefused || n.hasForeignDirectory()
		}
		if isRefused {
			return apierror.New(apierror.PermissionDenied, "the live rebase must change %q, which would change files of another user than the mount's owner: "+
				"change their owner, or rebase without --live", path)
		}
	}
	return nil
}

// A KeptDirectory is the root of an ended copy, with the foreign entries that RemoveTreeAsOwner could not delete.
type KeptDirectory struct {
	Path     string
	Identity Identity
	// WorkspaceID is the copy's Base.WorkspaceID, or zero if that is unknown.
	WorkspaceID id.Workspace
}

// IsEmptyOrRemoved returns false if Path cannot be examined.
func (k KeptDirectory) IsEmptyOrRemoved() bool {
	directory, err := openAt(unix.AT_FDCWD, k.Path, directoryFlags, 0)
	if err != nil {
		return IsMissingPathError(err)
	}
	defer unix.Close(directory)
	identity, err := GetIdentity(directory, "")
	return err == nil && (identity != k.Identity || IsEmptyDirectory(directory))
}

// RemoveTreeAsOwner removes the directory with identity, which has name in parent, and its descendants with the permissions of its owner.
// It does nothing unless those are fewer than this process has.
func RemoveTreeAsOwner(parent int, name string, identity Identity) (isRestricted bool, _ error) {
	handle, err := openAt(parent, name, unix.O_PATH|unix.O_DIRECTORY, unix.RESOLVE_NO_XDEV)
	if err != nil {
		return false, err
	}
	defer unix.Close(handle)
	var stat unix.Stat_t
	actual, err := GetIdentity(handle, "")
	if err = errors.Join(err, unix.Fstat(handle, &stat)); err != nil || actual != identity {
		return false, cmp.Or[error](err, unix.ENOENT)
	}
	owner := Credentials{UID: stat.Uid, GID: stat.Gid}
	if !owner.isRestricted() {
		return false, nil
	}
	if err := unix.Chmod(GetDescriptorPath(handle), 0o700); err != nil {
		return true, err
	}
	err = owner.run(func() error { return removeChildren(handle, ".", unlinkFile) })
	if errors.Is(err, fs.ErrPermission) && identity.BirthNanos != 0 {
		err = (&Scanner{ScannerConfig: ScannerConfig{Owner: owner}}).removeNewerChildren(handle, identity.BirthNanos)
	}
	if err != nil {
		return true, err
	}
	return true, unix.Unlinkat(parent, name, unix.AT_REMOVEDIR)
}

// removeNewerChildren removes what other users have written into a copy, as root does for a run or in its container.
// It keeps each foreign entry that is older than the copy, and so was moved in, or that the owner may not read.
func (s *Scanner) removeNewerChildren(handle int, birthNanos int64) error {
	directory, err := openAt(handle, ".", directoryFlags, 0)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	names, err := readNames(directory)
	for _, name := range names {
		err = cmp.Or(err, s.removeNewerEntry(directory, name, birthNanos))
	}
	return err
}

func (s *Scanner) removeNewerEntry(directory int, name string, birthNanos int64) error {
	handle, err := openAt(directory, name, unix.O_PATH|unix.O_NOFOLLOW, unix.RESOLVE_NO_XDEV)
	if err != nil {
		return err
	}
	defer unix.Close(handle)
	var stat unix.Stat_t
	identity, err := GetIdentity(handle, "")
	if err = errors.Join(err, unix.Fstat(handle, &stat)); err != nil {
		return err
	}
	if s.isForeign(&stat) && (identity.BirthNanos < birthNanos || s.checkReadable(handle, name) != nil) {
		return unix.EPERM
	} else if stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		return unix.Unlinkat(directory, name, 0)
	}
	return cmp.Or(s.removeNewerChildren(handle, birthNanos), unix.Unlinkat(directory, name, unix.AT_REMOVEDIR))
}
