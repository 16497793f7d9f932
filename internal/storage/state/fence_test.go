package state_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestRestoredMountIsRefusedBeforeTheFirstTick(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "a=1")
	mount := c.Open("w", 0)
	require.NoError(t, c.GetView().VisitRows(func(key, value []byte) error {
		adopted, err := state.AdoptRow(key, value, c.GetIndex(), func(record *pb.Pack) (*pb.Pack, error) { return record, nil })
		require.NoError(t, err)
		return c.DB.Set(key, adopted, pebble.NoSync)
	}))
	c.Restart()
	checkRefused := func() {
		require.EqualValues(t, apierror.BaseExpired, c.Apply(mount.NewCommit(statetest.NewDelta("a=2"))).GetError().GetCode())
	}
	checkRefused()
	later := c.Open("w", 0)
	// The executor has observed an index of the old cluster, and this renewal was delayed past its later mount.
	renewal := c.Accept(statetest.NewCommand(&pb.RenewSession{ObservedIndex: c.GetIndex() + 1000, LiveIds: [][]byte{mount.ID}}))
	require.Equal(t, [][]byte{mount.ID}, renewal.GetExpiredMountIds())
	checkRefused()
	c.Accept(later.NewCommit(statetest.NewDelta("a=3")))
}

func TestEachLossBeginsAnotherClusterEpoch(t *testing.T) {
	epochs := map[string]bool{}
	for nonce := range uint64(2) {
		c := statetest.New(t)
		getEpoch := func() string {
			return string(c.Accept(statetest.NewCommand(&pb.Tick{KeepSettings: true})).GetClusterEpoch())
		}
		require.Empty(t, getEpoch())
		batch := c.DB.NewIndexedBatch()
		require.NoError(t, c.Machine.FenceHoldings(batch, c.GetIndex(), nonce+1))
		require.NoError(t, errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
		epochs[getEpoch()] = true

		restored, err := state.AdoptRow([]byte("sG"), []byte(c.ReadRecords()["sG"]), c.GetIndex(), nil)
		require.NoError(t, err)
		require.NoError(t, c.DB.Set([]byte("sG"), restored, pebble.NoSync))
		c.Restart()
		epoch := getEpoch()
		require.Equal(t, epoch, getEpoch())
		epochs[epoch] = true
	}
	require.Len(t, epochs, 4, "the two clusters have equal fence indexes")
}

func applyFence(t *testing.T, c *statetest.Cluster) {
	c.Advance(time.Second)
	batch := c.DB.NewIndexedBatch()
	require.NoError(t, c.Machine.FenceHoldings(batch, c.GetIndex(), 1))
	require.NoError(t, errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
}

func TestEveryPurgeIsListedAgainAfterAFence(t *testing.T) {
	c := statetest.New(t)
	lostCounter := getPurgeCounter(t, c)
	var workspaceIDs [][]byte
	for _, name := range []string{"before", "between", "after"} {
		if name != "before" {
			applyFence(t, c)
		}
		workspaceIDs = append(workspaceIDs, c.Create(name))
		finishPurge(t, c, name, 0)
	}
	_, err := c.GetView().ListCachePurges(&pb.ListCachePurgesRequest{AfterIndex: c.GetIndex() + 100, Counter: lostCounter})
	require.True(t, apierror.HasCode(err, apierror.Conflict), err)
	response, err := c.GetView().ListCachePurges(&pb.ListCachePurgesRequest{Counter: getPurgeCounter(t, c), CacheIds: workspaceIDs})
	require.NoError(t, err)
	require.Len(t, response.Purges, 3)
	for index, expectedLostName := range []string{"", "", "after"} { // An earlier purge must not erase what a later loss left in a cache.
		require.Equal(t, workspaceIDs[index:index+1], response.Purges[index].CacheIds)
		require.Equal(t, expectedLostName, response.Purges[index].LostName)
	}
}

func TestLostGenerationIsKeptUntilItsWorkspaceIsPurgedOrItIsDiscarded(t *testing.T) {
	const dropped, lost, workspaceLost = pb.GenerationStatus_GENERATION_STATUS_DROPPED, pb.GenerationStatus_GENERATION_STATUS_LOST,
		pb.GenerationStatus_GENERATION_STATUS_WORKSPACE_LOST
	c := statetest.New(t)
	workspaceID, otherID := createWithSecret(c, "w"), c.Create("other")
	finishPurge(t, c, "w", 2)
	requireStatuses := func(expected ...pb.GenerationStatus) {
		t.Helper()
		response, err := c.GetView().CheckGenerations(&pb.CheckGenerationsRequest{Generations: []*pb.CachedGeneration{
			{WorkspaceId: workspaceID, Generation: 1}, {WorkspaceId: workspaceID, Generation: 3, Digest: []byte("of a lost commit")},
			{WorkspaceId: otherID, Generation: 2}, {WorkspaceId: statetest.NewID(), Generation: 1},
		}})
		require.NoError(t, err)
		require.Equal(t, expected, response.Statuses)
	}
	requireStatuses(dropped, dropped, dropped, dropped)
	for range 2 {
		applyFence(t, c)
		requireStatuses(dropped, lost, lost, workspaceLost)
		holders := finishPurge(t, c, "w", 2)
		require.True(t, holders.HasUnknownExecutors && holders.HasLostHistory)
		requireStatuses(dropped, dropped, lost, workspaceLost)

		discardLostHistory(t, c)
		requireStatuses(dropped, dropped, dropped, dropped)
		c.Accept(statetest.NewCommand(&pb.ConfirmExecutors{Names: []string{"stopped"}}))
		holders = finishPurge(t, c, "w", 2)
		require.False(t, holders.HasUnknownExecutors || holders.HasLostHistory)
		require.Contains(t, holders.Executors, "stopped")
	}
}

func discardLostHistory(t *testing.T, c *statetest.Cluster) {
	operation, err := c.GetView().PlanLostHistoryPurge()
	require.NoError(t, err)
	if operation != nil {
		c.Accept(statetest.NewCommand(operation))
	}
}

func TestWatchEndsAfterARestoreLowersTheFenceIndex(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "a=1")
	workspace, err := c.GetView().GetWorkspace(&pb.GetWorkspaceRequest{Workspace: "w"})
	require.NoError(t, err)
	restoredRows := adoptRows(t, c)
	applyFence(t, c)
	poll := &pb.PollChangesRequest{WorkspaceId: workspace.GetId(), AfterGeneration: 1, FenceIndex: new(c.GetIndex())}
	require.NoError(t, restoredRows.Commit(pebble.NoSync))
	c.Restart()
	_, _, err = c.GetView().ReadChanges(poll, state.MaxChangePageLength)
	require.True(t, apierror.HasCode(err, apierror.BaseExpired), "%v", err)
}

// adoptRows returns a batch that restores the current rows.
func adoptRows(t *testing.T, c *statetest.Cluster) *pebble.Batch {
	restoredRows := c.DB.NewBatch()
	t.Cleanup(func() { require.NoError(t, restoredRows.Close()) })
	require.NoError(t, c.GetView().VisitRows(func(key, value []byte) error {
		adopted, err := state.AdoptRow(key, value, c.GetIndex(), func(record *pb.Pack) (*pb.Pack, error) { return record, nil })
		return errors.Join(err, restoredRows.Set(key, adopted, nil))
	}))
	return restoredRows
}

// Every commit has the same content, number and wall time.
func TestGenerationIDDiffersBetweenWorkspacesAndHistories(t *testing.T) {
	generationIDs, workspaceIDs := map[string]bool{}, [][]byte{statetest.NewID(), statetest.NewID()}
	for nonce := range uint64(2) {
		c := statetest.New(t)
		batch := c.DB.NewIndexedBatch()
		require.NoError(t, c.Machine.FenceHoldings(batch, c.GetIndex(), nonce+1))
		require.NoError(t, errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
		for index, name := range []string{"a", "b"} {
			generation := c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: name, WorkspaceId: workspaceIDs[index]})).GetGeneration()
			require.Zero(t, generation.GetTimeNs())
			generationIDs[string(generation.GetGenerationId())] = true
		}
	}
	require.Len(t, generationIDs, 4)
}
