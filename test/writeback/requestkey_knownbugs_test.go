package writeback

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestConflictOfARevertedReplayLeavesItsKeyUnused(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}), "echo 1 > other")
	first, second := client.CommitOptions{RequestID: "first"}, client.CommitOptions{RequestID: "second"}
	original, rerun := w.mount(0, "echo 1 > marker"), w.mount(0, "echo 1 > marker")
	original.commit(first)
	require.True(t, rerun.commit(first).Replayed)
	rerun.execute("rm marker; echo 1 > result").failCommit(second, client.ErrConflict)
	original.execute("echo 2 > result")
	expectedfailure.Run(t, "reverted-replay-leaves-its-key-unused", `^the refused key was accepted`, func() error {
		_, err := original.client.Commit(t.Context(), original.Path, second)
		if err == nil {
			return errors.New("the refused key was accepted from another mount")
		}
		requireCode(t, err, client.ErrConflict)
		return nil
	})
}
