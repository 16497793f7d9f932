package doctor

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/environment"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/socketpath"
)

// checkPIDNamespace checks this process as a possible executor, and as a caller of the executor at socket.
func checkPIDNamespace(socket string) Check {
	const name = "pid_namespace"
	if err := environment.CheckProc(); err != nil {
		return Check{name, Failed, err.Error()}
	} else if processID := findListeningProcess(socket); environment.GetPIDNamespaceDepth(processID) > 0 {
		return Check{
			name, Failed, fmt.Sprintf("the executor at %q (process %d) has its own PID namespace, so it refuses to mount for callers here", socket, processID),
		}
	} else if !environment.SeesAllProcesses() {
		return Check{
			name, Warning, "this is not the host's PID namespace: an executor here refuses to mount for callers outside it, and its runs must stay inside it",
		}
	}
	return Check{name, Passed, "every process is visible from this PID namespace"}
}

// findListeningProcess returns 0 if no visible process listens on socket.
func findListeningProcess(socket string) (processID int) {
	path, release, err := socketpath.Shorten(socket)
	if err != nil {
		return 0
	}
	defer release()
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
	if err != nil {
		return 0
	}
	defer connection.Close()
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // A failure leaves processID 0.
			if peer, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				processID = int(peer.Pid)
			}
		})
	}
	return processID
}

func checkOtherUsers() Check {
	if missing := environment.ListMissingCapabilities(); len(missing) > 0 {
		return Check{"other_users", Warning, fmt.Sprintf("without %s, an executor mounts only for its own user, %d", strings.Join(missing, " and "), os.Geteuid())}
	}
	return Check{"other_users", Passed, "other users' processes and open files are visible"}
}

// checkOpenFiles creates a file in directory, and checks that a capture would see it open.
func checkOpenFiles(directory string) Check {
	const name = "open_files"
	path := filepath.Join(directory, "open")
	writer, err := os.Create(path)
	if err != nil {
		return Check{name, Failed, err.Error()}
	}
	defer writer.Close()
	reader, err := os.Open(path)
	if err != nil {
		return Check{name, Failed, err.Error()}
	}
	defer reader.Close()
	switch isOpen, err := snapshot.CheckOpenForWriting(int(reader.Fd()), 0); {
	case err != nil:
		return Check{name, Failed, fmt.Sprintf("cannot tell whether %q is open for writing: %v", path, err)}
	case !isOpen:
		return Check{name, Failed, fmt.Sprintf("%q is open for writing, but its file system reports it as closed", path)}
	case !snapshot.CanUseFanotify():
		return Check{
			name, Warning, "without fanotify, leases detect open files: other users' files need CAP_LEASE, and a run's non-blocking open can fail during a capture",
		}
	}
	return Check{name, Passed, "fanotify detects files that are open for writing, and needs no CAP_LEASE"}
}

// checkFUSETimeouts fails if a sysctl in directory bounds FUSE requests. Older kernels have neither.
func checkFUSETimeouts(directory string) error {
	for _, name := range []string{"default_request_timeout", "max_request_timeout"} {
		if text, err := os.ReadFile(filepath.Join(directory, name)); err == nil && strings.TrimSpace(string(text)) != "0" {
			return fmt.Errorf("fs.fuse.%s is %s s, expected 0: one read that waits so long for storage fails the reads of every incomplete mount",
				name, strings.TrimSpace(string(text)))
		}
	}
	return nil
}
