package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func deleteWorkspace(c *statetest.Cluster, name string) {
	c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: name}))
}

func TestPurgeSparesAWorkspaceThatWasRecoveredUnderAnotherName(t *testing.T) {
	c := statetest.New(t)
	workspaceID := c.Create("w", "a=1")
	deleteWorkspace(c, "w")
	plan, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: "w", Delete: true})
	require.NoError(t, err)
	c.Accept(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "w", NewName: "kept"}))
	requireCode(t, apierror.NotFound, c.Apply(statetest.NewCommand(plan.Operation)))
	texts, err := c.ReadTexts(workspaceID, 0, 0)
	require.NoError(t, err)
	require.Equal(t, []string{"a=1"}, texts)
}

func TestPurgeFindsAnOlderDeletedWorkspace(t *testing.T) {
	c := statetest.New(t)
	oldestID := c.Create("w", "a=1")
	deleteWorkspace(c, "w")
	c.Advance(time.Second)
	createWithSecret(c, "w")
	deleteWorkspace(c, "w")
	c.Create("w")
	deleteWorkspace(c, "w")
	c.Accept(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "w", NewName: "kept"}))
	finishPurge(t, c, "w", 0)
	finishPurge(t, c, "w", 0)
	require.False(t, isSecretStored(t, c))
	c.Accept(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "w", WorkspaceId: oldestID}))
}

func TestPurgeListsAForkWhoseBaseWasHiddenLater(t *testing.T) {
	c := statetest.New(t)
	c.Configure(time.Hour, 24*time.Hour)
	c.Create("w", "secret="+secret)
	c.Fork("w", 0, "fork")
	deleteWorkspace(c, "w")
	c.Commit("fork", statetest.NewDelta("-secret"))
	finishPurge(t, c, "fork", 2)
	c.Advance(2 * time.Hour)
	require.Equal(t, []string{"fork"}, finishPurge(t, c, "fork", 2).Forks)
	require.Empty(t, finishPurge(t, c, "fork", 0).Forks)
	require.False(t, isSecretStored(t, c))
}

func TestPurgeListsTheForkOfAnUnchangedFork(t *testing.T) {
	c := statetest.New(t)
	c.Configure(time.Hour, 24*time.Hour)
	c.Create("w", "secret="+secret)
	c.Fork("w", 0, "a")
	c.Fork("a", 0, "b")
	deleteWorkspace(c, "w")
	c.Advance(2 * time.Hour)
	require.Equal(t, []string{"b"}, finishPurge(t, c, "a", 0).Forks)
	require.Empty(t, finishPurge(t, c, "b", 0).Forks)
	require.Empty(t, finishPurge(t, c, "a", 0).Forks)
	require.False(t, isSecretStored(t, c))
}

func TestPurgeListsAForkOfVersion1WithoutItsFirstGeneration(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	c.Configure(time.Hour, 24*time.Hour)
	createWithSecret(c, "w")
	c.Fork("w", 2, "fork")
	c.Commit("fork", statetest.NewDelta("new=1"))
	c.Advance(2 * time.Hour)
	_, err := gc.New(1, c, c, c).Collect(t.Context(), "fork")
	require.NoError(t, err)
	c.RaiseFormatVersion()
	require.Contains(t, finishPurge(t, c, "w", 3).UnknownOrigins, "fork")
	declareOrigins(t, c, &pb.NamedOrigin{Workspace: "fork", Source: "w"})
	require.Equal(t, []string{"fork"}, finishPurge(t, c, "w", 3).Forks)
	require.Empty(t, finishPurge(t, c, "fork", 0).Forks)
}

func TestPurgeDropsWhatAMountCommittedBeforeItsRebase(t *testing.T) {
	s := newScript(t)
	s.runLines(`
		create w => 1
		mount m w => 1`)
	command := s.mounts["m"].NewCommit(statetest.NewDelta("secret=" + secret))
	command.Session = "m"
	s.Accept(command)
	s.runLines(`
		commit m -secret +base:2 => 3
		mount m w +rebase => 3`)
	finishPurge(t, s.Cluster, "w", 3)
	require.False(t, isSecretStored(t, s.Cluster))
}

