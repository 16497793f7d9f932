package reservation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func (w writer) renew(t *testing.T, queue *Queue) {
	require.NoError(t, queue.Reserve(t.Context(), w.id, "", workspace, nil, nil, kindMerge))
}

func admitCommit(t *testing.T, queue *Queue, paths ...string) error {
	finish, err := queue.AdmitCommit(t.Context(), id.Reservation{}, workspace, paths, func() bool { return false })
	if err == nil {
		finish()
	}
	return err
}

func TestWaiterOfASlowHolderBlocksNoOtherPath(t *testing.T) {
	for kind, paths := range map[pb.ReservationKind][]string{kindMerge: {"hot", "log"}, kindRerun: {"hot", "log"}, kindRestore: {""}} {
		runWithQueue(t, func(t *testing.T, queue *Queue) {
			holder := startReservation(t, queue, "a", kindRerun, "hot")
			waiter := startReservation(t, queue, "b", kind, paths...)
			merge, laterRerun := startWriter(t, queue, "c", "log"), startReservation(t, queue, "d", kindRerun, "log")
			holder.renew(t, queue)
			require.True(t, merge.isAnswered())
			queue.Release(merge.id)
			require.NoError(t, admitCommit(t, queue, "log"))
			require.True(t, apierror.HasCode(admitCommit(t, queue, "hot"), apierror.Busy))
			require.False(t, waiter.isAnswered() || laterRerun.isAnswered())

			queue.Release(holder.id)
			require.True(t, waiter.isAnswered())
			require.False(t, laterRerun.isAnswered())
			queue.Release(waiter.id)
			require.True(t, laterRerun.isAnswered())
		})
	}
}

func TestStagedCommitWaitsOnlyForARestore(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		rerun := startReservation(t, queue, "a", kindRerun, "")
		finish, err := queue.AdmitStage(t.Context(), workspace)
		require.NoError(t, err)
		queue.Release(rerun.id)
		restore := startReservation(t, queue, "b", kindRestore, "")
		require.False(t, restore.isAnswered())
		finish()
		require.True(t, restore.isAnswered())
		_, err = queue.AdmitStage(t.Context(), workspace)
		require.True(t, apierror.HasCode(err, apierror.Busy))
	})
}

func TestClaimsOfDeepPathsAreBounded(t *testing.T) {
	var paths []string
	for index := range manifest.MaxBatchChanges {
		paths = append(paths, fmt.Sprintf("%04d/%sf", index, strings.Repeat("d/", 2044)))
	}
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		require.True(t, startWriter(t, queue, "a", paths...).isAnswered())
		require.LessOrEqual(t, len(queue.locks), manifest.MaxBatchAncestors+len(paths))
		require.False(t, startWriter(t, queue, "b", paths[0]).isAnswered())
	})
}

func TestRandomWritersExcludeEachOtherAndAllFinish(t *testing.T) {
	names := []string{"", "a", "a/x", "a/y", "b", "c"}
	for seed := range uint64(100) {
		runWithQueue(t, func(t *testing.T, queue *Queue) {
			random := rand.New(rand.NewPCG(seed, 0))
			var writers []writer
			paths := map[id.Reservation][]string{}
			for step := 0; step < 100 || len(writers) > 0; step++ {
				holders := slices.DeleteFunc(slices.Clone(writers), func(w writer) bool { return !w.isAnswered() })
				require.Equal(t, len(writers) > 0, len(holders) > 0)
				for index, holder := range holders {
					for _, other := range holders[:index] {
						for _, path := range paths[holder.id] {
							overlaps := func(otherPath string) bool {
								return manifest.IsWithin(path, otherPath) || manifest.IsWithin(otherPath, path)
							}
							require.False(t, slices.ContainsFunc(paths[other.id], overlaps))
						}
					}
				}
				switch choice := random.IntN(4); {
				case choice < 2 && step < 100:
					chosen := []string{names[random.IntN(len(names))], names[random.IntN(len(names))]}
					started := startReservation(t, queue, "a", pb.ReservationKind(random.IntN(3)), chosen...)
					writers, paths[started.id] = append(writers, started), chosen
				case len(writers) == 0:
				case choice == 2:
					holders[random.IntN(len(holders))].renew(t, queue)
				default:
					index := random.IntN(len(writers))
					queue.Release(writers[index].id)
					writers = slices.Delete(writers, index, index+1)
				}
			}
		})
	}
}
