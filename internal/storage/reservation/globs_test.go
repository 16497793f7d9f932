package reservation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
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

func TestMatchesOfATicketAreBounded(t *testing.T) {
	var paths []string
	for index := range 1000 {
		paths = append(paths, fmt.Sprintf("%04d%s", index, strings.Repeat("a", 250)))
	}
	costly := GetGlobPath("", "{"+strings.Repeat(strings.Repeat("*?", 120)+"*x,", 4)+"b}")
	for glob, isClaimed := range map[string]bool{costly: true, GetGlobPath("", "*.seg"): false} {
		table := globTable{}
		table.add(id.Workspace{}, id.Reservation{}, []string{glob})
		_, hasClaim := table.addClaims(id.Workspace{}, listModes(paths, nil))[glob]
		require.Equal(t, isClaimed, hasClaim, "a glob that has used up the steps counts as a match")
	}
}
