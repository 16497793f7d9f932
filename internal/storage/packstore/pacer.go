package packstore

import (
	"context"
	"sync/atomic"

	"golang.org/x/time/rate"
)

const pacerBurst = 256 << 10

// backgroundPacer caps the rate of re-encoding. On a congested link, package linkpacer slows it down with all other bulk transfers.
type backgroundPacer struct {
	limiter *rate.Limiter
	// waiterCount is the number of callers that wait for the paced work to end. While there is one, it is not paced.
	waiterCount atomic.Int32
}

func newBackgroundPacer(maxRate int64) *backgroundPacer {
	return &backgroundPacer{limiter: rate.NewLimiter(rate.Limit(maxRate), pacerBurst)}
}

// waitForBytes is a packclient.Pacer.
func (p *backgroundPacer) waitForBytes(ctx context.Context, byteCount int) error {
	for ; byteCount > 0 && p.waiterCount.Load() == 0; byteCount -= pacerBurst {
		if err := p.limiter.WaitN(ctx, min(byteCount, pacerBurst)); err != nil {
			return err
		}
	}
	return nil
}
