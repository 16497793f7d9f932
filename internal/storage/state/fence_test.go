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

func TestFenceChangesNothingAtVersion1(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	batch := c.DB.NewIndexedBatch()
	defer batch.Close()
	require.NoError(t, c.Machine.FenceHoldings(batch, c.GetIndex()+1))
	require.True(t, batch.Empty(), "a replica of the first release writes nothing for this entry")
}

func applyFence(t *testing.T, c *statetest.Cluster) {
	c.Advance(time.Second)
	batch := c.DB.NewIndexedBatch()
	require.NoError(t, c.Machine.FenceHoldings(batch, c.GetIndex()))
	require.NoError(t, errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
}

func TestPurgesSinceTheNextFenceAreListedAgain(t *testing.T) {
	c := statetest.New(t)
	for _, name := range []string{"before", "between", "after"} {
		if name != "before" {
			applyFence(t, c)
		}
		c.Create(name)
		finishPurge(t, c, name, 0)
	}
	response, err := c.GetView().ListPurges(&pb.ListPurgesRequest{AfterIndex: c.GetIndex() + 100, FenceIndex: new(uint64(0))})
	require.NoError(t, err)
	require.False(t, response.IsIncomplete)
	require.Len(t, response.Purges, 2)
	for index, name := range []string{"between", "after"} {
		require.Equal(t, name, response.Purges[index].Name)
		require.NotZero(t, response.Purges[index].FenceIndex)
	}
}

func TestPurgeBetweenTwoFencesIsListedAtVersion2(t *testing.T) {
	c := newClusterAtVersion2(t)
	listPurges := func(request *pb.ListPurgesRequest) []*pb.PurgeRecord {
		response, err := c.GetView().ListPurges(request)
		require.NoError(t, err)
		require.False(t, response.IsIncomplete)
		return response.Purges
	}
	for _, name := range []string{"unrecorded", "recorded"} {
		c.Create(name)
		finishPurge(t, c, name, 0)
	}
	erased := listPurges(&pb.ListPurgesRequest{})
	applyFence(t, c)
	c.Create("between")
	finishPurge(t, c, "between", 0)
	applyFence(t, c)
	lost := listPurges(&pb.ListPurgesRequest{})[2]
	lost.FinishClock++ // The lost log had another purge at the same index.
	listed := &pb.ListedPurges{AfterIndex: erased[0].FinishIndex, Purges: []*pb.PurgeRecord{erased[1], lost}}
	purges := listPurges(&pb.ListPurgesRequest{AfterIndex: lost.FinishIndex, FenceIndex: new(uint64(0)), Listed: listed})
	require.Len(t, purges, 1)
	require.Equal(t, "between", purges[0].Name)
	require.NotZero(t, purges[0].FenceIndex)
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
	_, err = c.GetView().ReadChanges(poll)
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
