package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCollectedCommitIsReportedAsPossiblyLost(t *testing.T) {
	t.Parallel()
	f, ctx := newLostCommitFixture(t, testcluster.Config{StorageFlags: []string{"--retention=1s"}}), t.Context()
	directory := f.createMount()
	f.commitScript(directory, "echo 1 >file")
	f.stopSurvivor()
	f.DeclareLost()
	f.Executors[0].Restart() // Its first renewal releases the fenced pin.
	other := f.createMount()
	f.commitScript(other, "echo 2 >file")
	require.NoError(t, f.executor.Unmount(ctx, other, client.UnmountOptions{}))
	testcluster.WaitUntil(t, "the mount's commit is collected", func() bool {
		_, err := f.executor.Collect(ctx, "ws")
		require.NoError(t, err)
		_, exitCode := f.RunCLI(f.Executors[0], "cat", "ws", "file", "--generation", "2")
		return exitCode != 0
	})
	expectedfailure.Run(t, "collected-commit-is-reported-as-possibly-lost", `cannot tell whether this mount's commit of the path was lost`, func() error {
		_, err := f.executor.Rebase(ctx, directory, client.RebaseOptions{})
		return err
	})
}
