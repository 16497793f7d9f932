package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/history"
)

// This file decides which failures of a session the faults on its executor explain.

// readFaultCounts starts the time from which the executor's faults explain the session's failures.
func (s *Session) readFaultCounts() {
	s.damageCount, s.lossCount, s.spaceEpoch = s.Executor.damageCount.Load(), s.Executor.lossCount.Load(), s.Executor.spaceEpoch.Load()
	s.deviceServerEpoch, s.powerLossCount = s.Executor.deviceServerEpoch.Load(), s.Executor.powerLossCount.Load()
}

// mayHaveDamagedBase reports whether the cache was damaged under an overlay mount. That excuses a refusal as damaged, and
// a failed or wrong read if the executor reports the damage for this mount. A copy has its own files, so nothing is excused.
func (s *Session) mayHaveDamagedBase() bool {
	return s.isOverlay && s.Executor.damageCount.Load() != s.damageCount
}

func (s *Session) isLost() bool { return s.Executor.lossCount.Load() != s.lossCount }

func (s *Session) wasServerKilled() bool {
	return s.deviceServerEpoch%2 == 1 || s.Executor.deviceServerEpoch.Load() != s.deviceServerEpoch
}

func (s *Session) wasDiskFull() bool {
	return s.spaceEpoch%2 == 1 || s.Executor.spaceEpoch.Load() != s.spaceEpoch
}

// isExplained reports whether a fault may cause err, whatever the executor says about the mount.
func (s *Session) isExplained(err error) bool {
	readErrnos := []syscall.Errno{syscall.EIO, syscall.ENOTCONN, syscall.ECONNABORTED}
	isReadFailure := errors.Is(err, client.ErrBaseReadFailed) || slices.Contains(readErrnos, getErrno(err))
	// overlayfs gives EXDEV for a rename whose redirect it cannot store.
	isSpaceFailure := errors.Is(err, syscall.ENOSPC) || s.isOverlay && errors.Is(err, syscall.EXDEV)
	return s.isLost() || s.mayHaveDamagedBase() && isDamageError(err) ||
		s.wasServerKilled() && !s.isComplete && isReadFailure || s.wasDiskFull() && isSpaceFailure
}

func (s *Session) describeFailure(action string, err error) error {
	return fmt.Errorf("%s in mount %q (complete=%v) of %q on %s, after %q: %w", action, s.path, s.isComplete, s.workspace, s.Executor.Name, s.edits, err)
}

// reportFailure records err as a violation, unless a fault explains it. It returns false.
func (s *Session) reportFailure(action string, err error) bool {
	if !s.isExplained(err) {
		s.History.AddViolation("%w", s.describeFailure(action, err))
	}
	return false
}

// reportFileFailure is reportFailure for a read or an edit of the session's own mount.
func (s *Session) reportFileFailure(action string, err error) bool {
	if s.mayHaveDamagedBase() && !s.isExplained(err) {
		s.unconfirmedSymptom = s.describeFailure(action, err)
		return false
	}
	return s.reportFailure(action, err)
}

func (s *Session) checkSymptomIsReported(ctx context.Context) {
	if s.unconfirmedSymptom != nil && !s.isDamageReported(ctx) && !s.isLost() {
		s.History.AddViolation("K12: the executor reports no damage, despite: %w", s.unconfirmedSymptom)
	}
}

func isDamageError(err error) bool {
	return errors.Is(err, client.ErrBaseDamaged) || errors.Is(err, client.ErrBaseReadFailed)
}

// reportsDamage takes the results of GetStatus.
func reportsDamage(status client.Status, err error) bool {
	return isDamageError(err) || strings.Contains(status.Problem, "its base is damaged") || strings.Contains(status.Problem, "a read of its base failed")
}

func (s *Session) isDamageReported(ctx context.Context) bool {
	return reportsDamage(s.waitForStatus(ctx, &history.Operation{}))
}

// waitForStatus repeats GetStatus, as calls of operation, until it has a final result or the mount is lost.
// The caller must not hold useFiles, because a fault that has stopped the executor may wait for that.
func (s *Session) waitForStatus(ctx context.Context, operation *history.Operation) (status client.Status, err error) {
	for {
		err = s.runCall(ctx, operation, func(ctx context.Context) (err error) {
			status, err = s.Executor.Client.GetStatus(ctx, s.path)
			return err
		})
		if !isRetryable(err) || s.isLost() {
			return status, err
		} else if ctx.Err() != nil {
			s.History.AddViolation("stall: mount %q on %s has no status: %w", s.path, s.Executor.Name, err)
			return status, err
		}
		time.Sleep(retryInterval)
	}
}
