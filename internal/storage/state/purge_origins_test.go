package state_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// commitSecretToFork applies the command of a commit to a fork that has no parent.
func commitSecretToFork(c *statetest.Cluster, name string, sourceID []byte, generation uint64) {
	c.Accept(statetest.NewCommand(&pb.CreateWorkspace{
		Name: name, WorkspaceId: statetest.NewID(), Payload: &pb.Payload{Delta: statetest.NewDelta("secret=" + secret)},
		Source: &pb.CreationSource{WorkspaceId: sourceID, Generation: generation, Name: "source"},
	}))
}

// encodeOrigin returns the ID that release 53cc2b5 gives a commit to a fork.
func encodeOrigin(origin uint64) id.Workspace {
	return id.Workspace(binary.BigEndian.AppendUint64(statetest.NewID()[:8], origin))
}

// importSecret is commitSecretToFork as the earlier releases send it.
func importSecret(c *statetest.Cluster, name string, workspaceID id.Workspace) {
	payload := &pb.Payload{Delta: statetest.NewDelta("secret=" + secret)}
	c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: name, WorkspaceId: workspaceID.Bytes(), Payload: payload}))
}

func TestPurgeListsACommitToForkByItsSource(t *testing.T) {
	for _, isOfRelease := range []bool{false, true} {
		t.Run(fmt.Sprint("isOfRelease=", isOfRelease), func(t *testing.T) {
			c := statetest.New(t)
			commitToFork := func(name string, sourceID []byte, generation uint64) {
				if isOfRelease {
					importSecret(c, name, encodeOrigin(id.HashOrigin(sourceID)|generation))
					declareOrigins(t, c)
				} else {
					commitSecretToFork(c, name, sourceID, generation)
				}
			}
			sourceID := c.Create("w", "secret="+secret)
			childID := c.Fork("w", 0, "child")
			head := c.Commit("w", statetest.NewDelta("-secret"))
			commitToFork("holder", sourceID, 1)
			commitToFork("grandchild", childID, 1)
			commitToFork("of-head", sourceID, head)
			commitToFork("of-high-generation", sourceID, 1<<24-1)
			c.Create("unrelated", "secret="+secret)
			holders := finishPurge(t, c, "w", head)
			require.Equal(t, []string{"child", "grandchild", "holder"}, holders.Forks)
			require.Empty(t, holders.UnknownOrigins)

			commitToFork("late", sourceID, 1)
			require.Contains(t, finishPurge(t, c, "w", head).Forks, "late")
		})
	}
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
			require.Subset(t, finishPurge(t, c, name, head).UnknownOrigins, []string{"child", "grandchild", "to-fork"})
			declareOrigins(t, c, &pb.NamedOrigin{Workspace: "child", Source: name, Generation: 2}, &pb.NamedOrigin{Workspace: "to-fork", Source: name},
				&pb.NamedOrigin{Workspace: "later", Source: name, Generation: head})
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
			declareOrigins(t, c, &pb.NamedOrigin{Workspace: "holder", Source: "w"})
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
	require.Equal(t, []string{"holder"}, finishPurge(t, c, "w", 0).UnknownOrigins)
}

func TestPurgeListsAnEarlierCommitToForkFromAnEmptyBase(t *testing.T) {
	require.Equal(t, []string{"holder"}, purgeAfterCommitToForkFromEmptyBase(t, statetest.New(t)).Forks)
	require.Equal(t, []string{"holder"}, purgeAfterCommitToForkFromEmptyBase(t, statetest.NewAtVersion(t, 3)).UnknownOrigins)
}

func purgeAfterCommitToForkFromEmptyBase(t *testing.T, c *statetest.Cluster) state.ContentHolders {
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
	c.RaiseFormatVersion()
	return finishPurge(t, c, "w", 0)
}

// Storage has lost the source, which an executor had mounted as "source" before it was renamed.
func TestPurgeOfALaterNameListsTheForkOfAnUnrecordedSource(t *testing.T) {
	c := statetest.New(t)
	commitSecretToFork(c, "rescue", statetest.NewID(), 1)
	declareOrigins(t, c)
	require.Equal(t, []string{"rescue"}, finishPurge(t, c, "renamed", 0).UnknownOrigins)
	require.Equal(t, []string{"rescue"}, finishPurge(t, c, "unrelated", 0).UnknownOrigins)
	declareOrigins(t, c, &pb.NamedOrigin{Workspace: "rescue", Source: "renamed"})
	require.Equal(t, []string{"rescue"}, finishPurge(t, c, "renamed", 0).Forks)
	holders := finishPurge(t, c, "unrelated", 0)
	require.Empty(t, append(holders.Forks, holders.UnknownOrigins...))
}
