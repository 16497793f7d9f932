package state_test

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

const secret = "a secret"

// applyPurge purges the whole workspace if before is 0.
func applyPurge(t *testing.T, c *statetest.Cluster, workspace string, before uint64) (*pb.PurgePlan, *pb.Result) {
	t.Helper()
	plan, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: workspace, BeforeGeneration: before, Delete: before == 0})
	require.NoError(t, err)
	if plan.Operation == nil {
		return plan, &pb.Result{}
	}
	return plan, c.Apply(statetest.NewCommand(plan.Operation))
}

// finishPurge repeats a purge until that starts nothing and no erasure can advance, and returns the holders.
func finishPurge(t *testing.T, c *statetest.Cluster, workspace string, before uint64) state.ContentHolders {
	t.Helper()
	for roundCount := 0; ; roundCount++ {
		plan, result := applyPurge(t, c, workspace, before)
		requireCode(t, "", result)
		if roundCount > 0 && plan.Operation == nil {
			holders, err := c.GetView().ListContentHolders(plan.WorkspaceId, nil)
			require.NoError(t, err)
			return holders
		}
		require.Less(t, roundCount, 3, "each repeat starts the purge again")
		finishErasures(t, c)
	}
}

func finishErasures(t *testing.T, c *statetest.Cluster) {
	t.Helper()
	for range 3 { // Removing a fork starts the purge of its base again.
		require.NoError(t, gc.New(1, c, c, c).FinishPurges(t.Context()))
	}
}

// purgeAsRelease applies the operation that release 53cc2b5 plans for a live workspace and the copies of its purged generations.
func purgeAsRelease(t *testing.T, c *statetest.Cluster, workspace string, before uint64, holderIDs ...[]byte) {
	t.Helper()
	info, err := c.GetView().GetWorkspace(&pb.GetWorkspaceRequest{Workspace: workspace})
	require.NoError(t, err)
	operation := &pb.PurgeWorkspace{WorkspaceId: info.Id, Name: workspace, BeforeGeneration: cmp.Or(before, math.MaxUint64), PlannedIndex: c.GetIndex()}
	for _, holderID := range holderIDs {
		operation.Copies = append(operation.Copies, &pb.WorkspaceCopy{WorkspaceId: holderID, IsOfPurgedGeneration: true})
	}
	c.Accept(statetest.NewCommand(operation))
	finishErasures(t, c)
}

// declareOrigins confirms origins, and the suggested ones of all other workspaces.
func declareOrigins(t *testing.T, c *statetest.Cluster, origins ...*pb.NamedOrigin) {
	t.Helper()
	batches, _, err := c.GetView().PlanOrigins(&pb.DeclareOriginsRequest{Origins: origins})
	require.NoError(t, err)
	for _, batch := range batches {
		c.Accept(statetest.NewCommand(batch))
	}
}

// isSecretStored searches the records, and the packs of the catalog.
func isSecretStored(t *testing.T, c *statetest.Cluster) bool {
	for _, value := range c.ReadRecords() {
		if strings.Contains(value, secret) {
			return true
		}
	}
	entry, _ := statetest.ParseEntry("path=" + secret)
	packs, err := c.GetView().ListPacks(id.Pack{}, 1000)
	require.NoError(t, err)
	for _, record := range packs {
		index, err := c.LoadIndex(t.Context(), record)
		require.NoError(t, err)
		if _, found := index.Find(entry.Chunks[0]); found {
			return true
		}
	}
	return false
}

// createWithSecret returns a workspace whose generations 1 and 2 have the secret, in a dense pack and inline, and 3 does not.
func createWithSecret(c *statetest.Cluster, name string) []byte {
	texts := []string{"secret=" + secret}
	for index := range 200 {
		texts = append(texts, fmt.Sprintf("file%d=content %d", index, index))
	}
	workspaceID := c.Create(name, texts...)
	c.Commit(name, statetest.NewDelta("inline="+secret))
	c.Commit(name, statetest.NewDelta("inline=other", "secret=other"))
	return workspaceID
}

func TestPurgeIsRefusedWhileAGenerationIsHeld(t *testing.T) {
	c := statetest.New(t)
	workspaceID := createWithSecret(c, "w")
	requireBusy := func() {
		t.Helper()
		for _, before := range []uint64{0, 3} {
			records := readContentRecords(c)
			_, result := applyPurge(t, c, "w", before)
			requireCode(t, apierror.Busy, result)
			require.Equal(t, records, readContentRecords(c))
		}
	}
	mount := c.Open("w", 2)
	requireBusy()
	c.Close(mount)
	c.Accept(statetest.NewCommand(&pb.SetTag{Workspace: "w", Name: "tag", Generation: 2}))
	requireBusy()
	_, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: "w", BeforeGeneration: 4})
	require.True(t, apierror.HasCode(err, apierror.InvalidArgument), err)

	c.Open("w", 2)
	plan, result := applyPurge(t, c, "w", 2)
	requireCode(t, "", result)
	require.EqualValues(t, 1, plan.GenerationCount)
	_, err = c.ReadTexts(workspaceID, 0, 1)
	require.True(t, apierror.HasCode(err, apierror.NotFound), err)
	requireCode(t, apierror.NotFound, c.Apply(statetest.NewCommand(&pb.ForkWorkspace{Source: "w", Generation: 1, Name: "fork", WorkspaceId: statetest.NewID()})))
	log, err := c.GetView().ReadLog(&pb.ReadLogRequest{Workspace: "w"})
	require.NoError(t, err)
	require.Len(t, log.Generations, 2)
}

