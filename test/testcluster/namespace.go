package testcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// RunInMountNamespace is the body of a TestMain. With privilege it runs the tests in their own
// mount namespace, so that no other process holds their mounts and none outlives a killed test.
func RunInMountNamespace(m *testing.M) {
	const variable = "SNAPWS_TEST_IN_NAMESPACE"
	if os.Getenv(variable) != "" || !HasPrivilege() {
		os.Exit(m.Run())
	}
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), variable+"=1"), os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	err := command.Run()
	if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited {
		fmt.Fprintln(os.Stderr, "start the tests in a mount namespace:", err)
	}
	os.Exit(command.ProcessState.ExitCode())
}
