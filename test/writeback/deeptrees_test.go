package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestDeepTreesNeedFewDescriptors(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	processID, err := pidfile.GetHolder(cluster.Executors[0].PIDFile)
	require.NoError(t, err)
	require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1800, Max: 1800}, nil))
	w := newWorkspace(t, cluster, "")
	r := w.mount(0, `chain=$(printf 'd/%.0s' $(seq 399)); for i in $(seq 16); do mkdir -p $i/$chain; done`)
	require.Len(t, r.listChanges(), 16*400)
	r.rebase(client.RebaseOptions{})
	require.Len(t, r.listChanges(), 16*400)
}
