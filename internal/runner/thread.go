package runner

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/cgroup"
)

// A namespaceThread starts a command that keeps this process's user and needs only a mount namespace. That saves starting the helper.
// The thread is in that namespace and sends the parent-death signal, so it lasts until the command has ended, and runs nothing else.
type namespaceThread struct {
	threadID int
	closing  chan struct{}
}

func canStartInThread(p plan) bool { return p.Hidden == nil && p.Owner == nil && CanMount() }

// start is startHelper without the helper. The caller must call close, also after an error.
func (t *namespaceThread) start(command *exec.Cmd, p plan, group *cgroup.Child) (*os.Process, error) {
	t.closing = make(chan struct{})
	started := make(chan error)
	go t.run(started, func() error { return startInNewNamespace(command, p, group) })
	err := <-started
	return command.Process, err
}

func (t *namespaceThread) run(started chan<- error, start func() error) {
	runtime.LockOSThread() // The thread exits with the goroutine.
	if unix.Gettid() == os.Getpid() {
		// The main thread cannot exit, and /proc shows its namespace as that of the process.
		defer runtime.UnlockOSThread()
		result := make(chan error)
		go t.run(result, start)
		started <- <-result
		return
	}
	t.threadID = unix.Gettid()
	started <- start()
	<-t.closing
}

func startInNewNamespace(command *exec.Cmd, p plan, group *cgroup.Child) error {
	err := unix.Unshare(unix.CLONE_NEWNS)
	if err == nil {
		err = buildNamespace(p)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errNoNamespace, err)
	}
	command.Dir = p.Binds[len(p.Binds)-1].Target
	command.Env = append(command.Env, "PWD="+command.Dir)
	if err = errors.Join(os.Chdir(command.Dir), unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0)); err == nil {
		command.Path, err = exec.LookPath(command.Args[0])
	}
	if err == nil {
		err = group.Start(command)
	}
	if err != nil {
		return apierror.New(apierror.CommandFailed, "start the command: %w", err)
	}
	return nil
}

// close waits until the thread has exited, because its namespace keeps the mount busy. It does nothing if start was not called.
func (t *namespaceThread) close() {
	if t.closing == nil {
		return
	}
	close(t.closing)
	for unix.Tgkill(os.Getpid(), t.threadID, 0) == nil {
		time.Sleep(100 * time.Microsecond)
	}
}
