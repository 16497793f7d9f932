package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot/usage"

	"github.com/quillfern/snapws/internal/apierror"
)

// UnknownProcess is the Credentials.ProcessID of a caller that is outside this process's PID namespace.
const UnknownProcess = -1

// ErrUnknownView means that this process cannot tell which directory a path names for the caller.
var ErrUnknownView = apierror.New(apierror.PermissionDenied, "the executor cannot inspect the caller's mount namespace")

// OpenDirectory opens the directory that the caller sees at path, with the caller's permissions.
func (c Credentials) OpenDirectory(path string, flags uint64) (directory int, err error) {
	root, err := c.openRoot()
	if err != nil {
		return -1, err
	}
	defer unix.Close(root)
	err = c.run(func() (err error) {
		// The thread keeps CAP_SYS_PTRACE, so a link in /proc would lead the caller into any process's directories.
		how := unix.OpenHow{Flags: flags | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS}
		// EAGAIN means that a mount or a rename anywhere on the machine raced with a ".." in a link's target.
		const maxAttempts = 64
		for range maxAttempts {
			if directory, err = unix.Openat2(root, path, &how); !errors.Is(err, unix.EAGAIN) {
				break
			}
		}
		return err
	})
	if err != nil {
		return -1, NewPathError("open directory", path, err)
	}
	return directory, nil
}

// openRoot returns the caller's root directory, in the caller's mount namespace.
func (c Credentials) openRoot() (int, error) {
	const flags = unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC
	switch c.ProcessID {
	case UnknownProcess:
		return -1, fmt.Errorf("%w: it must run in the caller's PID namespace, or in an ancestor of it", ErrUnknownView)
	case 0:
	default:
		root, err := unix.Open(fmt.Sprintf("/proc/%d/root", c.ProcessID), flags, 0)
		if err == nil {
			return root, nil
		} else if usage.IsResourceError(err) {
			return -1, err
		}
		if !hasSameMounts(c.ProcessID) {
			return -1, fmt.Errorf("%w: it needs CAP_SYS_PTRACE to open the root of process %d: %v",
				ErrUnknownView, c.ProcessID, err) //nolint:errorlint // The errno must not classify the error.
		}
	}
	return unix.Open("/", flags, 0)
}

// openMountTable opens the mountinfo file of processID, which is 0 for this process.
func openMountTable(processID int32) (*os.File, error) {
	if processID == 0 {
		return os.Open("/proc/self/mountinfo")
	}
	return os.Open(fmt.Sprintf("/proc/%d/mountinfo", processID))
}

// hasSameMounts reports whether a process has this one's mount namespace and root: only then has the root the same mount ID.
// Unlike /proc/PID/root, the mount table needs no privilege.
func hasSameMounts(processID int32) bool {
	var root unix.Statx_t
	table, err := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", processID))
	if errors.Join(err, unix.Statx(unix.AT_FDCWD, "/", 0, unix.STATX_MNT_ID, &root)) != nil {
		return false
	}
	for line := range bytes.Lines(table) {
		if fields := bytes.Fields(line); len(fields) > 4 && string(fields[0]) == fmt.Sprint(root.Mnt_id) {
			return string(fields[4]) == "/"
		}
	}
	return false
}

// CreateAs calls create with the caller's permissions, and with a short path of the target that no later rename of its ancestors affects.
func (t *Target) CreateAs(caller Credentials, create func(path string) error) error {
	return caller.run(func() error { return create(GetDescriptorPath(t.Parent) + "/" + t.Name) })
}
