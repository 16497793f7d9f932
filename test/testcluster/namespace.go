package testcluster

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// RunInMountNamespace is the body of a TestMain. With privilege it runs the tests in their own mount, PID and IPC namespaces.
// No other process then holds their mounts, nothing outlives a killed test, and an unmount scans only this package's processes.
func RunInMountNamespace(m *testing.M) {
	var exitCode int
	var err error
	switch role := os.Getenv(roleVariable); {
	case role == initRole:
		if err = unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err == nil {
			exitCode, err = runChild(testRole, nil)
		}
	case role == "" && HasPrivilege():
		runtime.LockOSThread() // Pdeathsig follows the thread.
		exitCode, err = runChild(initRole, &syscall.SysProcAttr{
			Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWIPC, Unshareflags: unix.CLONE_NEWNS, Pdeathsig: unix.SIGKILL,
		})
	case runNode != nil:
		exitCode, err = runTestsWithNodeLog(m)
	default:
		exitCode = runTests(m)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "run the tests:", err)
		exitCode = 1
	}
	os.Exit(exitCode)
}

const roleVariable, initRole, testRole = "SNAPWS_TEST_IN_NAMESPACE", "init", "test"

// runChild runs this executable again, and reaps every child until that one has exited.
func runChild(role string, attributes *syscall.SysProcAttr) (exitCode int, err error) {
	if err := os.Setenv(roleVariable, role); err != nil {
		return 0, err
	}
	childID, err := syscall.ForkExec("/proc/self/exe", os.Args, &syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}, Sys: attributes})
	for err == nil || errors.Is(err, unix.EINTR) {
		var status unix.WaitStatus
		var processID int
		if processID, err = unix.Wait4(-1, &status, 0, nil); processID == childID {
			return status.ExitStatus(), nil
		}
	}
	return 0, err
}
