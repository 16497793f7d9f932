package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// importSecret applies the command of a commit to a fork that has no parent.
func importSecret(c *statetest.Cluster, name string, workspaceID id.Workspace) {
	payload := &pb.Payload{Delta: statetest.NewDelta("secret=" + secret)}
	c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: name, WorkspaceId: workspaceID.Bytes(), Payload: payload}))
}

func TestPurgeListsAForkWhoseIDNamesItsOrigin(t *testing.T) {
	c := statetest.New(t)
	sourceID := id.Workspace(c.Create("w", "secret="+secret))
	childID := id.New[id.Workspace]()
	c.Accept(statetest.NewCommand(&pb.ForkWorkspace{Source: "w", Name: "child", WorkspaceId: childID.Bytes()}))
	head := c.Commit("w", statetest.NewDelta("-secret"))
	importSecret(c, "holder", id.NewWithOrigin(sourceID, 1))
	importSecret(c, "grandchild", id.NewWithOrigin(childID, 1))
	importSecret(c, "of-head", id.NewWithOrigin(sourceID, head))
	importSecret(c, "of-high-generation", id.NewWithOrigin(sourceID, 1<<24))
	importSecret(c, "unrelated", id.New[id.Workspace]())
	require.Equal(t, []string{"child", "grandchild", "holder"}, finishPurge(t, c, "w", head).Forks)
	importSecret(c, "late", id.NewWithOrigin(sourceID, 1))
	require.Contains(t, finishPurge(t, c, "w", head).Forks, "late")
}

func TestPurgeListsAForkOfVersion1ThatDoesNotNameTheWorkspace(t *testing.T) {
	for _, name := range []string{"w", "renamed"} {
		t.Run(name, func(t *testing.T) {
			c := statetest.NewAtVersion1(t)
			c.Create("w", "kept=1")
			c.Fork("w", c.Commit("w", statetest.NewDelta("secret="+secret)), "child")
			c.Fork("child", 0, "grandchild")
			importSecret(c, "to-fork", id.New[id.Workspace]())
			head := c.Commit("w", statetest.NewDelta("-secret"))
			c.Fork("w", head, "later")
			c.Fork("later", 0, "of-later")
			c.RaiseFormatVersion()
			deleteWorkspace(c, "w")
			c.Accept(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "w", NewName: name}))
			holders := []string{"child", "grandchild", "to-fork"}
			require.Equal(t, holders, finishPurge(t, c, name, head).Forks)
			for _, holder := range holders {
				finishPurge(t, c, holder, 0)
			}
			require.Empty(t, finishPurge(t, c, name, head).Forks)
			require.False(t, isSecretStored(t, c))
		})
	}
}

func TestSecondPurgeKeepsTheForksThatTheFirstListed(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 8 * 24 * time.Hour} {
		t.Run(fmt.Sprint(interval), func(t *testing.T) {
			c := statetest.NewAtVersion1(t)
			c.Configure(time.Hour, 24*time.Hour)
			c.Create("w")
			c.Fork("w", c.Commit("w", statetest.NewDelta("secret="+secret)), "holder")
			c.Commit("holder", statetest.NewDelta("other=1"))
			c.Advance(2 * time.Hour)
			_, err := gc.New(1, c, c, c).Collect(t.Context(), "")
			require.NoError(t, err)
			head := c.Commit("w", statetest.NewDelta("notes=1", "-secret"))
			c.Fork("w", head, "sibling")
			c.RaiseFormatVersion()
			require.Equal(t, []string{"holder"}, finishPurge(t, c, "w", head).Forks)
			c.Advance(interval)
			require.Equal(t, []string{"holder", "sibling"}, finishPurge(t, c, "w", c.Commit("w", statetest.NewDelta("notes=2"))).Forks)
		})
	}
}

func TestPurgeListsAnEarlierCommitToForkThatSharesAPack(t *testing.T) {
	c := statetest.New(t)
	var texts []string
	for index := range 1100 { // More than maxComparedPaths paths precede the secret.
		texts = append(texts, fmt.Sprintf("file%04d=content %d", index, index))
	}
	packs, err := c.GetView().ListWorkspacePacks(id.Workspace(c.Create("w", append(texts, "secret="+secret)...)))
	require.NoError(t, err)
	delta := statetest.NewDelta("secret=" + secret)
	delta.Packs = packs
	c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: "holder", WorkspaceId: statetest.NewID(), Payload: &pb.Payload{Delta: delta}}))
	require.Equal(t, []string{"holder"}, finishPurge(t, c, "w", 0).Forks)
}

func TestPurgeListsAnEarlierCommitToForkFromAnEmptyBase(t *testing.T) {
	c := statetest.New(t)
	parentID, stageID, workspaceID := c.Create("w"), statetest.NewID(), statetest.NewID()
	log, err := c.GetView().ReadLog(&pb.ReadLogRequest{Workspace: "w"})
	require.NoError(t, err)
	c.Fork("w", 1, "unrelated")
	c.Commit("unrelated", statetest.NewDelta("secret="+secret))
	c.Commit("w", statetest.NewDelta("secret="+secret))
	c.Accept(statetest.NewCommand(&pb.StageDelta{
		StageId: stageID, WorkspaceId: workspaceID, ParentId: parentID, ParentGeneration: 1, ParentKeyedDigest: log.Generations[0].KeyedDigest,
	}))
	c.Accept(statetest.NewCommand(&pb.StageDelta{StageId: stageID, BatchIndex: 1, WorkspaceId: workspaceID, Delta: statetest.NewDelta("secret=" + secret)}))
	c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: "holder", WorkspaceId: workspaceID, Payload: &pb.Payload{StageId: stageID, BatchCount: 2}}))
	require.Equal(t, []string{"holder"}, finishPurge(t, c, "w", 0).Forks)
}
