//go:build integration

package longrun

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestLiveRebaseKeepsItsPinAndMergesAfterCollection(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{StorageCount: 1, StorageFlags: []string{"--retention=1ms"}}
	runOnEachBackend(t, config, func(t *testing.T, cluster *testcluster.Cluster, _ string) {
		executor, group := cluster.Executors[0], testcluster.NewCgroup(t, cgroup.AnyVersion)
		change := func(script string) {
			commitUpstream(t, cluster, cluster.Executors[1], "ws", func(directory string) { runShell(t, directory, script) })
		}
		countPins := func() float64 {
			return cluster.Storage[0].ReadMetric("snapws_storage_results_total", "operation=open_mount")
		}
		cluster.Create("ws", "")
		mount := cluster.Mount(executor, "ws", client.MountOptions{Cgroup: group.Path})
		change("seq 9 >lines; head -c 3000000 /dev/urandom | tee large >moved")
		pinCount := countPins()
		_, err := executor.Client.Rebase(t.Context(), mount.Path, client.RebaseOptions{Live: true})
		require.NoError(t, err)
		require.NotZero(t, pinCount)
		require.Equal(t, pinCount, countPins())

		change("echo 1 >unpinned")
		change("sed -i 9s/9/theirs/ lines")
		testcluster.WaitUntil(t, "only the two bases and the head are retained", func() bool {
			_, err := executor.Client.Collect(t.Context(), "ws")
			log, logErr := executor.Client.ReadLog(t.Context(), "ws", client.LogOptions{})
			require.NoError(t, errors.Join(err, logErr))
			require.EqualValues(t, 1, log[len(log)-1].Generation)
			require.EqualValues(t, 2, log[len(log)-2].Generation)
			return len(log) == 3
		})
		executor.Restart()
		runShell(t, mount.Path, "sed -i 1s/1/ours/ lines; echo end >>large; mv moved renamed")
		_, err = executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{Merge: client.MergeText})
		require.NoError(t, err)
		_, err = executor.Client.Rebase(t.Context(), mount.Path, client.RebaseOptions{Live: true})
		require.NoError(t, err)
		fresh := cluster.Mount(cluster.Executors[1], "ws", client.MountOptions{})
		require.Equal(t, "ours 2 3 4 5 6 7 8 theirs\n", runShell(t, mount.Path, "diff -r . "+fresh.Path+"; xargs <lines"))
	})
}
