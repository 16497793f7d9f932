package snapshot

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

// Target is the path of a mount, held by its parent so that later changes to the path have no effect.
type Target struct {
	Path, Name string
	// Parent is an O_PATH descriptor.
	Parent int
}

// OpenTarget opens the parent of path as the caller, and creates it if create is set.
func OpenTarget(path string, caller Credentials, create bool) (*Target, error) {
	if !filepath.IsAbs(path) || path != filepath.Clean(path) || path == "/" {
		return nil, apierror.New(apierror.InvalidArgument, "mount path %q must be absolute, normalized and not the root", path)
	}
	target := &Target{Path: path, Name: filepath.Base(path)}
	err := caller.run(func() (err error) {
		target.Parent, err = openDirectoryPath(filepath.Dir(path), create)
		return err
	})
	if err != nil {
		return nil, NewPathError("open the parent of", path, err)
	}
	return target, nil
}

func openDirectoryPath(path string, create bool) (int, error) {
	directory, err := openAt(unix.AT_FDCWD, path, unix.O_PATH|unix.O_DIRECTORY, 0)
	if !create || !errors.Is(err, unix.ENOENT) {
		return directory, err
	}
	parent, err := openDirectoryPath(filepath.Dir(path), true)
	if err != nil {
		return -1, err
	}
	defer unix.Close(parent)
	if err := unix.Mkdirat(parent, filepath.Base(path), 0o755); err != nil && !errors.Is(err, unix.EEXIST) {
		return -1, err
	}
	return openAt(parent, filepath.Base(path), unix.O_PATH|unix.O_DIRECTORY, 0)
}

// Claim creates the directory as the caller, or checks that it is empty and that
// the caller may cover it. It returns an open descriptor of the directory.
func (t *Target) Claim(caller Credentials) (directory int, isCreated bool, err error) {
	if reopened := t.restoreStoredMode(); reopened >= 0 {
		defer func() {
			if err != nil { // The directory may be that of a mount which is not recovered yet.
				SetCoveredMode(reopened)
			}
			unix.Close(reopened)
		}()
	}
	err = caller.run(func() error {
		err := unix.Mkdirat(t.Parent, t.Name, 0o700)
		if isCreated = err == nil; !isCreated && !errors.Is(err, unix.EEXIST) {
			return err
		}
		t.RestoreMode(CoveredDirectory{Mode: 0o700}) // A mount that could not store the mode may have left CoveredMode.
		if directory, err = openAt(t.Parent, t.Name, directoryFlags, 0); err != nil {
			return err
		}
		if err = checkCoverable(directory, caller); err != nil {
			unix.Close(directory)
		}
		return err
	})
	if err != nil {
		return -1, false, NewPathError("mount at", t.Path, err)
	}
	return directory, isCreated, nil
}

// CoveredMode is the mode of an overlay's mount point, so that the empty directory denies access when the overlay is gone, as after a reboot.
// The sticky bit tells it from a mode that a user chose.
const CoveredMode = unix.S_ISVTX

// coveredModeAttribute holds a directory's mode from before CoveredMode, in octal. Unlike the mount's record, it outlasts the executor's data directory.
const coveredModeAttribute = "trusted.snapws.mode"

// SetCoveredMode gives mountPoint CoveredMode, and stores its present mode.
func SetCoveredMode(mountPoint int) {
	var stat unix.Stat_t
	if unix.Fstat(mountPoint, &stat) == nil {
		_ = unix.Fsetxattr(mountPoint, coveredModeAttribute, strconv.AppendUint(nil, uint64(stat.Mode&^unix.S_IFMT), 8), 0) // The mount's record has the mode too.
	}
	_ = unix.Fchmod(mountPoint, CoveredMode) // It fails on a read-only file system, where the directory takes no writes.
}

// restoreStoredMode undoes SetCoveredMode for a mount whose record was lost. Only CAP_SYS_ADMIN can set the attribute, so it needs no caller's permission.
// It returns a descriptor of the directory if it changed its mode, and otherwise -1.
func (t *Target) restoreStoredMode() int {
	directory, err := openAt(t.Parent, t.Name, directoryFlags, 0)
	if err != nil {
		return -1
	}
	var text [8]byte
	length, _ := unix.Fgetxattr(directory, coveredModeAttribute, text[:]) // It is -1 after an error.
	if mode, err := strconv.ParseUint(string(text[:max(length, 0)]), 8, 32); err == nil && restoreMode(directory, CoveredDirectory{Mode: uint32(mode)}) {
		return directory
	}
	unix.Close(directory)
	return -1
}

