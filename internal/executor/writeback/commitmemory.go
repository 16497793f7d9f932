package writeback

import (
	"context"
	"math"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

const (
	// commitBytesPerChange is the memory that a running commit or import takes, beside its capture and the buffers of its upload.
	commitBytesPerChange = 2 << 10
	// A commit of up to maxUnchargedChanges never waits.
	maxUnchargedChanges = 64
)

// getCommitMemory returns the budget of this process, of which a namespace gets half.
// Its holders may wait for the memory of merges and uploads, and for reservations, so whoever holds one of those must not wait for it.
var getCommitMemory = sync.OnceValue(func() *keyedsemaphore.Shared {
	capacity := failpoint.Override("writeback.commit-memory-bytes", memorylimit.GetCacheBudget(3, 16<<20, math.MaxInt64))
	return keyedsemaphore.NewShared(capacity, capacity/2)
})

// waitForCommitMemory returns once changeCount changes of workspace fit, or alone if they exceed the budget.
func waitForCommitMemory(ctx context.Context, workspace string, changeCount int) (release func(), _ error) {
	if changeCount <= maxUnchargedChanges {
		return func() {}, nil
	}
	release, err := getCommitMemory().Acquire(ctx, manifest.GetNamespace(workspace), int64(changeCount)*commitBytesPerChange)
	if err != nil {
		return nil, apierror.New(apierror.Busy, "the call ended while other commits held the memory that its %d changes need", changeCount)
	}
	return release, nil
}

// waitForMemory does not charge a commit under a reservation. Other commits may be waiting for that, and a path has only one.
func (c *commit) waitForMemory(ctx context.Context) (release func(), _ error) {
	if len(c.request.GetReservationId())+len(c.record.GetReservationId()) > 0 {
		return func() {}, nil
	}
	return waitForCommitMemory(ctx, c.record.GetWorkspace().GetName(), len(c.changes))
}
