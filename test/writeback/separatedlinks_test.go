package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The model of test/workload allows an overlay to keep any link that the run made, so it cannot check this.
func TestLinkToAnUnchangedFileBecomesACopy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	w := newWorkspace(t, cluster, "echo base >unchanged")
	original := w.mountWith(0, client.MountOptions{}).execute("ln unchanged link")
	resumed := w.mountWith(0, client.MountOptions{Checkpoint: original.checkpoint()})
	original.rebase(client.RebaseOptions{})
	for name, r := range map[string]*run{"rebased": original, "resumed": resumed} {
		require.Equal(t, "base\nbase\nedit\n", runShell(t, r.Path, "echo edit >>link; cat unchanged link"), name)
	}
}
