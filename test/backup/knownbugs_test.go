package backup_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestWatchAndPutAcceptALostGenerationNumber(t *testing.T) {
	const bug = "lost-generation-number-is-accepted"
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 1})
	executor := cluster.Executors[0].Client
	cluster.Create("ws", "")
	cluster.Storage[0].Restart() // It has caught up, so its log has the workspace.
	cluster.Storage[0].Kill()
	commitContent := func(path, content string, expectedGeneration uint64) {
		generation, err := commitFile(t.Context(), executor, "ws", path, []byte(content))
		require.NoError(t, err)
		require.Equal(t, expectedGeneration, generation)
	}
	readEvent := func(options client.WatchOptions) (client.WatchEvent, error) {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
		defer cancel()
		next, stop := iter.Pull2(executor.Watch(ctx, "ws", options))
		defer stop()
		event, err, _ := next()
		return event, err
	}
	commitContent("file", "lost", 2)
	lost, err := readEvent(client.WatchOptions{After: new(uint64(1))})
	require.NoError(t, err)
	cluster.DeclareLost()
	commitContent("file", "acknowledged", 2)
	commitContent("other", "later", 3)

	expectedfailure.Run(t, bug, `^the watch continued with generation 3$`, func() error {
		event, err := readEvent(client.WatchOptions{After: &lost.Generation, WorkspaceID: lost.WorkspaceID})
		if errors.Is(err, client.ErrBaseExpired) {
			return nil
		}
		require.NoError(t, err)
		return fmt.Errorf("the watch continued with generation %d", event.Generation)
	})
	expectedfailure.Run(t, bug, `^the put replaced a commit`, func() error {
		options := client.PutOptions{BaseGeneration: lost.Generation, WorkspaceID: lost.WorkspaceID}
		_, err := executor.Put(t.Context(), "ws", "file", strings.NewReader("stale"), options)
		if errors.Is(err, client.ErrBaseExpired) || errors.Is(err, client.ErrConflict) {
			return nil
		}
		require.NoError(t, err)
		checkFile(t, cluster.Mount(cluster.Executors[0], "ws", client.MountOptions{}), "stale")
		return errors.New("the put replaced a commit that its caller had not read")
	})
}

func TestLostPartOutlivesEveryRetainedFile(t *testing.T) {
	t.Parallel()
	cluster, _ := restoreSalvagedBackup(t, "--retention=1s")
	ctx, executor := t.Context(), cluster.Executors[0]
	_, err := executor.Client.Fork(ctx, "ws", "fork", client.ForkOptions{})
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the source has no pin", func() bool {
		_, err = executor.Client.Delete(ctx, "ws")
		return !errors.Is(err, client.ErrBusy)
	})
	require.NoError(t, err)
	output, exitCode := cluster.RunCLI(executor, "put", "fork", "1", "--delete", "--base-generation=1")
	require.Zero(t, exitCode, output)
	testcluster.WaitUntil(t, "no retained file needs the lost part", func() bool {
		deleted, listErr := executor.Client.ListDeletedWorkspaces(ctx)
		_, collectErr := executor.Client.Collect(ctx, "")
		problems, verifyErr := executor.Client.Verify(ctx, "")
		return errors.Join(listErr, collectErr, verifyErr) == nil && len(deleted) == 0 && len(problems) == 0
	})
	expectedfailure.Run(t, "lost-part-outlives-every-retained-file", `^the number of lost_packs is 1$`, func() error {
		_, err := executor.Client.Collect(ctx, "")
		require.NoError(t, err)
		if lostCount := len(createBackup(t, cluster, t.TempDir()).LostPacks); lostCount > 0 {
			return fmt.Errorf("the number of lost_packs is %d", lostCount)
		}
		return nil
	})
}
