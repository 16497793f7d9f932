//go:build integration

package longrun

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestLiveRebaseDropsAReplayedChange(t *testing.T) {
	t.Parallel()
	group := testcluster.NewCgroup(t, cgroup.AnyVersion)
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	executor, step := cluster.Executors[0], client.CommitOptions{RequestID: "step"}
	cluster.Create("ws", cluster.NewDirectory())
	first, second := cluster.Mount(executor, "ws", client.MountOptions{}), cluster.Mount(executor, "ws", client.MountOptions{Cgroup: group.Path})
	runShell(t, first.Path, "echo first > file")
	runShell(t, second.Path, "echo second > file")
	for _, mount := range []client.Mount{first, second} {
		_, err := executor.Client.Commit(t.Context(), mount.Path, step)
		require.NoError(t, err)
	}
	rebaseAndCommit := func(options client.RebaseOptions) error {
		retryFreeze(t, func() error {
			_, err := executor.Client.Rebase(t.Context(), second.Path, options)
			return err
		})
		runShell(t, second.Path, "echo later >> file")
		_, err := executor.Client.Commit(t.Context(), second.Path, client.CommitOptions{})
		return err
	}
	require.ErrorIs(t, rebaseAndCommit(client.RebaseOptions{Live: true, Ours: []string{"file"}}), client.ErrAlreadyExists)
	commitUpstream(t, cluster, executor, "ws", func(directory string) { runShell(t, directory, "echo upstream > file") })
	runShell(t, second.Path, "echo newest >> file") // The rebase then also changes the time of the incoming file.
	require.NoError(t, rebaseAndCommit(client.RebaseOptions{Live: true, Theirs: []string{"file"}}))
}
