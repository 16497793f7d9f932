package writeback

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// TestRevertedReplayIsNotDropped has the same steps with a commit, which is a conflict.
func TestUnmountDropsARevertedReplay(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w, step := newWorkspace(t, cluster, "echo 1 > other"), client.CommitOptions{RequestID: "step"}
	original, rerun := w.mount(0, "echo 1 > marker"), w.mount(0, "echo 1 > marker")
	original.commit(step)
	require.True(t, rerun.commit(step).Replayed)
	rerun.execute("rm marker")
	expectedfailure.Run(t, "unmount-drops-a-reverted-replay", `^the unmount succeeded, and the head's marker is "1\\n"$`, func() error {
		err := rerun.client.Unmount(t.Context(), rerun.Path, client.UnmountOptions{})
		if errors.Is(err, client.ErrUncommittedChanges) {
			return nil
		}
		require.NoError(t, err)
		return fmt.Errorf("the unmount succeeded, and the head's marker is %q", w.readHead()["marker"])
	})
}
