package merge

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/merge/textmerge"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

const (
	// Merges that will hold more than maxUnqueuedBytes wait for their share of three quarters of Input.MaxBytes.
	// The rest is for small ones, and for upstream files that are larger than expected.
	maxUnqueuedBytes = 1 << 20
	queueCapacity    = 1 << 20
)

var (
	// largeMerges counts in units of Input.MaxBytes / queueCapacity.
	largeMerges = semaphore.NewWeighted(queueCapacity * 3 / 4)
	// getWorkMemory bounds what the comparisons of this process allocate beside their files. Its holders wait for nothing.
	getWorkMemory = sync.OnceValues(func() (*semaphore.Weighted, int64) {
		capacity := memorylimit.GetBudget(4, 1, 2<<30)
		return semaphore.NewWeighted(capacity), capacity
	})
)

// WaitForMemory waits until the merges of changes are likely to fit, unless an earlier call did. Close ends the claim.
// The caller must call ReleaseQueuedMemory during a long wait for a reservation, whose holder may be waiting here.
func (m *Mount) WaitForMemory(ctx context.Context, changes []changeset.Change) error {
	var byteCount int64
	for _, change := range changes {
		byteCount += change.Before.Size + 2*change.After.Size + max(change.Before.Size, change.After.Size)
	}
	if byteCount <= maxUnqueuedBytes || byteCount > m.MaxBytes || m.queuedWeight > 0 {
		return nil
	}
	weight := min(byteCount*queueCapacity/m.MaxBytes+1, queueCapacity*3/4)
	if err := largeMerges.Acquire(ctx, weight); err != nil {
		return err
	}
	m.queuedWeight = weight
	return nil
}

// ReleaseQueuedMemory ends the claim of WaitForMemory and drops Sides. Without such a claim it does nothing.
func (m *Mount) ReleaseQueuedMemory() {
	if m.queuedWeight == 0 {
		return
	}
	m.releaseMemory(m.sideBytes)
	clear(m.Sides)
	largeMerges.Release(m.queuedWeight)
	m.sideBytes, m.queuedWeight = 0, 0
}

// acquireWorkMemory waits for the memory that mergeContent allocates. A merge that exceeds the budget runs alone.
// Unless ctx has ended, its error is the reason for a conflict.
func (m *Merger) acquireWorkMemory(ctx context.Context, path string, sides Sides, theirContent []byte) (release func(), _ error) {
	var byteCount int64
	if mode := m.Rules.GetMergeMode(path, m.mode); mode == pathrules.MergeJSON || mode == pathrules.MergeUnorderedJSON {
		byteCount = textmerge.EstimateJSONMemory(sides.Ancestor, sides.Ours, theirContent)
	} else {
		byteCount = textmerge.EstimateMemory(path, sides.Ancestor, sides.Ours, theirContent, mode == pathrules.MergeUnion)
	}
	memory, capacity := getWorkMemory()
	if byteCount > 2*capacity {
		return nil, fmt.Errorf("it has so many lines or values that a merge would take %d bytes of memory, and the limit is %d", byteCount, 2*capacity)
	} else if byteCount <= maxUnqueuedBytes {
		return func() {}, nil
	}
	byteCount = min(byteCount, capacity)
	return func() { memory.Release(byteCount) }, memory.Acquire(ctx, byteCount)
}
