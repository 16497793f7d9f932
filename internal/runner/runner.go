// Package runner runs a command in a mount, and waits for all of its descendants.
package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
)

const (
	// killDelay is the time between the first signal and SIGKILL.
	killDelay = 5 * time.Second
	// killInterval repeats SIGKILL for processes that were forked meanwhile.
	killInterval = 50 * time.Millisecond
	// The exit codes are those of a shell.
	exitCodeNotStarted = 127
	exitCodeSignalBase = 128
)

// Interrupt is the cause of a context that a signal cancelled. Run forwards the signal.
type Interrupt struct{ Signal syscall.Signal }

func (i Interrupt) Error() string { return "received " + unix.SignalName(i.Signal) }

// Spec describes a command.
type Spec struct {
	Argv      []string
	Directory string
	// At, if set, is the absolute path at which the command sees Directory, in a private mount namespace.
	At string
	// Owner, if set, is the user that the command runs as.
	Owner *client.Owner
	// Environment is added to that of this process.
	Environment []string
	Stdout      *os.File
}

// Run returns the command's exit code once it and all of its descendants have exited.
// When ctx ends, they are signalled and then killed. An error means that the command did not start.
// Run reaps every child of this process, so nothing else may wait for one meanwhile.
func Run(ctx context.Context, spec Spec) (int, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return exitCodeNotStarted, fmt.Errorf("become a subreaper: %w", err)
	}
	// A shell can leave its own children to this process, as with 2> >(tee log). They are not the command's.
	var inherited []int
	if unix.Waitid(unix.P_ALL, 0, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil {
		inherited = listDescendants(nil)
	}
	childExited := make(chan os.Signal, 1)
	signal.Notify(childExited, syscall.SIGCHLD)
	defer signal.Stop(childExited)
	// The parent-death signal is tied to the thread that forks.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	process, startErr := start(spec)
	if process == nil {
		return exitCodeNotStarted, startErr
	}
	defer func() { _ = process.Release() }()

	exitCode, exited := 0, false
	done, killTimer := ctx.Done(), (<-chan time.Time)(nil)
	for {
		var status unix.WaitStatus
		pid, err := unix.Wait4(-1, &status, unix.WNOHANG, nil)
		switch {
		case pid == process.Pid && !exited:
			exitCode, exited = status.ExitStatus(), true
			if status.Signaled() {
				exitCode = exitCodeSignalBase + int(status.Signal())
			}
			continue
		case pid > 0 || errors.Is(err, unix.EINTR):
			continue
		case err != nil || exited && len(inherited) > 0 && len(listDescendants(inherited)) == 0:
			return exitCode, startErr
		}
		select {
		case <-childExited:
		case <-done:
			interrupt := Interrupt{syscall.SIGTERM}
			errors.As(context.Cause(ctx), &interrupt)
			signalDescendants(inherited, interrupt.Signal)
			done, killTimer = nil, time.After(killDelay)
		case <-killTimer:
			signalDescendants(inherited, syscall.SIGKILL)
			killTimer = time.After(killInterval)
		}
	}
}

// start returns both a process and an error if the namespace helper started and then failed.
func start(spec Spec) (*os.Process, error) {
	attributes := &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if spec.Owner != nil && int(spec.Owner.UID) == os.Geteuid() && int(spec.Owner.GID) == os.Getegid() {
		spec.Owner = nil
	}
	command := exec.Command(spec.Argv[0], spec.Argv[1:]...)
	if spec.At != "" {
		command = newHelperCommand(spec)
		RequestNamespace(attributes)
	} else if command.Dir = spec.Directory; spec.Owner != nil {
		attributes.Credential = &syscall.Credential{Uid: spec.Owner.UID, Gid: spec.Owner.GID}
	}
	// Starting the command would blame its program for a missing directory.
	if _, err := os.Stat(spec.Directory); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "the mount is not visible here; set TMPDIR to a directory that this process shares with the executor: %w", err)
	}
	// The helper reports a failure on this pipe, which a successful exec closes.
	failureReader, failureWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer failureReader.Close()
	if spec.At != "" {
		command.ExtraFiles = []*os.File{failureWriter}
	}
	command.SysProcAttr, command.Env = attributes, append(command.Environ(), spec.Environment...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, spec.Stdout, os.Stderr
	err = errors.Join(command.Start(), failureWriter.Close())
	if err != nil && spec.At != "" {
		return command.Process, apierror.New(apierror.PermissionDenied, "--at needs CAP_SYS_ADMIN or unprivileged user namespaces: %w", err)
	}
	if err != nil {
		return command.Process, apierror.New(apierror.CommandFailed, "start the command: %w", err)
	}
	if failure, _ := io.ReadAll(failureReader); len(failure) > 0 {
		return command.Process, apierror.New(apierror.CommandFailed, "start the command: %s", failure)
	}
	return command.Process, nil
}

func signalDescendants(excluded []int, signal syscall.Signal) {
	for _, pid := range listDescendants(excluded) {
		_ = unix.Kill(pid, signal) // It may have exited.
	}
}

// listDescendants returns the descendants of this process, without the subtrees of excluded.
func listDescendants(excluded []int) []int {
	processes, _ := procfs.AllProcs() // Without /proc, only wait4 is left.
	children := map[int][]int{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && !slices.Contains(excluded, stat.PID) {
			children[stat.PPID] = append(children[stat.PPID], stat.PID)
		}
	}
	descendants := children[os.Getpid()]
	for index := 0; index < len(descendants); index++ {
		pid := descendants[index]
		descendants = append(descendants, children[pid]...)
		delete(children, pid)
	}
	return descendants
}
