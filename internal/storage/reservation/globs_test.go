package reservation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestGlobCoversItsMatchesAndNoOtherPath(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		glob := GetGlobPath("index", "*.seg")
		holder := startReservation(t, queue, "a", kindRerun, "index/1.seg", glob)
		require.True(t, holder.isAnswered())
		for _, path := range []string{"index/2.seg", "index/3.seg/file", "index"} {
			require.True(t, apierror.HasCode(admitCommit(t, queue, path), apierror.Busy), path)
			holder.renew(t, queue)
		}
		for _, path := range []string{"index/notes", "2.seg", "index/nested/2.seg", "index2/2.seg"} {
			require.NoError(t, admitCommit(t, queue, path), path)
		}
		merge, rerun := startWriter(t, queue, "b", "index/4.seg"), startReservation(t, queue, "c", kindRerun, "index/5.seg", glob)
		require.False(t, merge.isAnswered() || rerun.isAnswered())
		queue.Release(holder.id)
		require.True(t, merge.isAnswered())
		require.False(t, rerun.isAnswered())
		queue.Release(merge.id)
		require.True(t, rerun.isAnswered())
		queue.Release(rerun.id)
		require.Empty(t, queue.globs)
	})
}
