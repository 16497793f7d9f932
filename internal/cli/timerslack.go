package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	defaultTimerSlack = 50 * time.Microsecond
	nodeTimerSlack    = 500 * time.Microsecond
)

// raiseTimerSlack changes every thread, unless the process was started with another than the kernel's default. New threads inherit it.
//
// Whenever an idle Go process gets work, the runtime's monitor thread polls every 20 µs, and each poll is a context switch. A node handles
// one small message at a time, so that was a tenth of its processor time. No timer of a node needs such precision. See journal/warm-path.md.
func raiseTimerSlack() {
	if current, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || time.Duration(current) != defaultTimerSlack {
		return
	}
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0); errno == 0 {
		return
	}
	// A build with cgo has no such call. This way takes CAP_SYS_NICE.
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		err = errors.Join(err, os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", fmt.Append(nil, nodeTimerSlack.Nanoseconds()), 0))
	}
	if err != nil {
		slog.Debug("cannot raise the timer slack", "error", err)
	}
}
