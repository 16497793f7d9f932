package writeback

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

const (
	// commitBytesPerChange is the memory that a running commit or import takes, beside its capture and the buffers of its upload.
	commitBytesPerChange = 2 << 10
	// minBytesPerChange is the least of that, and decides whether a commit is rejected.
	minBytesPerChange = 400
	// A commit of up to maxUnchargedChanges never waits.
	maxUnchargedChanges = 64
	// maxChargedWait bounds how long a commit holds a budget while it waits behind a reservation, which a rerun has for minutes.
	maxChargedWait = time.Second
)

// getCommitMemory returns the budget of this process, of which a namespace gets half.
// Its holders may wait for the memory of merges and uploads, so whoever holds one of those must not wait for it.
var getCommitMemory = sync.OnceValue(func() *keyedsemaphore.Shared {
	capacity := failpoint.Override("writeback.commit-memory-bytes", memorylimit.GetCacheBudget(3, 16<<20, math.MaxInt64))
	return keyedsemaphore.NewShared(capacity, capacity/2)
})

// waitForCommitMemory returns once changeCount changes of workspace fit, or alone if they exceed the budget.
func waitForCommitMemory(ctx context.Context, workspace string, changeCount int) (release func(), _ error) {
	if changeCount <= maxUnchargedChanges {
		return func() {}, nil
	}
	releaseBudget, err := getCommitMemory().Acquire(ctx, manifest.GetNamespace(workspace), int64(changeCount)*commitBytesPerChange)
	if err != nil {
		return nil, apierror.New(apierror.Busy, "the call ended while other commits held the memory that its %d changes need", changeCount)
	}
	releaseHeap, err := memorylimit.GetHeap().Reserve(ctx, memorylimit.Committing, int64(changeCount)*minBytesPerChange, describeChanges(changeCount))
	if err != nil {
		releaseBudget()
		return nil, err
	}
	return func() { releaseHeap(); releaseBudget() }, nil
}

func describeChanges(changeCount int) string {
	return fmt.Sprintf("the commit of %d changes", changeCount)
}

// chargeMemory sets c.charge until the caller calls release. A commit under a reservation does not wait, because other writers wait for it.
func (c *commit) chargeMemory(ctx context.Context) (release func(), err error) {
	charge := &commitCharge{workspace: c.record.GetWorkspace().GetName(), changeCount: len(c.changes)}
	if charge.changeCount <= maxUnchargedChanges {
		return func() {}, nil
	}
	minBytes, subject := int64(charge.changeCount)*(snapshot.MinBytesPerNode+minBytesPerChange), describeChanges(charge.changeCount)+", which --path can divide,"
	if err := memorylimit.GetHeap().CheckSize(memorylimit.Committing, minBytes, subject); err != nil {
		return nil, err
	} else if len(c.request.GetReservationId())+len(c.record.GetReservationId()) > 0 {
		charge.overdraw()
	} else if charge.release, err = waitForCommitMemory(ctx, charge.workspace, charge.changeCount); err != nil {
		return nil, err
	}
	c.charge = charge
	return func() { c.charge = nil; charge.release() }, nil
}

// A commitCharge is the part of getCommitMemory that one call of Commit holds.
type commitCharge struct {
	workspace   string
	changeCount int
	release     func()
}

func (c *commitCharge) overdraw() {
	c.release = getCommitMemory().Overdraw(manifest.GetNamespace(c.workspace), int64(c.changeCount)*commitBytesPerChange)
}

// waitForWriters calls wait, which may block behind a reservation. The charge, which may be nil, does not count during a long wait.
func (c *commitCharge) waitForWriters(wait func()) {
	if c == nil {
		wait()
	} else if releaseDuringLongWait(c.release, wait) {
		c.overdraw()
	}
}

// releaseDuringLongWait calls wait, and concurrently release if wait exceeds maxChargedWait. It returns after both.
func releaseDuringLongWait(release, wait func()) (isReleased bool) {
	release = sync.OnceFunc(release)
	timer := time.AfterFunc(maxChargedWait, release)
	wait()
	if isReleased = !timer.Stop(); isReleased {
		release()
	}
	return isReleased
}
