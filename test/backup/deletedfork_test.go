package backup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRepeatRecreatesADeletedForkAfterALoss(t *testing.T) {
	t.Parallel()
	f := newLostCommitFixture(t, testcluster.Config{})
	directory := f.commitUnacknowledged("file", &pb.CommitRequest{ToFork: "fork"})
	f.stopSurvivor()
	f.DeclareLost()
	f.commitScript(f.createMount(), "echo 2 >other") // The executor learns of the loss.
	output, exitCode := f.RunCLI(f.Executors[0], "delete", "fork")
	require.Zero(t, exitCode, output)

	_, err := f.executor.Commit(t.Context(), directory, client.CommitOptions{ToFork: "fork"})
	require.NoError(t, err)
	expectedfailure.Run(t, "repeat-recreates-a-deleted-fork", `^the deleted fork has the content "1\\n"$`, func() error {
		if content, exitCode := f.RunCLI(f.Executors[0], "cat", "fork", "file"); exitCode == 0 {
			return fmt.Errorf("the deleted fork has the content %q", content)
		}
		return nil
	})
}