func TestPurgeWaitsForOlderStages(t *testing.T) {
	c := statetest.New(t)
	workspaceID := createWithSecret(c, "w")
	mount, stageID := c.Open("w", 0), statetest.NewID()
	c.Accept(statetest.NewCommand(&pb.StageDelta{StageId: stageID, MountId: mount.ID, WorkspaceId: workspaceID, Delta: statetest.NewDelta("new=1")}))
	require.Greater(t, finishPurge(t, c, "w", 3).StorageIndex, c.GetIndex())
	command := mount.NewCommit(nil)
	command.GetCommit().Payload = &pb.Payload{StageId: stageID, BatchCount: 1}
	c.Accept(command)
	require.True(t, isSecretStored(t, c))
	require.LessOrEqual(t, finishPurge(t, c, "w", 3).StorageIndex, c.GetIndex())
	require.False(t, isSecretStored(t, c))
}

func TestPurgeCoversEveryKindOfFork(t *testing.T) {
	// Version 2 is active from this step on.
	for step, name := range []string{"inherited", "copied from a generation of version 1", "copied under version 1"} {
		t.Run(name, func(t *testing.T) {
			c := statetest.NewAtVersion1(t)
			if step == 0 {
				c.RaiseFormatVersion()
			}
			createWithSecret(c, "w")
			if step == 1 {
				c.RaiseFormatVersion()
			}
			earlyID, lateID := c.Fork("w", 2, "early"), c.Fork("w", 3, "late")
			c.RaiseFormatVersion()
			declareOrigins(t, c)
			early, err := c.ReadTexts(earlyID, 0, 1)
			require.NoError(t, err)
			late, err := c.ReadTexts(lateID, 0, 1)
			require.NoError(t, err)

			require.Equal(t, []string{"early"}, finishPurge(t, c, "w", 3).Forks)
			require.True(t, isSecretStored(t, c))
			actual, err := c.ReadTexts(earlyID, 0, 1)
			require.NoError(t, err)
			require.Equal(t, early, actual)

			require.Empty(t, finishPurge(t, c, "early", 0).Forks)
			require.Empty(t, finishPurge(t, c, "w", 3).Forks)
			require.False(t, isSecretStored(t, c))
			actual, err = c.ReadTexts(lateID, 0, 1)
			require.NoError(t, err)
			require.Equal(t, late, actual)
		})
	}
}

func TestPurgeOfAForkErasesItsHiddenAncestor(t *testing.T) {
	c := statetest.New(t)
	c.Configure(time.Hour, 24*time.Hour)
	createWithSecret(c, "w")
	c.Fork("w", 2, "fork")
	c.Fork("w", 3, "other")
	c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "w"}))
	c.Advance(2 * time.Hour)
	c.Commit("fork", statetest.NewDelta("new=1"))
	require.Empty(t, finishPurge(t, c, "fork", 2).Forks)

	// The base keeps what the fork has overwritten.
	c.Commit("fork", statetest.NewDelta("inline=other", "secret=other"))
	require.Equal(t, []string{"fork"}, finishPurge(t, c, "fork", 3).Forks)
	require.True(t, isSecretStored(t, c))
	require.Empty(t, finishPurge(t, c, "fork", 0).Forks)
	require.False(t, isSecretStored(t, c))
}

// expireWorkspace deletes a workspace, and lets a retention of one hour end.
func expireWorkspace(c *statetest.Cluster, name string) {
	c.Configure(time.Hour, 24*time.Hour)
	c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: name}))
	c.Advance(2 * time.Hour)
	c.Advance(time.Minute)
}

func TestPurgeOfAnExpiredWorkspaceNamesItsHolders(t *testing.T) {
	c := statetest.New(t)
	createWithSecret(c, "w")
	c.Fork("w", 2, "fork")
	expireWorkspace(c, "w")
	require.Equal(t, []string{"fork"}, finishPurge(t, c, "w", 0).Forks)
	expireWorkspace(c, "fork")
	require.Zero(t, c.CountRecords()["W"])
	for _, name := range []string{"fork", "w"} {
		holders := finishPurge(t, c, name, 0)
		require.Empty(t, holders.Forks)
		require.Len(t, holders.Executors, 1)
		require.LessOrEqual(t, holders.StorageIndex, c.GetIndex())
	}
	require.False(t, isSecretStored(t, c))
	c.Advance(8 * 24 * time.Hour)
	for _, table := range []string{"X", "Y", "Z", "D"} {
		require.Zero(t, c.CountRecords()[table], table)
	}
}

