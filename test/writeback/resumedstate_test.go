package writeback

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestStashedChangeIsCommittedOnce(t *testing.T) {
	tests := map[string]func(*testing.T, *testcluster.Cluster){}
	for _, operation := range []string{"commit", "rebase", "live rebase"} {
		tests[operation] = func(t *testing.T, cluster *testcluster.Cluster) {
			var options client.MountOptions
			if operation == "live rebase" {
				options.Cgroup = testcluster.NewCgroup(t, cgroup.AnyVersion).Path
			}
			w := newWorkspace(t, cluster, "echo 0 >log; touch -d 2020-01-01 log")
			original := w.mountWith(0, options).execute("echo once >>log")
			resumed := w.resume(1, original.checkpoint())
			if original.execute("echo 0 >log; echo 1 >own"); operation == "commit" {
				original.commit(plain)
			} else {
				w.change("echo teammate >>log")
				original.rebase(client.RebaseOptions{Live: operation == "live rebase"})
			}
			original.execute("echo once >>log").commit(plain)
			w.requireSuperseded(resumed)
			original.unmount()
		}
	}
	runInParallel(t, tests)
}

func TestCheckpointKeepsAReplacementOfEqualContent(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir replaced kept; echo 1 | tee replaced/a kept/a")
		r := w.migrate(w.migrate(w.mount(0, "cp -a replaced t; rm -r replaced; mv t replaced; touch kept/b; rm kept/b")))
		w.change("echo 1 | tee replaced/b kept/b")
		require.Equal(t, []string{"replaced"}, listConflictPaths(r.execute("echo 2 | tee replaced/a kept/a").failCommit(plain, client.ErrConflict)))
	})
}

func TestLiveRebasePinsTheAncestorsOfLaterCheckpoints(t *testing.T) {
	t.Parallel()
	options := client.MountOptions{Cgroup: testcluster.NewCgroup(t, cgroup.AnyVersion).Path}
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2, Backend: testcluster.Copy, StorageFlags: []string{"--retention=1s"}})
	w := newWorkspace(t, cluster, "echo 1 | tee before after")
	r := w.mountWith(0, options)
	change := func(script string) uint64 { // The second executor's cache must not get the ancestors.
		other := w.mount(0, script)
		defer other.unmount()
		return other.commit(plain).Generation
	}
	change("echo a >>before; echo b >>after")
	r.rebase(client.RebaseOptions{Live: true})
	r.execute("echo ours >>before")
	unpinned := change("echo theirs >>before")
	change("echo theirs >>after")
	testcluster.WaitUntil(t, "a generation after that of the rebase is collected", func() bool {
		_, listErr := r.client.ListFiles(t.Context(), w.name, "", client.ListOptions{Generation: unpinned})
		_, err := r.client.Collect(t.Context(), w.name)
		return err == nil && errors.Is(listErr, client.ErrNotFound)
	})
	for range 2 {
		checkpoint, err := r.client.Checkpoint(t.Context(), r.Path, client.CheckpointOptions{TTL: time.Hour})
		require.NoError(t, err)
		r.discard()
		r = w.resume(1, checkpoint.ID)
	}
	r.execute("echo ours >>after").commit(union)
	require.Equal(t, files{"before": "1\na\ntheirs\nours\n", "after": "1\nb\ntheirs\nours\n"}, w.readHead())
}
