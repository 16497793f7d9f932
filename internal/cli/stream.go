package cli

import (
	"context"
	"time"

	"github.com/quillfern/snapws/internal/platform/cleanuptime"
)

// blockedOutputTimeout is how long a stream may take to notice the end of its context.
const blockedOutputTimeout = time.Second

// runStream calls write, which changes nothing but its output. A stalled reader blocks that in a system call, so after ctx has ended it is left behind.
func (a *app) runStream(ctx context.Context, write func() error) error {
	result := make(chan error, 1)
	go func() { result <- write() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	for ticks, isLate := time.Tick(cleanuptime.LimitWait(ctx, blockedOutputTimeout)), time.After(blockedOutputTimeout); ; {
		select {
		case err := <-result:
			return err
		case <-ticks:
			if a.stdout.waitUntilWritable(0) {
				continue
			}
		case <-isLate:
		}
		a.json = false // The error would wait for standard output too.
		return newBlockedOutputError(ctx)
	}
}
