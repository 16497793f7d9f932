package upgrade

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestLeaderProtectsAConcurrentlyCreatedDirectoryAtVersion1(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{ExecutorCount: 1, Backend: testcluster.Copy})
	f, executor, oldNode := &fixture{Cluster: cluster, t: t}, cluster.Executors[0], cluster.Storage[0]
	oldNode.Argv[0] = testcluster.BuildCommit(t, releaseCommit)
	f.StartAll()
	oldNode.Stop() // A node of the current build leads from here on.
	f.Create("ws", "")
	first, second := f.Mount(executor, "ws", client.MountOptions{}).Path, f.Mount(executor, "ws", client.MountOptions{}).Path
	commitScript := func(path, script string) error {
		testcluster.RunTool(t, "sh", "-ec", `cd "$0"; `+script, path)
		_, err := executor.Client.Commit(t.Context(), path, client.CommitOptions{})
		return err
	}
	require.NoError(t, commitScript(first, "mkdir queue"))
	require.ErrorContains(t, commitScript(second, "mkdir queue"), "needs format version 2")
	require.NoError(t, commitScript(second, "touch queue/job"))
	require.NoError(t, commitScript(second, "rm queue/job"))
	require.ErrorIs(t, commitScript(first, "rmdir queue"), client.ErrConflict)
	require.ErrorIs(t, commitScript(second, "rmdir queue"), client.ErrConflict)
	_, err := os.Stat(filepath.Join(f.Mount(executor, "ws", client.MountOptions{}).Path, "queue"))
	require.NoError(t, err)
	require.Equal(t, format.StateVersion1, f.readFormatVersion())
}

func TestLeaderRefusesTheLargeCommitOfADeadSenderAtVersion1(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{ExecutorCount: 1, Backend: testcluster.Copy})
	f, oldNode := &fixture{Cluster: cluster, t: t}, cluster.Storage[0]
	oldNode.Argv[0] = testcluster.BuildCommit(t, releaseCommit)
	f.StartAll()
	oldNode.Stop()
	f.Create("w", "")
	p := newProposer(t, f.Storage[1])
	first, dead, other := p.openMount(), p.openMount(), p.openMount()
	first.Payload.Delta = statetest.NewDelta("queue/")
	p.proposeOnce(p.newCommand(first))
	// The leader refuses the last batch, which also creates the directory. The empty ones absorb repeated steps.
	abandoned := p.stageBatches(dead, append(make([]*pb.Delta, 16), statetest.NewDelta("queue/"))...)
	require.True(t, p.proposeOnce(abandoned).GetInProgress())

	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	response, err := p.storage.Propose(ctx, &pb.ProposeRequest{Command: p.stageBatches(other, statetest.NewDelta("a=1"), statetest.NewDelta("b=2"))})
	require.NoError(t, err)
	require.EqualValues(t, 3, response.GetResult().GetGeneration().GetGeneration())
	_, err = p.storage.Propose(ctx, &pb.ProposeRequest{Command: abandoned})
	require.ErrorContains(t, err, "needs format version 2")
	require.Equal(t, format.StateVersion1, f.readFormatVersion())
}

func TestLostMembersOfTheReleaseStopWhenTheyReachASurvivor(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{ExecutorCount: 1, Backend: testcluster.Copy})
	f, survivor, lost := &fixture{Cluster: cluster, t: t}, cluster.Storage[0], cluster.Storage[1:]
	for _, n := range lost {
		n.Argv[0] = testcluster.BuildCommit(t, releaseCommit)
	}
	f.StartAll()
	for _, n := range lost {
		n.Kill()
	}
	testcluster.RunTool(t, f.Binary, "cluster", "declare-lost", "--accept-data-loss", "--identity-dir", survivor.IdentityDirectory, lost[0].Name, lost[1].Name)
	survivor.Restart()
	testcluster.WaitUntil(t, "the survivor raises the format version", func() bool { return strings.Contains(readLog(t, survivor), "which is now active") })
	for _, n := range lost {
		n.Start()
		testcluster.WaitUntil(t, n.Name+" learns of its removal", func() bool { return strings.Contains(readLog(t, n), "this node was removed") })
	}
}
