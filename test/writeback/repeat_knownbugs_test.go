package writeback

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestSecondLostCallHidesAnAppliedCommit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w, parent, step := newWorkspace(t, cluster, ""), cluster.NewDirectory(), client.CommitOptions{Message: "step"}
	mount, err := w.getClient(0).Mount(t.Context(), w.name, filepath.Join(parent, "mount"), client.MountOptions{})
	require.NoError(t, err)
	r := (&run{Mount: mount, t: t, client: w.getClient(0)}).execute("echo 1 > a")
	r.commitWithoutReply(newClientWithoutReplies(t, cluster), step).commitWithoutReply(newClientWithoutExecutor(t, cluster), step)
	_, err = r.client.GetStatus(t.Context(), r.Path)
	require.NoError(t, err)
	renamed := cluster.NewPath()
	require.NoError(t, os.Rename(parent, renamed))
	defer func() { require.NoError(t, os.Rename(renamed, parent)) }()
	expectedfailure.Run(t, "second-lost-call-hides-a-result", `^the earlier commit was accepted as generation 2`, func() error {
		_, err := r.client.Commit(t.Context(), r.Path, step)
		return err
	})
}
