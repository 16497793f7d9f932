package cli

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/cleanuptime"
)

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
	go func() { _, err := o.file.Write(data); result <- err }()
	for isEnded, isDue := o.ctx.Done(), (<-chan time.Time)(nil); ; {
		select {
		case err := <-result:
			if err != nil {
				return 0, err
			}
			return len(data), nil
		case <-isEnded:
			isEnded, isDue = nil, time.Tick(cleanuptime.LimitWait(o.ctx, blockedOutputTimeout))
		case <-isDue:
			if o.isFull() {
				o.isAbandoned.Store(true)
				return 0, newBlockedOutputError(o.ctx)
			}
		}
	}
}

// isFull tells a blocked write from one that has not started yet on a loaded machine.
func (o *boundedOutput) isFull() bool {
	count, err := unix.Poll([]unix.PollFd{{Fd: int32(o.file.Fd()), Events: unix.POLLOUT}}, 0)
	return count == 0 && err == nil
}

func newBlockedOutputError(ctx context.Context) error {
	return apierror.New(apierror.Unavailable, "the output is incomplete, because its reader stopped reading: %w", context.Cause(ctx))
}
