package executor

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

// minMountBytes is the least memory of a mount without its manifest.
const minMountBytes = 32 << 10

// mountQueue bounds the mounts that are being created, and makes the others wait before they pin a generation.
//
// A mount that waits after pinning starts its run on an outdated generation. Its commit is then likely to conflict,
// and the reruns keep an overloaded executor overloaded. The invariants:
//
//   - At most one unpinned mount waits for a slot, so pinned mounts do not queue behind the others.
//   - No slot is held during a download, and none during a call to storage unless the mount had to wait.
type mountQueue struct {
	slotCount        int64
	slots, admission *semaphore.Weighted
}

func newMountQueue(slotCount int64) *mountQueue {
	return &mountQueue{slotCount: slotCount, slots: semaphore.NewWeighted(slotCount), admission: semaphore.NewWeighted(1)}
}

// getMountQueue returns the queue of one cell. Mounts that wait for a stopped cell can hold all of its slots.
func (s *service) getMountQueue(cell *workspaceapi.Service) *mountQueue {
	queue, exists := s.mountQueues.Load(cell)
	if !exists {
		queue, _ = s.mountQueues.LoadOrStore(cell, newMountQueue(maxConcurrentMountChanges))
	}
	return queue.(*mountQueue)
}

// admit waits until the mount fits in memory and a slot is free. The caller pins its generation, and then calls finishPinning.
func (q *mountQueue) admit(ctx context.Context) (finishPinning func(), _ error) {
	if err := ctx.Err(); err != nil {
		return nil, newEndedError(err)
	}
	release, err := memorylimit.GetHeap().Reserve(ctx, memorylimit.Mounting, minMountBytes, "another mount")
	if err != nil {
		return nil, err
	}
	defer release()
	isQueued := !q.admission.TryAcquire(1)
	if isQueued && q.admission.Acquire(ctx, 1) != nil {
		return nil, q.newBusyError()
	}
	defer q.admission.Release(1)
	if !isQueued && q.slots.TryAcquire(1) {
		q.release()
		return func() {}, nil
	}
	return q.release, q.acquire(ctx) // Holding the slot keeps it from admitting every waiting mount at once.
}

func (q *mountQueue) acquire(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return newEndedError(err)
	} else if q.slots.Acquire(ctx, 1) != nil {
		return q.newBusyError()
	}
	return nil
}

func (q *mountQueue) release() { q.slots.Release(1) }

// newEndedError is for a call that ended before it had to wait for a slot.
func newEndedError(cause error) error {
	return apierror.New(apierror.Unavailable, "the call ended before the mount was created: %w", cause)
}

func (q *mountQueue) newBusyError() error {
	return apierror.New(apierror.Busy, "the call ended while the executor was creating its limit of %d mounts", q.slotCount)
}

// admitCopy waits until the stat cache of a copy of entryCount entries fits in memory, beside the scan of all of them that ends the mount.
func admitCopy(ctx context.Context, entryCount int64) error {
	const retainedBytesPerEntry = 256
	if entryCount < snapshot.NodesPerMemoryCheck {
		return nil
	}
	heap := memorylimit.GetHeap()
	release, err := heap.Reserve(ctx, memorylimit.NewWork, entryCount*(retainedBytesPerEntry+snapshot.MinBytesPerNode), "a copy of the workspace")
	if err == nil {
		heap.Announce(entryCount * retainedBytesPerEntry) // It ends by itself.
		release()
	}
	return err
}
