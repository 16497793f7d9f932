package slowleader

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// busyDuration covers two periods of a cgroup's default CPU quota.
	busyDuration     = 200 * time.Millisecond
	yieldInterval    = 500 * time.Microsecond
	roundTripTimeout = 300 * time.Millisecond
	// EchoBytes is the payload of one echo, in each direction. It takes a slow link longer than a heartbeat does.
	EchoBytes = 16 << 10
)

// Echo exchanges EchoBytes with one other voter.
type Echo func(context.Context) error

// Measure keeps one goroutine busy, and meanwhile times the fastest requiredCount of echoes.
func Measure(ctx context.Context, echoes []Echo, requiredCount int) *pb.NodeCapacity {
	var roundTrip time.Duration
	var link sync.WaitGroup
	link.Go(func() { roundTrip = measureRoundTrip(ctx, echoes, requiredCount) })
	share, schedulingDelay := measureProcessor()
	link.Wait()
	return &pb.NodeCapacity{
		ProcessorShare:    float64(failpoint.Override("storage.processor-permille", int(1000*share))) / 1000,
		SchedulingDelayNs: int64(schedulingDelay), RoundTripNs: int64(failpoint.Override("storage.round-trip", roundTrip)),
	}
}

// measureProcessor returns the cores that the whole process got while it could use at least one, and the longest wait for a processor.
func measureProcessor() (share float64, schedulingDelay time.Duration) {
	start, startUsage := time.Now(), readProcessorTime()
	previous, yieldTime := start, start
	for previous.Sub(start) < busyDuration {
		if previous.Sub(yieldTime) >= yieldInterval {
			runtime.Gosched()
			yieldTime = previous
		}
		now := time.Now()
		schedulingDelay, previous = max(schedulingDelay, now.Sub(previous)), now
	}
	return min(float64(readProcessorTime()-startUsage)/float64(previous.Sub(start)), 1), schedulingDelay
}

func readProcessorTime() time.Duration {
	var usage unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &usage) // It fails only for an invalid clock.
	return time.Duration(usage.Nano())
}

// measureRoundTrip returns at most roundTripTimeout. Slower echoes go on until ctx ends, because a canceled one would close its connection.
func measureRoundTrip(ctx context.Context, echoes []Echo, requiredCount int) time.Duration {
	start, responses := time.Now(), make(chan struct{}, len(echoes))
	for _, echo := range echoes {
		go func() {
			if echo(ctx) == nil {
				responses <- struct{}{}
			}
		}()
	}
	timeout := time.After(roundTripTimeout)
	for range requiredCount {
		select {
		case <-responses:
		case <-timeout:
			return roundTripTimeout
		}
	}
	return min(time.Since(start), roundTripTimeout)
}
