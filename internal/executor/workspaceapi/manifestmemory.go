package workspaceapi

import (
	"context"
	"math"
	"sync"

	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/internal/platform/progress"
)

// manifestMemory bounds the manifests that running calls hold. The generations of a workspace share most of their memory,
// so its calls share one charge, unless the manifest is too large to be retained between them.
type manifestMemory struct {
	budget         *keyedsemaphore.Shared
	maxSharedBytes int64

	mutex   sync.Mutex
	charges map[manifestKey]*manifestCharge
	// chargeCounts has the calls that have a charge, by their trackers.
	chargeCounts map[*progress.Tracker]int
}

type manifestKey struct {
	workspaceID id.Workspace
	// call is nil for a shared charge.
	call *progress.Tracker
}

type manifestCharge struct {
	referenceCount int
	release        func()
}

func newManifestMemory(capacity, maxSharedBytes int64) *manifestMemory {
	return &manifestMemory{
		budget: keyedsemaphore.NewShared(capacity, capacity/prefixShareDivisor), maxSharedBytes: maxSharedBytes,
		charges: map[manifestKey]*manifestCharge{}, chargeCounts: map[*progress.Tracker]int{},
	}
}

// chargedManifests are Manifests whose trees count in memory until the context of their ReadTree ends.
type chargedManifests struct {
	Manifests
	memory *manifestMemory
}

func newChargedManifests(manifests Manifests) chargedManifests {
	return chargedManifests{manifests, newManifestMemory(memorylimit.GetCacheBudget(4, 16<<20, math.MaxInt64), fetch.GetMaxRetainedBytes())}
}

func (m chargedManifests) ReadTree(ctx context.Context, request fetch.Request) (manifest.Tree, error) {
	if err := m.memory.charge(ctx, request.WorkspaceID, request.EstimateMemoryBytes()); err != nil {
		return manifest.Tree{}, err
	}
	return m.Manifests.ReadTree(ctx, request)
}

// charge waits only for a call's first manifest, because the call could otherwise wait for itself. The merge of a fork has the most, with three.
func (m *manifestMemory) charge(ctx context.Context, workspaceID id.Workspace, byteCount int64) error {
	if byteCount <= freeListBytes {
		return nil
	}
	call, key := progress.From(ctx), manifestKey{workspaceID: workspaceID}
	if byteCount > m.maxSharedBytes {
		key.call = call
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	release := func() {}
	if m.charges[key] == nil && m.chargeCounts[call] == 0 {
		m.mutex.Unlock()
		var err error
		release, err = waitForMemory(ctx, m.budget, byteCount, "calls on large workspaces")
		if m.mutex.Lock(); err != nil {
			return err
		}
	} else if m.charges[key] == nil {
		if releaseAcquired, isAcquired := m.budget.TryAcquire(getTenant(ctx), byteCount); isAcquired {
			release = releaseAcquired
		}
	}
	if m.charges[key] == nil {
		m.charges[key] = &manifestCharge{release: release}
	} else {
		release()
	}
	m.charges[key].referenceCount++
	m.chargeCounts[call]++
	context.AfterFunc(ctx, func() { m.endCharge(key, call) })
	return nil
}

func (m *manifestMemory) endCharge(key manifestKey, call *progress.Tracker) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.chargeCounts[call]--; m.chargeCounts[call] == 0 {
		delete(m.chargeCounts, call)
	}
	if m.charges[key].referenceCount--; m.charges[key].referenceCount == 0 {
		m.charges[key].release()
		delete(m.charges, key)
	}
}
