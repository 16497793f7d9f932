//go:build integration

package ondemand

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

func TestResumedMountInheritsAFailedRead(t *testing.T) {
	forEachAttachment(t, []injection{withoutBackgroundDownloads}, []string{"--read-timeout", "1s"}, func(f *fixture) {
		mount := f.mountWithFailedIndexRead()
		checkpoint, err := f.executor.Client.Checkpoint(f.Context(), mount.Path, client.CheckpointOptions{})
		require.NoError(f, err)
		f.discardMount(mount)
		resumed := f.Mount(f.executor, "git", client.MountOptions{Checkpoint: checkpoint.ID})
		require.NotEmpty(f, resumed.Problem)
		require.ErrorIs(f, f.commitFile(resumed, client.CommitOptions{}), client.ErrBaseReadFailed)
	})
}
