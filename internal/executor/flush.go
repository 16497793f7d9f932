package executor

import (
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/writeback"
)

// flushCapture returns captures whose files are on the mount's disk. Every call that records content as saved needs that.
func flushCapture(captureMount writeback.CaptureFunc) writeback.CaptureFunc {
	return addFlush(captureMount, false)
}

// startFlushOfCapture is flushCapture for a caller that calls WaitForFlush itself.
func startFlushOfCapture(captureMount writeback.CaptureFunc) writeback.CaptureFunc {
	return func(ctx context.Context) (*snapshot.Capture, error) {
		capture, err := captureMount(ctx)
		if err == nil {
			capture.StartFlush()
		}
		return capture, err
	}
}

// flushIfPossible is flushCapture for a call that changes no saved content, and must work on a full disk. Its flush only looks for lost writes.
func flushIfPossible(captureMount writeback.CaptureFunc) writeback.CaptureFunc {
	return addFlush(captureMount, true)
}

func addFlush(captureMount writeback.CaptureFunc, ignoresFullDisk bool) writeback.CaptureFunc {
	return func(ctx context.Context) (*snapshot.Capture, error) {
		capture, err := captureMount(ctx)
		if err != nil {
			return nil, err
		}
		if err := capture.Flush(ctx); err != nil && (!ignoresFullDisk || !apierror.HasCode(err, apierror.NoSpace)) {
			capture.Close()
			return nil, err
		}
		return capture, nil
	}
}

// confirmUnchanged must precede the answer that an instance has no changes.
func (i *instance) confirmUnchanged(ctx context.Context) error {
	if err := checkCallerHasNoOtherFiles(ctx, string(i.record.GetDirectory())); err != nil {
		return err
	}
	return i.checkCommitHistory(ctx)
}

// checkCommitHistory fails if storage has lost a commit of the instance, or the executor has forgotten one.
// A copy is outside the data directory, so its commit state can be older than it.
func (i *instance) checkCommitHistory(ctx context.Context) error {
	if i.getFence().Has(apierror.HistoryLost) && i.commitState.MayHaveCommitted() {
		return i.getFence().NewError(string(i.record.GetDirectory()))
	}
	if !i.isCopy || i.record.GetReadOnly() {
		return nil
	}
	return i.commitState.CheckNoForgottenCommit(ctx)
}
