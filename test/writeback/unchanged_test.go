package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPreconditionsRefuseACommitWithoutChanges(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 500 > limit; echo 1 > other")
		r, guarded := w.mount(0, "echo own > output"), client.CommitOptions{RequireUnchanged: []string{"limit"}}
		r.commit(plain)
		require.False(t, r.commit(client.CommitOptions{RequireHead: true}).Changed, "the mount's own commit does not count")
		w.change("echo 2 > other")
		require.False(t, r.commit(guarded).Changed)
		r.failCommit(client.CommitOptions{RequireHead: true}, client.ErrConflict)

		w.change("echo 50 > limit")
		require.Equal(t, "limit", r.failCommit(guarded, client.ErrConflict).Conflicts[0].Path)
		require.False(t, r.commit(plain).Changed)
		r.unmount()
	})
}
