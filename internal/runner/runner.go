// Package runner runs a command in a mount, and waits for all of its descendants.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/internal/platform/cleanuptime"
)

const (
	// killDelay is the time between the first signal and SIGKILL, unless the command's timeout ends sooner.
	killDelay = 5 * time.Second
	// killInterval repeats SIGKILL for processes that were forked meanwhile.
	killInterval = 50 * time.Millisecond
	// mountPointCheckInterval bounds how long a command runs after the host has removed or replaced Spec.At.
	mountPointCheckInterval = 100 * time.Millisecond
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
	// Socket is the mount's socket, in a directory of its own, or "".
	Socket string
	// UsesNamespace shows Directory at DefaultAt, in a private mount namespace. Without Hidden or At, the command also runs if there can be none.
	UsesNamespace bool
	// At, if set, is the absolute path at which the command sees Directory instead.
	At string
	// Hidden, if set, is what the command must not reach, beside other processes' files. It needs UsesNamespace.
	Hidden *HiddenPaths
	// Guard is the socket on which later paths are hidden. Hidden needs it, and must have been listed after runguard.Listen.
	Guard *os.File
	// Owner, if set, is the user that the command runs as.
	Owner *client.Owner
	// Cgroup, if set, holds the command and its descendants.
	Cgroup *cgroup.Child
	// Environment is added to that of this process.
	Environment []string
	Stdout      *os.File
	// BeforeDetach, if set, is called after the last process has exited, while the command's mount namespace still exists.
	BeforeDetach func()
}

// Run returns the command's exit code once it and all of its descendants have exited.
// When ctx ends, they are signalled and then killed. An error means that the command did not start, or lost its snapshot.
// Run reaps every child of this process, so it must have no others (see HasChildren).
func Run(ctx context.Context, spec Spec) (int, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return exitCodeNotStarted, fmt.Errorf("become a subreaper: %w", err)
	}
	childExited := make(chan os.Signal, 1)
	signal.Notify(childExited, syscall.SIGCHLD)
	defer signal.Stop(childExited)
	// The parent-death signal is tied to the thread that forks.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var temporaryHome string
	if owner := spec.Owner; owner != nil {
		home := findAccount(owner.UID).HomeDir
		if int(owner.UID) == os.Geteuid() && int(owner.GID) == os.Getegid() {
			spec.Owner, home = nil, os.Getenv("HOME")
		}
		var err error
		if temporaryHome, err = createTemporaryHome(*owner, home, filepath.Dir(spec.Directory)); err != nil {
			return exitCodeNotStarted, err
		}
		defer os.RemoveAll(temporaryHome)
	}
	var mountPoint hostMountPoint
	if spec.UsesNamespace || spec.At != "" {
		mountPoint = openHostMountPoint(cmp.Or(spec.At, DefaultAt))
		defer mountPoint.close()
	}
	var thread namespaceThread
	defer thread.close()
	var namespace namespaceReference
	defer namespace.close()
	process, err := start(spec, temporaryHome, &thread, &namespace)
	if err != nil {
		return exitCodeNotStarted, err
	}
	defer func() { _ = process.Release() }()
	if spec.BeforeDetach != nil {
		defer spec.BeforeDetach()
	}

	exitCode, exited := 0, false
	done, killTimer := ctx.Done(), (<-chan time.Time)(nil)
	var checkTicks <-chan time.Time
	var mountPointErr error
	if spec.At != "" {
		checkTicks = time.Tick(mountPointCheckInterval)
	}
	for {
		var status unix.WaitStatus
		pid, err := unix.Wait4(-1, &status, unix.WNOHANG, nil)
		switch {
		case pid == process.Pid && !exited:
			if exitCode, exited = getExitCode(status), true; spec.Hidden != nil && status.Signaled() {
				killTimer = time.After(0) // No process may outlive the guard.
			}
			continue
		case pid > 0 || errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return exitCode, cmp.Or(mountPointErr, mountPoint.checkInPlace())
		}
		select {
		case <-childExited:
		case <-checkTicks:
			if mountPointErr = mountPoint.checkInPlace(); mountPointErr != nil { // Each further write could reach the host.
				checkTicks, done, killTimer = nil, nil, time.After(0)
			}
		case <-done:
			interrupt := Interrupt{syscall.SIGTERM}
			errors.As(context.Cause(ctx), &interrupt)
			signalDescendants(interrupt.Signal)
			done, killTimer = nil, time.After(cleanuptime.LimitWait(ctx, killDelay))
		case <-killTimer:
			signalDescendants(syscall.SIGKILL)
			killTimer = time.After(killInterval)
		}
	}
}

func getExitCode(status unix.WaitStatus) int {
	if status.Signaled() {
		return exitCodeSignalBase + int(status.Signal())
	}
	return status.ExitStatus()
}

func signalDescendants(signal syscall.Signal) {
	for _, pid := range listDescendants() {
		_ = unix.Kill(pid, signal) // It may have exited.
	}
}

// listDescendants returns the descendants of this process.
func listDescendants() []int {
	processes, _ := procfs.AllProcs() // Without /proc, only wait4 is left.
	children := map[int][]int{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], stat.PID)
		}
	}
	// With hidepid the listing lacks a child that is not dumpable. Its own children appear here once it has exited.
	descendants := children[os.Getpid()]
	paths, _ := filepath.Glob("/proc/self/task/*/children") // The pattern is valid.
	for _, path := range paths {
		list, _ := os.ReadFile(path) // The thread may have exited.
		for field := range strings.FieldsSeq(string(list)) {
			if pid, err := strconv.Atoi(field); err == nil && !slices.Contains(descendants, pid) {
				descendants = append(descendants, pid)
			}
		}
	}
	for index := 0; index < len(descendants); index++ {
		pid := descendants[index]
		descendants = append(descendants, children[pid]...)
		delete(children, pid)
	}
	return descendants
}