func TestPurgeOfAnExpiredWorkspaceListsItsPossibleForks(t *testing.T) {
	for name, createHolder := range map[string]func(c *statetest.Cluster){
		"a fork of version 1": func(c *statetest.Cluster) {
			c.Create("w")
			c.Commit("w", statetest.NewDelta("inline="+secret))
			c.Fork("w", 2, "holder")
			c.RaiseFormatVersion()
		},
		"a shared pack": func(c *statetest.Cluster) {
			c.RaiseFormatVersion()
			delta := c.MoveToPack(statetest.NewDelta("secret=" + secret))
			c.Create("w")
			c.Commit("w", delta)
			c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: "holder", WorkspaceId: statetest.NewID(), Payload: &pb.Payload{Delta: delta}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := statetest.NewAtVersion1(t)
			createHolder(c)
			expireWorkspace(c, "w")
			require.Equal(t, []string{"holder"}, finishPurge(t, c, "w", 0).UnknownOrigins)
		})
	}
}

func TestRepeatedDeletionPurgesNoOlderWorkspaceOfThatName(t *testing.T) {
	c := statetest.New(t)
	olderID := c.Create("w", "a=1")
	c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "w"}))
	createWithSecret(c, "w")
	finishPurge(t, c, "w", 0)
	finishPurge(t, c, "w", 0)
	require.False(t, isSecretStored(t, c))
	c.Accept(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "w", WorkspaceId: olderID}))
}

func TestPurgeTakesTheLastDeletedWorkspaceAfterAnOlderOneExpired(t *testing.T) {
	for name, delay := range map[string]time.Duration{"within its retention": 0, "after its retention": time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := statetest.New(t)
			c.Configure(time.Hour, 24*time.Hour)
			createAndDelete := func(change string) []byte {
				workspaceID := c.Create("w", change)
				c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "w"}))
				return workspaceID
			}
			createAndDelete("a=1")
			c.Advance(40 * time.Minute)
			expectedID := createAndDelete("a=2")
			createAndDelete("a=3")
			c.Accept(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "w", NewName: "recovered"}))
			c.Advance(30 * time.Minute)
			require.Equal(t, 1, c.CountRecords()["Z"])
			c.Advance(delay)
			for range 2 { // The repeat must report the same purge.
				plan, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: "w", Delete: true})
				require.NoError(t, err)
				require.Equal(t, expectedID, plan.WorkspaceId)
				finishPurge(t, c, "w", 0)
			}
		})
	}
}

func TestExecutorIsNamedUntilItReportsThePurge(t *testing.T) {
	c := statetest.New(t)
	createWithSecret(c, "first")
	createWithSecret(c, "second")
	first, second := finishPurge(t, c, "first", 3), finishPurge(t, c, "second", 0)
	require.Len(t, first.Executors, 1)
	c.Accept(statetest.NewCommand(&pb.RenewSession{Erasure: &pb.ErasureProgress{
		Counter: &pb.PurgeCounter{PurgeIndex: second.StorageIndex}, PendingIndexes: []uint64{first.StorageIndex},
	}}))
	require.Len(t, finishPurge(t, c, "first", 3).Executors, 1)
	require.Empty(t, finishPurge(t, c, "second", 0).Executors)

	listPurges := func(afterIndex uint64) *pb.ListPurgesResponse {
		response, err := c.GetView().ListPurges(afterIndex)
		require.NoError(t, err)
		require.Equal(t, second.StorageIndex, response.LastIndex)
		return response
	}
	require.Len(t, listPurges(0).Purges, 2)
	require.Len(t, listPurges(first.StorageIndex).Purges, 1)
	c.Advance(8 * 24 * time.Hour)
	require.True(t, listPurges(first.StorageIndex).IsIncomplete)
	require.False(t, listPurges(second.StorageIndex).IsIncomplete)
	for _, table := range []string{"X", "Y", "D"} {
		require.Zero(t, c.CountRecords()[table], table)
	}
}

func TestDroppedUploadCannotBeCommitted(t *testing.T) {
	c := statetest.New(t)
	c.Create("w")
	committed, dropped := c.MoveToPack(statetest.NewDelta("a=1")), c.MoveToPack(statetest.NewDelta("b=2"))
	c.Commit("w", committed)
	drop := &pb.DropUploads{}
	for _, record := range []*pb.Pack{committed.Packs[0], dropped.Packs[0]} {
		drop.Layouts = append(drop.Layouts, &pb.UploadedLayout{PackId: record.Id, LayoutId: record.LayoutId})
	}
	c.Accept(statetest.NewCommand(drop))
	requireCode(t, apierror.UploadExpired, c.Apply(c.Open("w", 0).NewCommit(dropped)))
	isDropped, err := c.GetView().IsLayoutDropped(id.Layout(committed.Packs[0].LayoutId))
	require.NoError(t, err)
	require.False(t, isDropped)
}
