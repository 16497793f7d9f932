package executor

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mount"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

const (
	preparationTick = 100 * time.Millisecond
	// minPreparationInterval is also how long a mount must be without a call first, so that short runs cause no background work.
	minPreparationInterval = 400 * time.Millisecond
	// preparationIntervalPerMount keeps an executor with many mounts to 100 scans a second.
	preparationIntervalPerMount = 10 * time.Millisecond
	// The interval after a scan is at least this multiple of its duration, if it found a change, and if it found none.
	changedIntervalFactor, unchangedIntervalFactor = 2, 50
	// maxUnchangedInterval keeps one stalled scan from suspending the preparation of its mount for minutes.
	maxUnchangedInterval = 20 * time.Second
	// failureInterval is the interval after a failure.
	failureInterval = 2 * time.Second
)

// preparation is a mount's share of prepareCommits. It runs under the mount's lock, and any call that waits for the lock cancels it.
type preparation struct {
	waiterCount atomic.Int32
	cancel      atomic.Pointer[context.CancelFunc]
	// callCount counts the calls that acquired the mount. Only prepareCommits uses the remaining fields.
	callCount     atomic.Int64
	seenCallCount int64
	dueTime       time.Time
}

// interrupt cancels the running preparation, and keeps another from starting until resume is called.
func (p *preparation) interrupt() (resume func()) {
	p.callCount.Add(1)
	p.waiterCount.Add(1)
	if cancel := p.cancel.Load(); cancel != nil {
		(*cancel)()
	}
	return func() { p.waiterCount.Add(-1) }
}

// prepareCommits does the work of future commits while the runs are working, for one mount at a time, until ctx ends.
// It changes neither a mount nor the replicated state, so a commit is correct whatever became of it.
func (s *service) prepareCommits(ctx context.Context, uploadsEarly bool) {
	ticker := time.NewTicker(preparationTick)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if failpoint.Inject(ctx, "executor.before-prescan") != nil || memorylimit.GetHeap().Check(memorylimit.Optional, 0, "a prescan") != nil {
			continue
		}
		mounts := s.mounts.List()
		minInterval := max(minPreparationInterval, time.Duration(len(mounts))*preparationIntervalPerMount)
		for _, m := range mounts {
			p := &m.preparation
			if callCount := p.callCount.Load(); p.dueTime.IsZero() || callCount != p.seenCallCount {
				p.seenCallCount, p.dueTime = callCount, time.Now().Add(minInterval)
			} else if time.Now().After(p.dueTime) && snapshot.CanUseFanotify() { // Detecting open files by leases could fail a run's open.
				interval, err := m.prepareCommit(ctx, uploadsEarly)
				if err != nil {
					slog.Debug("cannot prepare a commit", "directory", m.Directory, "error", err)
					if interval = failureInterval; errors.Is(err, memorylimit.ErrExhausted) || apierror.HasCode(err, apierror.LimitExceeded) {
						interval = maxUnchangedInterval
					}
				}
				p.dueTime = time.Now().Add(max(minInterval, interval))
			}
		}
	}
}

// getScanInterval returns the least time after a scan that took duration.
func getScanInterval(duration time.Duration, isChanged bool) time.Duration {
	if isChanged {
		return changedIntervalFactor * duration
	}
	return max(changedIntervalFactor*duration, min(unchangedIntervalFactor*duration, maxUnchangedInterval))
}

// prepareCommit hashes, uploads and watches the mount's finished files, unless a call uses the mount. It returns the least time until the next call.
func (m *mountEntry) prepareCommit(ctx context.Context, uploadsEarly bool) (interval time.Duration, _ error) {
	if !m.tryAcquire() {
		return 0, nil
	}
	defer m.Lock.Release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.preparation.cancel.Store(&cancel)
	if m.preparation.waiterCount.Load() > 0 || m.GetPhase() != mount.Mounted || m.record.GetReadOnly() || m.commitState.HasPending() {
		return 0, nil
	}
	if m.snapshot == nil {
		return 0, nil
	}
	startTime, scanner := time.Now(), m.snapshot.GetScanner()
	if scanner == nil {
		return 0, nil
	}
	capture, isChanged, err := m.commitState.Prescan(ctx, scanner)
	if err != nil {
		return 0, err
	}
	defer capture.Close()
	interval = getScanInterval(time.Since(startTime), isChanged)
	if uploadsEarly {
		if err := m.commitState.UploadEarly(ctx, capture); err != nil {
			return 0, err
		}
	}
	startTime = time.Now()
	err = scanner.Watch(ctx) // It comes last, because reading a file ends its watch.
	return interval + changedIntervalFactor*time.Since(startTime), err
}
