//go:build integration

package knownbugs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestTwoCopiesOfACheckpointCommitAtFormatVersion3(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, Binary: testcluster.BuildCommit(t, format.IntermediateRelease)})
	f.Upgrade(f.executor)
	f.Create("ws", "")
	original := f.mountWorkspace("ws")
	f.writeFile(original, "draft", "pay 100")
	checkpoint, err := f.client.Checkpoint(t.Context(), original, client.CheckpointOptions{})
	require.NoError(t, err)
	resumed := f.Mount(f.executor, "ws", client.MountOptions{Checkpoint: checkpoint.ID}).Path
	for directory, name := range map[string]string{original: "payment-1", resumed: "payment-2"} {
		require.NoError(t, os.Rename(filepath.Join(directory, "draft"), filepath.Join(directory, name)))
	}
	f.commitMount(original)
	expectedfailure.Run(t, "two-copies-of-a-checkpoint-commit-during-an-upgrade", `^both copies were saved$`, func() error {
		_, err := f.client.Commit(t.Context(), resumed, client.CommitOptions{})
		if err == nil {
			return errors.New("both copies were saved")
		}
		require.ErrorIs(t, err, client.ErrSuperseded)
		return nil
	})
}
