package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExcludedFileAboveTheLimitDoesNotBlockUnmount(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 1 > saved")
		_, err := w.getClient(0).SetRules(t.Context(), w.name, client.PathRules{Exclude: []string{"scratch/"}})
		require.NoError(t, err)
		r := w.mount(0, "mkdir scratch; truncate -s 200G scratch/sparse; echo 2 > saved")
		requireCode(t, r.client.Unmount(t.Context(), r.Path, client.UnmountOptions{}), client.ErrUncommittedChanges)
		r.commit(plain)
		r.unmount()
	})
}

func TestExcludedFileAboveTheLimitDoesNotBlockTheSearchForMoves(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "seq 3 | tee deleted > grown; seq 99999 > large").setRules(moveRules)
		r := w.mount(0, "mkdir old; truncate -s 200G old/sparse; rm deleted; cp -p large old/copy; rm large")
		require.Contains(t, r.failCommit(plain, client.ErrInvalidArgument).Message, `"old/copy"`)
		r.commit(client.CommitOptions{Omit: []string{"old/copy"}})
		require.Equal(t, files{"grown": "1\n2\n3\n"}, w.readHead())
		r.execute("mv grown old; truncate -s 200G old/grown").failCommit(plain, client.ErrInvalidArgument)
		r.failCommit(client.CommitOptions{Save: []string{"old/grown"}}, client.ErrLimitExceeded)
	})
}
