package runner

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// HasChildren reports whether this process has children. A shell leaves its own to a command that it executes, as with 2> >(tee log).
// Run must not be called then, because it would take them and their orphans for the command's.
func HasChildren() bool {
	return unix.Waitid(unix.P_ALL, 0, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil
}

// RepeatInChild runs this program again with its arguments, in a process without children, and returns its exit code.
// If an Interrupt ends ctx, the child gets its signal.
func RepeatInChild(ctx context.Context) (int, error) {
	// The parent-death signal is tied to the thread that forks.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	child := &exec.Cmd{
		Path: "/proc/self/exe", Args: os.Args, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	}
	if err := child.Start(); err != nil {
		return 0, err
	}
	defer context.AfterFunc(ctx, func() {
		if interrupt, ok := errors.AsType[Interrupt](context.Cause(ctx)); ok {
			_ = child.Process.Signal(interrupt.Signal) // It may have exited.
		}
	})()
	if err := child.Wait(); child.ProcessState == nil {
		return 0, err
	}
	return getExitCode(unix.WaitStatus(child.ProcessState.Sys().(syscall.WaitStatus))), nil
}
