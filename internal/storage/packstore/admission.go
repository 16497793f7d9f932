package packstore

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
)

const (
	admissionTimeout = 250 * time.Millisecond
	// queuedUploadTimeout applies instead to an upload whose client sends the body only after admission.
	queuedUploadTimeout = time.Second

	// maxUnsentInlineBytes bounds the inline chunks of all ResolveChunks responses that are not written yet. Without it they
	// share a saturated link until each exceeds its client's timeout and is sent again.
	maxUnsentInlineBytes = 8 << 20
	// uncountedInlineBytes of each response do not count against maxUnsentInlineBytes, so a read of small files is never refused.
	uncountedInlineBytes = 32 << 10
)

// admission has one limit for each class of request, so that imports and cold mounts never take
// the slots that a commit needs: small uploads, and index reads by storage nodes. Reads that a run waits for have their own too.
// A transfer holds 256 KiB and a resolve about 4 MiB, which makes under 300 MiB in all.
type admission struct {
	smallUploads, largeUploads, executorReads, waitingReads, storageReads, resolves requestClass

	unsentInlineBytes requestClass
}

func newAdmission() admission {
	newClass := func(name string, limit int64) requestClass {
		rejectedCount.WithLabelValues(name)
		return requestClass{name: name, limit: limit, slots: semaphore.NewWeighted(limit)}
	}
	return admission{
		smallUploads: newClass("small_upload", 64), largeUploads: newClass("large_upload", 24),
		executorReads: newClass("executor_read", 128), storageReads: newClass("storage_read", 128),
		waitingReads: newClass("waiting_read", 64), resolves: newClass("resolve", 32),
		unsentInlineBytes: newClass("inline_bytes", maxUnsentInlineBytes),
	}
}

type requestClass struct {
	name  string
	limit int64
	slots *semaphore.Weighted
}

// admitRequest waits briefly for a slot, and otherwise fails as busy.
func (c requestClass) admitRequest(ctx context.Context) (release func(), err error) {
	return c.acquireSlot(ctx, admissionTimeout)
}

func (c requestClass) acquireSlot(ctx context.Context, timeout time.Duration) (release func(), err error) {
	if !c.slots.TryAcquire(1) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if c.slots.Acquire(ctx, 1) != nil {
			rejectedCount.WithLabelValues(c.name).Inc()
			return nil, apierror.New(apierror.Busy, "%d requests of class %s are in progress", c.limit, c.name)
		}
	}
	return func() { c.slots.Release(1) }, nil
}
