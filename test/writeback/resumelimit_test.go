package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCheckpointBeyondTheSizeLimitIsNotRetryable(t *testing.T) {
	t.Parallel()
	testcluster.RequirePrivilege(t)
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	w := newWorkspace(t, cluster, "")
	checkpointID := w.mount(0, "head -c 3000000 /dev/urandom >large").checkpoint()
	_, err := w.getClient(0).Mount(t.Context(), w.name, cluster.NewPath(), client.MountOptions{Checkpoint: checkpointID, SizeLimit: 1 << 20})
	require.ErrorIs(t, err, client.ErrLimitExceeded)
	require.ErrorContains(t, err, "size limit is 1048576")
}