func TestPurgeErasesAForkThatCopiesTheWorkspaceMeanwhile(t *testing.T) {
	c := statetest.NewAtVersion1(t) // A fork of a generation of version 1 copies its source.
	createWithSecret(c, "w")
	c.RaiseFormatVersion()
	plan, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: "w", BeforeGeneration: 3})
	require.NoError(t, err)
	c.Fork("w", 3, "unplanned")
	requireCode(t, apierror.Busy, c.Apply(statetest.NewCommand(plan.Operation)))

	_, result := applyPurge(t, c, "w", 3)
	requireCode(t, "", result)
	c.Fork("w", 3, "pending")
	require.Empty(t, finishPurge(t, c, "w", 3).Forks)
	require.False(t, isSecretStored(t, c))
}

func TestForkIsErasedIfItCopiesAPurgedBase(t *testing.T) {
	c := statetest.New(t)
	c.Create("0", "a=1")
	for index := range 3 {
		c.Fork(fmt.Sprint(index), 0, fmt.Sprint(index+1))
		c.Commit(fmt.Sprint(index+1), statetest.NewDelta(fmt.Sprintf("file%d=1", index)))
	}
	c.Commit("3", statetest.NewDelta("secret="+secret))
	c.Fork("3", 0, "holder")
	head := c.Commit("3", statetest.NewDelta("-secret"))
	c.Fork("3", 0, "4")
	c.Commit("4", statetest.NewDelta("b=1", "c=1", "d=1"))
	require.Equal(t, []string{"holder"}, finishPurge(t, c, "3", head).Forks)
	c.Fork("4", 0, "copy") // It has too many bases, so it copies "4" and "3".
	finishPurge(t, c, "holder", 0)
	require.Empty(t, finishPurge(t, c, "3", head).Forks)
	require.False(t, isSecretStored(t, c))
}

func TestPurgeListsASiblingThatHidesTheirBase(t *testing.T) {
	c := statetest.New(t)
	c.Configure(time.Hour, 24*time.Hour)
	c.Create("w", "secret="+secret)
	for _, name := range []string{"a", "hiding", "showing"} {
		c.Fork("w", 0, name)
	}
	c.Commit("hiding", statetest.NewDelta("-secret"))
	c.Commit("showing", statetest.NewDelta("new=1"))
	deleteWorkspace(c, "w")
	c.Advance(2 * time.Hour)
	require.Equal(t, []string{"hiding"}, finishPurge(t, c, "a", 0).Forks)
}

func TestPurgeErasesAWorkspaceThatSharesItsPackMeanwhile(t *testing.T) {
	c := statetest.New(t)
	packs, err := c.GetView().ListWorkspacePacks(id.Workspace(createWithSecret(c, "w")))
	require.NoError(t, err)
	applyPurge(t, c, "w", 3)
	delta := statetest.NewDelta()
	for index := range 200 {
		delta.Changes = append(delta.Changes, statetest.NewDelta(fmt.Sprintf("%03d=content %d", index, index)).Changes...)
	}
	delta.Packs = packs
	c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: "fork", WorkspaceId: statetest.NewID(), Payload: &pb.Payload{Delta: delta}}))
	require.Empty(t, finishPurge(t, c, "w", 3).Forks)
	require.False(t, isSecretStored(t, c))
}

func TestPurgeListsAForkOfVersion1ThatSharesNoPack(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	c.Configure(time.Hour, 24*time.Hour)
	c.Create("w")
	c.Fork("w", c.Commit("w", statetest.NewDelta("kept=1")), "earlier")
	c.Fork("w", c.Commit("w", statetest.NewDelta("secret="+secret)), "holder")
	c.Create("unrelated")
	sameContent := statetest.NewDelta("secret=" + secret)
	sameContent.Changes[0].Entry.ModifiedNs = 1
	c.Commit("unrelated", sameContent)
	for _, name := range []string{"earlier", "holder"} {
		c.Commit(name, statetest.NewDelta("new=1"))
	}
	c.Advance(2 * time.Hour)
	_, err := gc.New(1, c, c, c).Collect(t.Context(), "")
	require.NoError(t, err)
	c.RaiseFormatVersion()
	head := c.Commit("w", statetest.NewDelta("-secret"))
	require.Equal(t, []string{"earlier", "holder", "unrelated", "w"}, finishPurge(t, c, "w", head).UnknownOrigins)
	declareOrigins(t, c, &pb.NamedOrigin{Workspace: "holder", Source: "w", Generation: 3}, &pb.NamedOrigin{Workspace: "earlier", Source: "w", Generation: 2})
	holders := finishPurge(t, c, "w", head)
	require.Empty(t, holders.UnknownOrigins)
	require.Equal(t, []string{"earlier", "holder"}, holders.Forks)
	require.Equal(t, []string{"earlier", "holder"}, finishPurge(t, c, "w", 0).Forks)
}
