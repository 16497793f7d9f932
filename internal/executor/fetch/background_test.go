package fetch

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
)

type fakeCoreLoad struct{ atomic.Bool }

func (l *fakeCoreLoad) IsContended() bool  { return l.Load() }
func (l *fakeCoreLoad) ExceedsShare() bool { return l.Load() }

func TestBackgroundDownloadsYieldToOtherProcessesAndStillFinish(t *testing.T) {
	for _, becomesIdle := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const fileCount, fileSize, downloadCount, intervalCount = 100, 100_000, 3, 4
			storage, load := newStorage(), &fakeCoreLoad{}
			load.Store(true)
			f, request := openFetcher(t, storage, Config{CoreLoad: load}), storage.commit(0, fileCount, fileSize)
			var views []*View
			for range downloadCount {
				request.WorkspaceID, request.OnDemand = id.New[id.Workspace](), true
				view, err := f.OpenView(t.Context(), request)
				require.NoError(t, err)
				defer view.Release()
				views = append(views, view)
				synctest.Wait()
				time.Sleep(time.Millisecond) // Downloads that poll at the same instant can each take the trickle.
			}
			time.Sleep(intervalCount * trickleInterval)
			require.Positive(t, storage.sentBytes.Load())
			require.LessOrEqual(t, storage.sentBytes.Load(), int64(intervalCount*(batchBytes+fileSize)))

			request.WorkspaceID, request.OnDemand = id.New[id.Workspace](), false
			startTime := time.Now()
			require.NoError(t, mountOnce(t.Context(), f, storage, request))
			require.Less(t, time.Since(startTime), trickleInterval, "a download that a run waits for does not yield")

			if load.Store(!becomesIdle); becomesIdle {
				time.Sleep(trickleInterval)
			} else {
				time.Sleep(time.Minute)
			}
			synctest.Wait()
			for _, view := range views {
				require.True(t, view.IsComplete())
			}
		})
	}
}
