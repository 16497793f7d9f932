package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRepeatReportsALostForkWhoseNameWasReused(t *testing.T) {
	t.Parallel()
	f := newLostCommitFixture(t, testcluster.Config{})
	f.stopSurvivor()
	directory := f.commitUnacknowledged("file", &pb.CommitRequest{ToFork: "fork"})
	f.DeclareLost()
	f.Create("fork", "")
	successor := f.Mount(f.Executors[0], "fork", client.MountOptions{}).Path

	expectedfailure.Run(t, "lost-fork-with-a-reused-name-is-reported-saved", `/file: no such file or directory$`, func() error {
		_, err := f.executor.Commit(t.Context(), directory, client.CommitOptions{ToFork: "fork"})
		if errors.Is(err, client.ErrAlreadyExists) {
			return nil
		}
		require.NoError(t, err)
		_, err = os.Stat(filepath.Join(successor, "file"))
		return err
	})
}
