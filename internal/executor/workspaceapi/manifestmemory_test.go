package workspaceapi

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

func startTenantCall(t *testing.T, tenant string) (ctx context.Context, end func()) {
	ctx, _ = progress.With(WithScope(t.Context(), Scope{MountID: tenant}))
	ctx, cancel := context.WithCancel(ctx)
	return ctx, func() { cancel(); synctest.Wait() }
}

func TestManifestsCountUntilTheirCallsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shareBytes = 8 << 20
		memory, first, second := newManifestMemory(prefixShareDivisor*shareBytes, shareBytes), id.Workspace{1}, id.Workspace{2}
		var ends []func()
		charge := func(tenant string, workspaceID id.Workspace, byteCount int64) (context.Context, error) {
			ctx, end := startTenantCall(t, tenant)
			ends = append(ends, end)
			return ctx, memory.charge(ctx, workspaceID, byteCount)
		}
		for range 3 {
			_, err := charge("acme", first, shareBytes)
			require.NoError(t, err)
		}
		_, err := charge("acme", second, freeListBytes)
		require.NoError(t, err)
		ends[0]()
		_, err = charge("acme", second, shareBytes)
		require.True(t, apierror.HasCode(err, apierror.Busy), err)

		// Each call has its own copy of a manifest that is not retained, and never waits for itself.
		ctx, err := charge("other", second, shareBytes+1)
		require.NoError(t, err)
		require.NoError(t, memory.charge(ctx, id.Workspace{3}, shareBytes))
		_, err = charge("other", second, shareBytes+1)
		require.True(t, apierror.HasCode(err, apierror.Busy), err)

		for _, end := range ends {
			end()
		}
		require.Zero(t, len(memory.charges)+len(memory.chargeCounts)+memory.budget.CountKeys())
	})
}

func TestArchivesWaitForTheirTenantsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shareBytes = 8 << 20
		memory := newArchiveMemory(2 * shareBytes)
		acme, other := WithScope(t.Context(), Scope{MountID: "acme"}), WithScope(t.Context(), Scope{MountID: "other"})
		large, waiting := &archiveCharge{memory: memory}, &archiveCharge{memory: memory}
		for byteCount := int64(0); byteCount < 4*shareBytes; byteCount += 100_000 {
			require.NoError(t, large.growTo(acme, byteCount))
		}
		require.NoError(t, waiting.growTo(acme, freeListBytes))
		require.True(t, apierror.HasCode(waiting.growTo(acme, freeListBytes+1), apierror.Busy))
		require.NoError(t, (&archiveCharge{memory: memory}).growTo(other, shareBytes))
		large.release()
		require.NoError(t, waiting.growTo(acme, shareBytes))
	})
}

func TestGrowingArchivesDoNotDeadlockBesideAStalledOne(t *testing.T) {
	for _, tenant := range []string{"", "acme"} {
		synctest.Test(t, func(t *testing.T) {
			const capacity, uploadCount = 64 << 20, 4
			memory, ctx := newArchiveMemory(capacity), WithScope(t.Context(), Scope{MountID: tenant})
			stalled := &archiveCharge{memory: memory}
			require.NoError(t, stalled.growTo(ctx, 1<<20))
			var uploads sync.WaitGroup
			var chargedBytes atomic.Int64
			for range uploadCount {
				uploads.Go(func() {
					charge := &archiveCharge{memory: memory}
					for byteCount := int64(0); byteCount < capacity*3/4; byteCount += 1 << 20 {
						previousBytes := charge.byteCount
						assert.NoError(t, charge.growTo(ctx, byteCount))
						assert.LessOrEqual(t, chargedBytes.Add(charge.byteCount-previousBytes), int64(2*capacity))
						time.Sleep(time.Millisecond) // The uploads advance together.
					}
					chargedBytes.Add(-charge.byteCount)
					charge.release()
				})
			}
			uploads.Wait()
			stalled.release()
			require.Zero(t, memory.budget.CountKeys()+memory.overflow.CountKeys())
		})
	}
}

func TestStalledWatchHoldsItsTenantsShareOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shareBytes = 1 << 20
		memory, changes := newWatchMemory(prefixShareDivisor*shareBytes), &pb.GenerationChanges{Changes: []*pb.PathChange{{Path: make([]byte, shareBytes/4)}}}
		acme, other := WithScope(t.Context(), Scope{MountID: "acme"}), WithScope(t.Context(), Scope{MountID: "other"})
		start := time.Now()
		release, err := memory.admitChanges(acme, changes)
		require.NoError(t, err)
		_, err = memory.admitChanges(acme, &pb.GenerationChanges{})
		require.NoError(t, err)
		_, err = memory.admitChanges(other, changes)
		require.NoError(t, err)
		require.Zero(t, time.Since(start), "the virtual clock advances only while every goroutine waits")
		_, err = memory.admitChanges(acme, changes)
		require.NoError(t, err)
		require.Equal(t, maxChargedSend, time.Since(start))
		release()
	})
}
