package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExcludedFileAboveTheLimitDoesNotBlockUnmount(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 1 > saved")
		_, err := w.getClient(0).SetRules(t.Context(), w.name, client.PathRules{Exclude: []string{"scratch/"}})
		require.NoError(t, err)
		r := w.mount(0, "mkdir scratch; truncate -s 200G scratch/sparse; echo 2 > saved")
		requireCode(t, r.client.Unmount(t.Context(), r.Path, client.UnmountOptions{}), client.ErrUncommittedChanges)
		r.commit(plain)
		r.unmount()
	})
}
