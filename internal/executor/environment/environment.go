// Package environment checks that this process can observe the processes and files that an executor's safety checks depend on.
package environment

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/moby/sys/capability"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// initialPIDNamespace is the fixed inode number of the machine's first PID namespace.
const initialPIDNamespace = 0xeffffffc

// CheckProc returns an error unless /proc belongs to this process's PID namespace.
func CheckProc() error {
	self, err := os.Readlink("/proc/self")
	if err == nil && (self != strconv.Itoa(os.Getpid()) || GetPIDNamespaceDepth(os.Getpid()) > 0) {
		err = fmt.Errorf("process %d is process %s there", os.Getpid(), self)
	}
	if err != nil {
		return fmt.Errorf("an executor needs the /proc of its own PID namespace, to tell who uses a mount: %w", err)
	}
	return nil
}

// SeesAllProcesses reports whether this process is in the machine's first PID namespace.
func SeesAllProcesses() bool {
	var stat unix.Stat_t
	err := unix.Stat("/proc/self/ns/pid", &stat)
	return err != nil || stat.Ino == initialPIDNamespace // A kernel without PID namespaces lacks the file.
}

// GetPIDNamespaceDepth returns how many levels the PID namespace of a process is below that of /proc, or 0 if that is unknown.
func GetPIDNamespaceDepth(processID int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	for line := range strings.Lines(string(status)) {
		if processIDs, ok := strings.CutPrefix(line, "NSpid:"); ok {
			return len(strings.Fields(processIDs)) - 1
		}
	}
	return 0
}

// CheckCaller returns an error if the caller is outside this process's PID namespace. Its runs would be too.
func CheckCaller(caller snapshot.Credentials) error {
	if caller.ProcessID != snapshot.UnknownProcess {
		return nil
	}
	return apierror.New(apierror.PermissionDenied, "the caller is outside the executor's PID namespace, so the executor cannot tell whether it sees a mount, "+
		"or who uses one: run the executor in the host's PID namespace (for Docker, --pid=host)")
}

// CheckOwner returns an error unless this process can serve the runs of a user.
func CheckOwner(userID uint32) error {
	if int(userID) == os.Geteuid() {
		return nil
	}
	if missing := ListMissingCapabilities(); len(missing) > 0 {
		return apierror.New(apierror.PermissionDenied, "the executor lacks %s: to mount for user %d, it needs CAP_SYS_PTRACE to tell who uses the mount, "+
			"CAP_LEASE or fanotify to tell whether a file is open, and CAP_FSETID to keep set-group-ID bits", strings.Join(missing, " and "), userID)
	}
	return nil
}

// ListMissingCapabilities returns what this process lacks to serve other users' runs. The caller must not modify the result.
var ListMissingCapabilities = sync.OnceValue(func() (missing []string) {
	if !snapshot.CanUseFanotify() {
		missing = FindMissing(capability.CAP_LEASE)
	}
	// Without CAP_FSETID the kernel clears the set-group-ID bit on another group's file, and reports no error.
	return append(missing, FindMissing(capability.CAP_SYS_PTRACE, capability.CAP_FSETID)...)
})

// AllCapabilities are those that an executor uses. The Podman command of docs/containers.md grants exactly these.
var AllCapabilities = []capability.Cap{
	capability.CAP_SYS_ADMIN, capability.CAP_SYS_PTRACE, capability.CAP_SYS_CHROOT, capability.CAP_DAC_OVERRIDE, capability.CAP_DAC_READ_SEARCH,
	capability.CAP_CHOWN, capability.CAP_FOWNER, capability.CAP_FSETID, capability.CAP_SETUID, capability.CAP_SETGID, capability.CAP_SETFCAP,
	capability.CAP_LEASE, capability.CAP_MKNOD,
}

// FindMissing returns the names of those of required that this process lacks, such as "CAP_LEASE".
func FindMissing(required ...capability.Cap) (missing []string) {
	capabilities, err := capability.NewPid2(0)
	isLoaded := err == nil && capabilities.Load() == nil
	for _, c := range required {
		if !isLoaded || !capabilities.Get(capability.EFFECTIVE, c) {
			missing = append(missing, "CAP_"+strings.ToUpper(c.String()))
		}
	}
	return missing
}
