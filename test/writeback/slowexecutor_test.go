package writeback

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// largeEdit makes a merge too large for the leader to revoke its reservation.
const largeEdit = "echo slow >> log; mkdir d; seq -f d/%g 100 | xargs touch"

// blockMerge starts a commit of r that conflicts, and returns once its merged attempt is about to be sent. finish releases it.
func blockMerge(r *run, executor *testcluster.Node) (finish func() client.CommitResult) {
	var sendCount atomic.Int64
	point := executor.HandleAt("commit.before-effect", func(ctx context.Context, effect string) error {
		if strings.HasSuffix(effect, ".Send") && sendCount.Add(1) == 2 {
			<-ctx.Done()
		}
		return nil
	})
	var group errgroup.Group
	var result client.CommitResult
	group.Go(func() (err error) {
		ctx, cancel := context.WithTimeout(r.t.Context(), 2*testcluster.WaitTimeout)
		defer cancel()
		result, err = r.client.Commit(ctx, r.Path, union)
		return err
	})
	testcluster.WaitUntil(r.t, "the merge holds its reservation", func() bool { return sendCount.Load() == 2 })
	return func() client.CommitResult {
		point.Disable()
		require.NoError(r.t, group.Wait())
		return result
	}
}

func (r *run) commitWithinTimeout(options client.CommitOptions) {
	ctx, cancel := context.WithTimeout(r.t.Context(), testcluster.WaitTimeout)
	defer cancel()
	_, err := r.client.Commit(ctx, r.Path, options)
	require.NoError(r.t, err)
}

func TestSlowMergeIsOvertakenAndNeedsNoFurtherAttempt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	w := newWorkspace(t, cluster, "touch log")
	slow, healthy := w.mount(0, "echo slow >> log"), w.mount(1, "echo healthy >> log")
	w.change("echo first >> log")
	finish := blockMerge(slow, cluster.Executors[0])
	healthy.commitWithinTimeout(union)
	require.Equal(t, 2, finish().Attempts)
	require.Equal(t, files{"log": "first\nhealthy\nslow\n"}, w.readHead())
}

func TestExecutorWithAHungDiskReleasesItsReservationsAndLeavesService(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	w, faulty := newWorkspace(t, cluster, "touch log rerun"), cluster.Executors[0]
	slow, merging, direct := w.mount(0, largeEdit), w.mount(1, "echo healthy >> log"), w.mount(1, "echo 1 > rerun")
	w.change("echo first >> log")
	isLocated := func() bool {
		locations, err := w.getClient(1).Locate(t.Context(), w.name)
		require.NoError(t, err)
		return slices.ContainsFunc(locations, func(location client.Location) bool { return location.Name == faulty.Name })
	}
	testcluster.WaitUntil(t, "locate lists the executor", isLocated)
	held, err := faulty.Client.Reserve(t.Context(), w.name, []string{"rerun"})
	require.NoError(t, err)
	defer held.Release()
	finish := blockMerge(slow, faulty)

	hang := faulty.BlockAt("executor.disk-probe")
	merging.commitWithinTimeout(union)
	direct.commitWithinTimeout(plain)
	testcluster.WaitUntil(t, "the executor is not ready", func() bool { return faulty.CheckReady(t.Context()) != nil })
	testcluster.WaitUntil(t, "locate leaves it out", func() bool { return !isLocated() })

	hang.Disable()
	finish()
	faulty.WaitReady()
	testcluster.WaitUntil(t, "locate lists it again", isLocated)
	require.Equal(t, "first\nhealthy\nslow\n", w.readHead()["log"])
}
