package state_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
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
	for name, newID := range map[string]func(id.Workspace) id.Workspace{
		"upload source": id.NewWithUploadSource,
		"origin":        func(sourceID id.Workspace) id.Workspace { return id.NewWithOrigin(sourceID, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := statetest.New(t)
			sourceID := createWithAbortedStage(t, c)
			importSecret(c, "fork", newID(sourceID))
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
	importSecret(c, "fork", id.NewWithUploadSource(id.Workspace(c.Create("w"))))
	require.Empty(t, finishPurge(t, c, "w", 0).Forks)
}

func TestPurgeOfAnEarlierForkLeavesTheAbortedStageOfItsSource(t *testing.T) {
	c := statetest.New(t)
	createWithAbortedStage(t, c)
	importSecret(c, "fork", id.New[id.Workspace]())
	require.Empty(t, finishPurge(t, c, "fork", 0).Forks)
	expectedfailure.Run(t, "purge-of-a-fork-leaves-source-uploads", `^the source stores the secret`, func() error {
		if isSecretStored(t, c) {
			return errors.New("the source stores the secret")
		}
		return nil
	})
	finishPurge(t, c, "w", 1)
	require.False(t, isSecretStored(t, c))
}

// The purge of the fork creates the source's pruned PurgeRecord again, without its copies.
func TestPurgeOfAForkKeepsTheHoldersOfItsSource(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	sourceID := id.Workspace(createWithSecret(c, "w"))
	c.Fork("w", 2, "holder")
	c.RaiseFormatVersion()
	require.Equal(t, []string{"holder"}, finishPurge(t, c, "w", 3).Forks)
	c.Advance(60 * 24 * time.Hour)
	importSecret(c, "fork", id.NewWithUploadSource(sourceID))
	finishPurge(t, c, "fork", 0)
	require.Equal(t, []string{"holder"}, finishPurge(t, c, "w", 3).Forks)
}
