package client

import (
	"context"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/cleanuptime"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// slowExecutor never answers Mount, and needs 4 s and extraDelay for a clean-up. If it is paused, it answers only Commit.
type slowExecutor struct {
	pbconnect.ExecutorServiceClient
	isPaused   bool
	extraDelay time.Duration
}

func (e slowExecutor) waitForReply(ctx context.Context, delay time.Duration) error {
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.WroteRequest != nil {
		trace.WroteRequest(httptrace.WroteRequestInfo{})
	}
	if e.isPaused {
		delay = time.Hour
	}
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return apierror.ToConnect(apierror.New(apierror.OutcomeUnknown, "no reply"))
	}
}

func (e slowExecutor) Mount(ctx context.Context, _ *pb.MountRequest) (*pb.MountInfo, error) {
	return nil, e.waitForReply(ctx, time.Hour)
}

func (e slowExecutor) CancelMount(ctx context.Context, _ *pb.CancelMountRequest) (*pb.UnmountResponse, error) {
	return nil, e.waitForReply(ctx, 4*time.Second+e.extraDelay)
}

func (e slowExecutor) Unmount(ctx context.Context, _ *pb.UnmountRequest) (*pb.UnmountResponse, error) {
	return nil, e.waitForReply(ctx, 4*time.Second+e.extraDelay)
}

func (slowExecutor) Commit(context.Context, *pb.CommitRequest) (*pb.CommitResponse, error) {
	return &pb.CommitResponse{NeedsAcknowledgement: true}, nil
}

func (e slowExecutor) AcknowledgeCommit(ctx context.Context, _ *pb.AcknowledgeCommitRequest) (*pb.AcknowledgeCommitResponse, error) {
	return nil, e.waitForReply(ctx, 4*time.Second+e.extraDelay)
}

func (e slowExecutor) GetProgress(ctx context.Context, _ *pb.GetProgressRequest) (*pb.Progress, error) {
	return nil, e.waitForReply(ctx, time.Millisecond)
}

func TestCleanupDoesNotWaitForAPausedExecutor(t *testing.T) {
	const timeout = 10 * time.Second
	directory := t.TempDir()
	measureCall := func(isPaused bool, call func(context.Context, *Client) error) (overrun time.Duration, err error) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			start := time.Now()
			err = call(ctx, &Client{service: slowExecutor{isPaused: isPaused}})
			overrun = time.Since(start) - timeout
			time.Sleep(time.Minute) // The probes end.
		})
		return overrun, err
	}
	callMount := func(ctx context.Context, c *Client) error {
		_, err := c.Mount(ctx, "ws", directory, MountOptions{})
		return err
	}
	overrun, err := measureCall(true, callMount)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.LessOrEqual(t, overrun, probeInterval)

	overrun, err = measureCall(true, func(ctx context.Context, c *Client) error {
		_, err := c.Run(ctx, "ws", RunOptions{ScratchDirectory: directory}, nil)
		return err
	})
	require.ErrorIs(t, err, ErrUnavailable)
	require.LessOrEqual(t, overrun, 2*probeInterval)

	overrun, err = measureCall(true, func(ctx context.Context, c *Client) error {
		time.Sleep(timeout - time.Millisecond)
		_, err := c.Commit(ctx, directory, CommitOptions{})
		return err
	})
	require.NoError(t, err)
	require.LessOrEqual(t, overrun, stallTimeout+2*probeInterval)

	_, err = measureCall(false, func(ctx context.Context, c *Client) error {
		ctx, cancel := context.WithCancel(ctx)
		time.AfterFunc(time.Second, cancel)
		return callMount(ctx, c)
	})
	require.ErrorIs(t, err, ErrUnavailable, "before the deadline, an executor that answers probes gets the time to remove the mount")
}

// mountingExecutor is a slowExecutor that answers Mount at once, and no other call of a run's clean-up within 4 s.
type mountingExecutor struct{ slowExecutor }

func (mountingExecutor) Mount(_ context.Context, request *pb.MountRequest) (*pb.MountInfo, error) {
	return &pb.MountInfo{Directory: request.GetDirectory(), TtlNs: request.GetTtlNs()}, nil
}

func (e mountingExecutor) Renew(ctx context.Context, _ *pb.RenewRequest) (*pb.MountInfo, error) {
	return nil, e.waitForReply(ctx, 4*time.Second+e.extraDelay)
}

