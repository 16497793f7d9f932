package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCommitToForkUploadsNothingThatTheMountCommitted(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	w := newWorkspace(t, cluster, "echo 1 > base")
	r := w.mount(0, "head -c 4000000 /dev/urandom > model")
	r.commit(plain)
	uploadedBytes := cluster.Executors[0].ReadMetric("snapws_upload_bytes_total")
	fork := &workspace{t: t, cluster: cluster, name: w.name + "-fork"}
	r.execute("echo 2 > new").commit(client.CommitOptions{ToFork: fork.name})
	require.Less(t, cluster.Executors[0].ReadMetric("snapws_upload_bytes_total")-uploadedBytes, 1000.0)
	require.Equal(t, r.readFiles(), fork.readHead())
}
