package cli

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/cleanuptime"
)

// atomicWriteBytes is PIPE_BUF. A pipe that poll reports as writable takes that many bytes without blocking.
const atomicWriteBytes = 4096

// A boundedOutput writes a result or an error, and gives up on a reader that blocks it after --timeout or a termination signal.
type boundedOutput struct {
	file *os.File
	// ctx is nil until the command line has been parsed.
	ctx context.Context
	// isAbandoned says that a write is still blocked, so a later one would be too.
	isAbandoned atomic.Bool
}

func (o *boundedOutput) Write(data []byte) (int, error) {
	if o.ctx == nil {
		return o.file.Write(data)
	} else if o.isAbandoned.Load() {
		return 0, newBlockedOutputError(o.ctx)
	}
	result, data := make(chan error, 1), slices.Clone(data) // The write can outlive this call.
	// The first to set isDecided chooses between writing the last part and giving up, so that an output which is reported as incomplete is.
	var isDecided atomic.Bool
	go func() { result <- o.writeParts(data, &isDecided) }()
	for isEnded, isDue, isLastPart := o.ctx.Done(), (<-chan time.Time)(nil), false; ; {
		select {
		case err := <-result:
			if err != nil {
				return 0, err
			}
			return len(data), nil
		case <-isEnded:
			isEnded, isDue = nil, time.Tick(cleanuptime.LimitWait(o.ctx, blockedOutputTimeout))
		case <-isDue:
			if o.waitUntilWritable(0) || len(result) > 0 {
				continue // The write is not blocked, but may not have started yet on a loaded machine.
			} else if isLastPart || !isDecided.Swap(true) {
				o.isAbandoned.Store(true)
				return 0, newBlockedOutputError(o.ctx)
			}
			// The last part had room, so it has probably filled the output. It blocks only if another process has taken that room.
			isLastPart, isDue = true, time.Tick(blockedOutputTimeout)
		}
	}
}

// writeParts writes the last part of data once it fits, unless isDecided is set by then.
func (o *boundedOutput) writeParts(data []byte, isDecided *atomic.Bool) error {
	if _, hasDeadline := o.ctx.Deadline(); !hasDeadline { // Nothing would end a poll that is more cautious than the write.
		_, err := o.file.Write(data)
		return err
	}
	lastOffset := max(0, len(data)-atomicWriteBytes)
	if lastOffset > 0 {
		if _, err := o.file.Write(data[:lastOffset]); err != nil {
			return err
		}
	}
	if o.waitUntilWritable(-1); isDecided.Swap(true) {
		return nil
	}
	_, err := o.file.Write(data[lastOffset:])
	return err
}

// waitUntilWritable reports whether the output has room or an error within timeoutMillis, which is -1 for no limit.
func (o *boundedOutput) waitUntilWritable(timeoutMillis int) bool {
	for {
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(o.file.Fd()), Events: unix.POLLOUT}}, timeoutMillis)
		if !errors.Is(err, unix.EINTR) {
			return count > 0 || err != nil
		}
	}
}

func newBlockedOutputError(ctx context.Context) error {
	return apierror.New(apierror.Unavailable, "the output is incomplete, because its reader stopped reading: %w", context.Cause(ctx))
}
