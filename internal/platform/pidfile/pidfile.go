// Package pidfile ties a daemon's process ID to a file lock, so that a reused ID is never mistaken for the daemon.
package pidfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/retry"
)

const (
	pollInterval = 5 * time.Millisecond
	// acquireTimeout lets a predecessor that was just told to stop finish exiting.
	acquireTimeout = 3 * time.Second
	// killedTimeout covers a killed process that is still in a system call, such as an executor's sync after an unmount.
	killedTimeout = 2 * time.Minute
)

// Acquire locks the file at path until this process exits, and writes its ID there.
// The process must not open the file again: closing any descriptor of it drops the lock.
func Acquire(ctx context.Context, path string) error {
	WaitForKilledHolder(ctx, path)
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC|unix.O_NOFOLLOW, 0o644)
	if err != nil {
		return fmt.Errorf("open pid file %q: %w", path, err)
	}
	err = retry.NewConstantPolicy(pollInterval, acquireTimeout).RunAttempts(ctx, func() error {
		return unix.FcntlFlock(uintptr(descriptor), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	})
	if err != nil {
		_ = unix.Close(descriptor)
		return apierror.New(apierror.AlreadyExists, "the node is already running: lock pid file %q: %w", path, err)
	}
	// Truncating last means that a reader never finds the file empty after a restart.
	length, err := unix.Write(descriptor, []byte(strconv.Itoa(os.Getpid())+"\n"))
	if err == nil {
		err = unix.Ftruncate(descriptor, int64(length))
	}
	if err != nil {
		return fmt.Errorf("write pid file %q: %w", path, err)
	}
	return nil
}

// GetHolder returns the ID of the process that holds the file, or 0 if there is none.
func GetHolder(path string) (int, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return 0, err
	}
	if lock.Pid <= 0 {
		return 0, fmt.Errorf("pid file %q is held by a process in another PID namespace", path)
	}
	return int(lock.Pid), nil
}

// WaitForKilledHolder returns once the file is not held by a process that has received SIGKILL, or after killedTimeout.
func WaitForKilledHolder(ctx context.Context, path string) {
	_ = retry.NewConstantPolicy(pollInterval, killedTimeout).RunAttempts(ctx, func() error {
		if pid, _ := GetHolder(path); pid != 0 && isKilled(pid) {
			return unix.EAGAIN
		}
		return nil
	})
}

// isKilled reports whether SIGKILL is pending for the process, as it is until the process is gone.
func isKilled(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, line, _ := strings.Cut(string(status), "\nShdPnd:")
	var pending uint64
	_, _ = fmt.Sscanf(line, "%x", &pending)
	return pending&(1<<(unix.SIGKILL-1)) != 0
}

// Signal sends signal to the holder of the file, if there is one.
func Signal(path string, signal syscall.Signal) error {
	pid, err := GetHolder(path)
	if pid == 0 {
		return err
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer func() { _ = process.Release() }()
	// process is now a pidfd. If the same ID still holds the lock, it is the holder.
	if holder, err := GetHolder(path); holder != pid {
		return err
	}
	if err := process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}