// CoveredDirectory is a mount point before it got CoveredMode. An Inode of 0 matches any directory.
type CoveredDirectory struct {
	Inode uint64 `json:"inode"`
	Mode  uint32 `json:"mode"`
}

// RestoreMode gives the target covered.Mode, if it is that directory, has CoveredMode, and the calling thread may change its mode.
func (t *Target) RestoreMode(covered CoveredDirectory) {
	handle, err := openAt(t.Parent, t.Name, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return
	}
	defer unix.Close(handle)
	restoreMode(handle, covered)
}

func restoreMode(handle int, covered CoveredDirectory) (isRestored bool) {
	var stat unix.Stat_t
	isCovered := unix.Fstat(handle, &stat) == nil && stat.Mode&^unix.S_IFMT == CoveredMode && (covered.Inode == 0 || covered.Inode == stat.Ino)
	if isRestored = isCovered && unix.Chmod(GetDescriptorPath(handle), covered.Mode) == nil; isRestored { // The next access reports a failure.
		_ = unix.Removexattr(GetDescriptorPath(handle), coveredModeAttribute) // One that stays has no effect without CoveredMode.
	}
	return isRestored
}

func checkCoverable(directory int, caller Credentials) error {
	var stat unix.Statx_t
	var fileSystem unix.Statfs_t
	names, err := readNames(directory)
	if err = errors.Join(err, unix.Statx(directory, "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS, &stat), unix.Fstatfs(directory, &fileSystem)); err != nil {
		return err
	}
	switch {
	case len(names) > 0:
		return unix.ENOTEMPTY
	case stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 && fileSystem.Type == unix.OVERLAYFS_SUPER_MAGIC:
		return apierror.New(apierror.InvalidArgument, "the directory is already an overlay mount")
	case caller.UID == 0 || stat.Uid == caller.UID:
		return nil
	case stat.Mode&unix.S_ISVTX != 0:
		return unix.EPERM // A directory like /tmp is writable, but not the caller's to cover.
	default:
		return unix.Faccessat2(directory, "", unix.W_OK, unix.AT_EMPTY_PATH|unix.AT_EACCESS)
	}
}

// Open returns an O_PATH descriptor of what the target's path now names.
func (t *Target) Open() (int, error) { return openDirectoryPath(t.Path, false) }

// IsMissingPathError reports whether err says that a path leads to no directory. Any other error says nothing about the path.
func IsMissingPathError(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP)
}

// NewOpenError converts the error of opening or examining the target.
func (t *Target) NewOpenError(err error) error {
	if IsMissingPathError(err) {
		return t.NewMissingError()
	}
	return NewPathError("open", t.Path, err)
}

// RemoveDirectory removes the directory if it is empty.
func (t *Target) RemoveDirectory() { _ = unix.Unlinkat(t.Parent, t.Name, unix.AT_REMOVEDIR) }

// Close releases the parent.
func (t *Target) Close() { unix.Close(t.Parent) }

// NewMissingError reports that the target no longer shows its mount.
func (t *Target) NewMissingError() error {
	return apierror.New(apierror.NotFound, "%q no longer shows its mount: it was unmounted, moved or removed by another program", t.Path)
}

// CheckOwner returns an error unless this process can create files with the owner of spec.
func (s Spec) CheckOwner() error {
	if uid := os.Geteuid(); uid != 0 && uid != int(s.UID) {
		return apierror.New(apierror.PermissionDenied, "an executor with user ID %d cannot give files to user ID %d", uid, s.UID)
	}
	return nil
}

// Identity tells a directory from a later one at the same path or inode number.
type Identity struct {
	Inode      uint64 `json:"inode"`
	BirthNanos int64  `json:"birth_nanos"`
}

// GetIdentity returns the identity of name in directory, or of directory itself if name is empty.
func GetIdentity(directory int, name string) (Identity, error) {
	var stat unix.Statx_t
	err := unix.Statx(directory, name, unix.AT_EMPTY_PATH|unix.AT_SYMLINK_NOFOLLOW, unix.STATX_INO|unix.STATX_BTIME, &stat)
	return Identity{Inode: stat.Ino, BirthNanos: stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)}, err
}
