package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// createWithAbortedStage creates "w", which has the secret only from a staged commit that conflicted.
func createWithAbortedStage(t *testing.T, c *statetest.Cluster) id.Workspace {
	sourceID := c.Create("w")
	mount, stageID := c.Open("w", 0), statetest.NewID()
	c.Commit("w", statetest.NewDelta("shared=1"))
	delta := c.MoveToPack(statetest.NewDelta("secret="+secret, "shared=2"))
	c.Accept(statetest.NewCommand(&pb.StageDelta{StageId: stageID, MountId: mount.ID, WorkspaceId: sourceID, Delta: delta}))
	commit := mount.NewCommit(nil)
	commit.GetCommit().Payload = &pb.Payload{StageId: stageID, BatchCount: 1}
	requireCode(t, apierror.Conflict, c.Apply(commit))
	c.Close(mount)
	require.True(t, isSecretStored(t, c))
	return id.Workspace(sourceID)
}

func TestPurgeOfAForkErasesTheAbortedStageOfItsSource(t *testing.T) {
	for name, createFork := range map[string]func(*testing.T, *statetest.Cluster, id.Workspace){
		"recorded source": func(_ *testing.T, c *statetest.Cluster, sourceID id.Workspace) {
			commitSecretToFork(c, "fork", sourceID.Bytes(), 1)
		},
		"fork of an expired fork": func(_ *testing.T, c *statetest.Cluster, sourceID id.Workspace) {
			commitSecretToFork(c, "middle", sourceID.Bytes(), 1)
			c.Fork("middle", 0, "fork")
			c.Accept(statetest.NewCommand(&pb.SetTag{Workspace: "w", Name: "first", Generation: 1}))
			expireWorkspace(c, "middle")
		},
		"upload source in the ID": func(t *testing.T, c *statetest.Cluster, sourceID id.Workspace) {
			importSecret(c, "fork", encodeOrigin(^id.HashOrigin(sourceID.Bytes())))
			declareOrigins(t, c)
		},
		"origin in the ID": func(t *testing.T, c *statetest.Cluster, sourceID id.Workspace) {
			importSecret(c, "fork", encodeOrigin(id.HashOrigin(sourceID.Bytes())|1))
			declareOrigins(t, c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := statetest.New(t)
			sourceID := createWithAbortedStage(t, c)
			createFork(t, c, sourceID)
			require.Empty(t, finishPurge(t, c, "fork", 0).Forks)
			require.False(t, isSecretStored(t, c))
			texts, err := c.ReadTexts(sourceID.Bytes(), 0, 0)
			require.NoError(t, err)
			require.Equal(t, []string{"shared=1"}, texts)
			c.Close(c.Open("w", 1))
		})
	}
}

func TestPurgeOfAnUploadSourceDoesNotListTheFork(t *testing.T) {
	c := statetest.New(t)
	importSecret(c, "fork", encodeOrigin(^id.HashOrigin(c.Create("w"))))
	declareOrigins(t, c)
	require.Empty(t, finishPurge(t, c, "w", 0).Forks)
}

func TestPurgeOfAForkOfUnknownOriginWaitsForItsSource(t *testing.T) {
	c := statetest.New(t)
	createWithAbortedStage(t, c)
	importSecret(c, "fork", id.New[id.Workspace]())
	require.Equal(t, []string{"fork"}, finishPurge(t, c, "fork", 0).UnknownOrigins)
	require.True(t, isSecretStored(t, c))

	declareOrigins(t, c, &pb.NamedOrigin{Workspace: "fork", Source: "w"})
	require.Empty(t, finishPurge(t, c, "fork", 0).UnknownOrigins)
	require.False(t, isSecretStored(t, c))
}

// The purge of the fork creates the source's pruned PurgeRecord again, without its copies.
func TestPurgeOfAForkKeepsTheHoldersOfItsSource(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	sourceID := id.Workspace(createWithSecret(c, "w"))
	c.Fork("w", 2, "holder")
	c.RaiseFormatVersion()
	declareOrigins(t, c)
	require.Equal(t, []string{"holder"}, finishPurge(t, c, "w", 3).Forks)
	c.Advance(60 * 24 * time.Hour)
	commitSecretToFork(c, "fork", sourceID.Bytes(), 3)
	finishPurge(t, c, "fork", 0)
	require.Equal(t, []string{"holder"}, finishPurge(t, c, "w", 3).Forks)
}
