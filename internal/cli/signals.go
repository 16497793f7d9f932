package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/quillfern/snapws/internal/runner"
)

// signalDeliveryTimeout bounds waitForSignalDelivery, in case a thread blocks a signal for another reason than its handler.
const signalDeliveryTimeout = time.Second

// notifyTermination returns a channel that receives the first termination signal.
func notifyTermination() chan os.Signal {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(signals, syscall.SIGHUP)
	}
	return signals
}

// catchBrokenPipe makes a write to a closed standard output or error return EPIPE. Children do not inherit that, unlike an ignored signal.
func catchBrokenPipe() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// newSignalContext returns a context that the first termination signal cancels. A second one ends the process, unless another channel takes it.
func newSignalContext() context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	signals, idle := notifyTermination(), make(chan struct{})
	go func() {
		defer close(idle)
		for ctx.Err() == nil {
			select {
			case received := <-signals:
				cancel(runner.Interrupt{Signal: received.(syscall.Signal)})
				signal.Stop(signals)
			case idle <- struct{}{}:
			}
		}
	}()
	return context.WithValue(ctx, flushSignalsKey{}, func() {
		waitForSignalDelivery()
		signal.Stop(notifyTermination()) // It returns once the signals that the runtime's handler has seen are in their channels.
		for len(signals) > 0 && ctx.Err() == nil {
			<-idle
		}
		<-idle // This blocks while the goroutine is between receiving a signal and canceling ctx.
	})
}

type flushSignalsKey struct{}

// flushSignals returns once any termination signal that was sent before this call has canceled ctx, which derives from newSignalContext.
func flushSignals(ctx context.Context) { ctx.Value(flushSignalsKey{}).(func())() }

// newInterruptibleInput returns a reader of file that gives the error of ctx instead of io.EOF after a termination signal.
// A signal to the process group also ends the writer of a pipe, and that EOF can precede the cancellation of ctx.
func newInterruptibleInput(ctx context.Context, file *os.File) io.Reader {
	if _, err := file.Seek(0, io.SeekCurrent); err == nil {
		return file // No signal causes its EOF, and the client restores its offset after an error.
	}
	return readerFunc(func(buffer []byte) (int, error) {
		count, err := file.Read(buffer)
		if errors.Is(err, io.EOF) {
			flushSignals(ctx)
			err = cmp.Or(ctx.Err(), err)
		}
		return count, err
	})
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

// findInterrupt stops signals, which is from notifyTermination, and returns the signal that was sent before this call, or nil.
// A signal to the process group can end a command before this process has handled its own copy, so a context does not tell.
func findInterrupt(signals chan os.Signal) error {
	waitForSignalDelivery()
	signal.Stop(signals) // It returns once the signals that the runtime's handler has seen are in their channels.
	select {
	case received := <-signals:
		return runner.Interrupt{Signal: received.(syscall.Signal)}
	default:
		return nil
	}
}

// waitForSignalDelivery returns once no termination signal is pending, and no thread is in the runtime's handler, which blocks all signals.
func waitForSignalDelivery() {
	// One pass can read a thread just before it takes a signal that a later read no longer finds pending, so it takes two in a row.
	for idleCount, deadline := 0, time.Now().Add(signalDeliveryTimeout); idleCount < 2 && time.Now().Before(deadline); idleCount++ {
		if isDeliveringSignal() {
			idleCount = -1
			time.Sleep(100 * time.Microsecond)
		}
	}
}

// isDeliveringSignal reports whether a termination signal is pending, or a thread blocks one.
// It avoids filepath.Glob, which lists each thread's directory, and so makes the kernel create an inode for every file there.
func isDeliveringSignal() bool {
	const terminationMask = 1<<(syscall.SIGINT-1) | 1<<(syscall.SIGTERM-1) | 1<<(syscall.SIGHUP-1)
	threads, _ := os.ReadDir("/proc/self/task") // Without /proc, no delivery is known.
	for _, thread := range threads {
		status, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/status") // The thread may have exited.
		for line := range strings.Lines(string(status)) {
			if name, value, _ := strings.Cut(line, ":"); name == "ShdPnd" || name == "SigBlk" {
				if mask, _ := strconv.ParseUint(strings.TrimSpace(value), 16, 64); mask&terminationMask != 0 {
					return true
				}
			}
		}
	}
	return false
}
