package backup_test

import (
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/scrape"
	"github.com/quillfern/snapws/test/testcluster"
)

func writeAndCommit(t *testing.T, executor *testcluster.Node, mount client.Mount, content string) error {
	require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "file"), []byte(content), 0o644))
	_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	return err
}

func TestMountFromBeforeAnOverrideCannotOverwriteACommit(t *testing.T) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend})
		cluster.Create("ws", "")
		old, other, survivor := cluster.Executors[0], cluster.Executors[1], cluster.Storage[0]
		mounts := []client.Mount{cluster.Mount(old, "ws", client.MountOptions{})}
		survivor.Restart() // It has caught up, so its log has that mount.
		survivor.Kill()
		require.NoError(t, writeAndCommit(t, old, mounts[0], "lost"))
		for range 100 { // The lost entries outnumber the later ones.
			require.NoError(t, old.Client.Unmount(t.Context(), cluster.Mount(old, "ws", client.MountOptions{}).Path, client.UnmountOptions{}))
		}
		mounts = append(mounts, cluster.Mount(old, "ws", client.MountOptions{}))
		cluster.DeclareLost()

		generation, err := commitFile(t.Context(), other.Client, "ws", "file", []byte("acknowledged"))
		require.NoError(t, err)
		require.EqualValues(t, 2, generation)
		for _, mount := range mounts {
			require.ErrorIs(t, writeAndCommit(t, old, mount, "stale"), client.ErrHistoryLost)
			_, err = old.Client.Commit(t.Context(), mount.Path, client.CommitOptions{Merge: client.MergeText})
			require.ErrorIs(t, err, client.ErrHistoryLost)
			_, err = old.Client.Rebase(t.Context(), mount.Path, client.RebaseOptions{})
			require.ErrorIs(t, err, client.ErrHistoryLost)
			fork := "fork" + filepath.Base(mount.Path)
			_, err = old.Client.Commit(t.Context(), mount.Path, client.CommitOptions{ToFork: fork})
			require.NoError(t, err)
			checkFile(t, cluster.Mount(other, fork, client.MountOptions{}), "stale")
		}
		current := cluster.Mount(old, "ws", client.MountOptions{})
		checkFile(t, current, "acknowledged")
		require.NoError(t, writeAndCommit(t, old, current, "later"))
	})
}

func checkFile(t *testing.T, mount client.Mount, expected string) {
	actual, err := os.ReadFile(filepath.Join(mount.Path, "file"))
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func TestLostPacksBlockNoProcedure(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 1, StorageFlags: []string{"--retention=0s"}})
	executor, earlier, later := cluster.Executors[0].Client, t.TempDir(), t.TempDir()
	cluster.Create("ws", "")
	replacePack(t, cluster) // It is coded, so one node cannot rebuild it.
	createBackup(t, cluster, earlier)
	cluster.Storage[0].Restart()
	cluster.DeclareLost()

	_, err := executor.Collect(t.Context(), "")
	require.NoError(t, err)
	process, err := cluster.Dev.CreateJoiningNode()
	require.NoError(t, err)
	joiner := cluster.AddNode(process)
	joiner.Start()
	output, exitCode := cluster.RunCLI(cluster.Executors[0], "cluster", "add",
		"--identity-dir", joiner.IdentityDirectory, "--timeout", testcluster.WaitTimeout.String())
	require.Zero(t, exitCode, output)

	summary := createBackup(t, cluster, later)
	require.Len(t, summary.LostPacks, 1)
	output, exitCode = cluster.RunCLI(cluster.Executors[0], "backup", "verify", later)
	require.Equal(t, 1, exitCode, output)
	require.Contains(t, output, summary.LostPacks[0])
	restored := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, BackupLocation: later, BackupName: summary.Name})
	for _, damaged := range []*client.Client{executor, restored.Executors[0].Client} {
		problems, err := damaged.Verify(t.Context(), "")
		require.NoError(t, err)
		require.NotEmpty(t, problems, "the loss stays visible")
	}
	summary = createBackup(t, cluster, earlier, "--keep=1")
	require.Empty(t, summary.LostPacks, "that location still has the pack")
	checkRestores(t, earlier, summary.Name)

	replacePack(t, cluster) // The executor's cache has the lost file.
	testcluster.WaitUntil(t, "collection drops the lost pack", func() bool {
		_, err := executor.Collect(t.Context(), "")
		require.NoError(t, err)
		return len(createBackup(t, cluster, later).LostPacks) == 0
	})
}

func TestWatchEndsAtAnOverride(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 1})
	executor := cluster.Executors[0].Client
	cluster.Create("ws", "")
	firstID := testcluster.GetGenerationID(t, cluster.Executors[0].Client, "ws", 1)
	cluster.Storage[0].Restart() // It has caught up, so its log has the workspace.
	cluster.Storage[0].Kill()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	startWatch := func() func() (client.WatchEvent, error, bool) {
		next, stop := iter.Pull2(executor.Watch(ctx, "ws", client.WatchOptions{After: new(uint64(1)), GenerationID: firstID}))
		t.Cleanup(stop)
		return next
	}
	commitContent := func(content string) {
		_, err := commitFile(ctx, executor, "ws", "file", []byte(content))
		require.NoError(t, err)
	}
	commitContent("lost")
	next := startWatch()
	_, err, _ := next()
	require.NoError(t, err)
	cluster.DeclareLost()

	commitContent("replaces the lost generation")
	commitContent("later")
	_, err, _ = next()
	require.ErrorIs(t, err, client.ErrBaseExpired)
	event, err, _ := startWatch()()
	require.NoError(t, err)
	require.EqualValues(t, 2, event.Generation)
}

func TestWatchTakesNoFenceIndexFromAnEmptyNode(t *testing.T) {
	t.Parallel()
	source, location := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}), t.TempDir()
	source.Create("ws", "")
	firstID := testcluster.GetGenerationID(t, source.Executors[0].Client, "ws", 1)
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 1, BackupLocation: location, BackupName: createBackup(t, source, location).Name})
	executor, emptied := cluster.Executors[0].Client, cluster.WaitForLeader()
	_, err := commitFile(t.Context(), executor, "ws", "file", []byte("content"))
	require.NoError(t, err)
	for _, node := range cluster.Storage {
		node.Kill()
	}
	emptied.Wipe()
	emptied.Start()
	countStatusRequests := func() float64 {
		return emptied.ReadMetric("snapws_storage_request_duration_seconds", "method=GetNodeStatus")
	}
	testcluster.WaitUntil(t, "the emptied node answers", func() bool {
		status, err := executor.GetClusterStatus(t.Context())
		return err == nil && slices.ContainsFunc(status.Nodes, func(node client.Node) bool { return node.State == "recovering" })
	})
	testcluster.WaitUntil(t, "the emptied node serves its metrics", func() bool {
		_, err := scrape.ReadMetrics(t.Context(), emptied.MetricsURL)
		return err == nil
	})
	earlierCount, result := countStatusRequests(), make(chan error, 1)
	go func() {
		for { // A watch that starts during an outage may give up.
			for _, watchErr := range executor.Watch(t.Context(), "ws", client.WatchOptions{After: new(uint64(1)), GenerationID: firstID}) {
				if !errors.Is(watchErr, client.ErrUnavailable) || t.Context().Err() != nil {
					result <- watchErr
					return
				}
			}
		}
	}()
	testcluster.WaitUntil(t, "the emptied node is asked for its status", func() bool { return countStatusRequests() > earlierCount })
	cluster.StartAll()
	require.NoError(t, <-result)
}
