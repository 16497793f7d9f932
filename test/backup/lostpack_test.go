package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCommitToForkUploadsTheContentOfALostPack(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 1, Backend: testcluster.Copy})
	executor, source := cluster.Executors[0], cluster.NewDirectory()
	require.NoError(t, tree.Generate(source, tree.NewSpec(1, 20, 4<<20)))
	cluster.Create("ws", source)
	_, err := executor.Client.Collect(t.Context(), "") // The pack is then coded, so one node cannot rebuild it.
	require.NoError(t, err)
	mount := cluster.Mount(executor, "ws", client.MountOptions{})
	require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "unsaved"), []byte("work"), 0o644))
	cluster.Storage[0].Restart()
	cluster.DeclareLost()
	problems, err := executor.Client.Verify(t.Context(), "ws")
	require.NoError(t, err)
	require.NotEmpty(t, problems)

	_, err = executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{ToFork: "saved"})
	require.NoError(t, err)
	problems, err = executor.Client.Verify(t.Context(), "saved")
	require.NoError(t, err)
	require.Empty(t, problems)
}

func TestMajorityThatKeptItsPacksRecoversWithoutAnOverride(t *testing.T) {
	cluster := startWithPack(t, 3)
	cluster.Storage[0].Restart() // It has caught up.
	for _, n := range cluster.Storage {
		n.Kill()
	}
	for _, n := range cluster.Storage[1:] {
		require.NoError(t, os.RemoveAll(filepath.Join(n.DataDirectory, "raft")))
	}
	cluster.StartAll()
	problems, err := cluster.Executors[0].Client.Verify(t.Context(), "ws")
	require.NoError(t, err)
	require.Empty(t, problems)
}