func TestCleanupCallsShareOneGracePeriod(t *testing.T) {
	const timeout = 100 * time.Millisecond
	directory := t.TempDir()
	for executor, period := range map[slowExecutor]time.Duration{{isPaused: false}: 5 * time.Second, {isPaused: true}: time.Second} {
		executor.extraDelay = time.Minute
		// lateCallCount is the number of calls that start after the grace period.
		checkOverrun := func(service pbconnect.ExecutorServiceClient, lateCallCount int, call func(context.Context, *Client)) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				start := time.Now()
				call(ctx, &Client{service: service})
				assert.LessOrEqual(t, time.Since(start)-timeout, period+time.Duration(lateCallCount)*probeInterval, "%#v", service)
				time.Sleep(time.Minute) // The probes end.
			})
		}
		checkOverrun(executor, 0, func(ctx context.Context, c *Client) {
			_, err := c.Commit(ctx, directory, CommitOptions{})
			assert.NoError(t, err)
		})
		checkOverrun(executor, 0, func(ctx context.Context, c *Client) {
			_, err := c.Mount(ctx, "ws", directory, MountOptions{})
			assert.ErrorIs(t, err, ErrOutcomeUnknown)
			assert.ErrorContains(t, err, directory)
		})
		callRun := func(ctx context.Context, c *Client) error {
			result, err := c.Run(ctx, "ws", RunOptions{ScratchDirectory: directory, DiscardOnFailure: true}, func(ctx context.Context, _ Mount) error {
				<-ctx.Done()
				return ctx.Err()
			})
			assert.NotEmpty(t, result.KeptPath)
			assert.ErrorContains(t, err, result.KeptPath)
			return err
		}
		checkOverrun(executor, 2, func(ctx context.Context, c *Client) { assert.ErrorIs(t, callRun(ctx, c), ErrUnavailable) })
		checkOverrun(mountingExecutor{executor}, 2, func(ctx context.Context, c *Client) {
			assert.ErrorIs(t, callRun(ctx, c), context.DeadlineExceeded)
		})
	}
}

func TestCleanupEndsWithinTheTimeoutOfACommand(t *testing.T) {
	directory := t.TempDir()
	callRun := func(ctx context.Context, c *Client) {
		result, err := c.Run(ctx, "ws", RunOptions{ScratchDirectory: directory, DiscardOnFailure: true}, func(ctx context.Context, _ Mount) error {
			<-ctx.Done()
			time.Sleep(cleanuptime.LimitWait(ctx, 5*time.Second)) // The command ignores SIGTERM.
			return ctx.Err()
		})
		assert.NotEmpty(t, result.KeptPath)
		assert.ErrorContains(t, err, result.KeptPath)
	}
	callCommit := func(ctx context.Context, c *Client) {
		_, err := c.Commit(ctx, directory, CommitOptions{})
		assert.NoError(t, err)
	}
	for _, timeout := range []time.Duration{time.Second, 30 * time.Second, time.Hour - time.Minute} {
		for _, executor := range []slowExecutor{{extraDelay: time.Hour}, {isPaused: true}} {
			for _, service := range []pbconnect.ExecutorServiceClient{executor, mountingExecutor{executor}} {
				for _, call := range []func(context.Context, *Client){callRun, callCommit} {
					synctest.Test(t, func(t *testing.T) {
						ctx, cancel := cleanuptime.WithTimeout(t.Context(), timeout, 10*time.Second)
						defer cancel()
						start := time.Now()
						call(ctx, &Client{service: service})
						assert.LessOrEqual(t, time.Since(start), timeout, "%#v", service)
						time.Sleep(time.Minute) // The probes end.
					})
				}
			}
		}
	}
}

// lockingExecutor loses the reply to the first Commit. Like an executor that awaits its acknowledgement, it then locks the mount for 2 s.
type lockingExecutor struct {
	mountingExecutor
	unlockTime  time.Time
	isUnmounted bool
}

func (e *lockingExecutor) Commit(ctx context.Context, _ *pb.CommitRequest) (*pb.CommitResponse, error) {
	if !e.unlockTime.IsZero() {
		return &pb.CommitResponse{Generation: 1}, e.waitForReply(ctx, time.Until(e.unlockTime))
	}
	err := e.waitForReply(ctx, time.Hour)
	e.unlockTime = time.Now().Add(2 * time.Second)
	return nil, err
}

func (e *lockingExecutor) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return &pb.GetStatusResponse{}, e.waitForReply(ctx, time.Until(e.unlockTime))
}

func (e *lockingExecutor) Unmount(ctx context.Context, _ *pb.UnmountRequest) (*pb.UnmountResponse, error) {
	e.isUnmounted = true
	return &pb.UnmountResponse{}, e.waitForReply(ctx, time.Second)
}

func TestRunRemovesAnUnchangedMountWhoseCommitReplyMissedTheDeadline(t *testing.T) {
	options := RunOptions{ScratchDirectory: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		executor := &lockingExecutor{}
		result, err := (&Client{service: executor}).Run(ctx, "ws", options, func(context.Context, Mount) error { return nil })
		time.Sleep(time.Minute) // The probes end.
		require.NoError(t, err)
		require.Empty(t, result.KeptPath)
		require.True(t, executor.isUnmounted)
	})
}

func TestTimeoutOfOneCallDetectsAPausedExecutor(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		client := &Client{service: slowExecutor{isPaused: true}}
		ctx, stopDetector := client.withStallDetector(t.Context())
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		start := time.Now()
		_, err := client.Mount(ctx, "ws", directory, MountOptions{})
		duration := time.Since(start)
		stopDetector()
		time.Sleep(time.Minute) // The probes end.
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		require.LessOrEqual(t, duration, 11*time.Second)
	})
}
