package state_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestWatchContinuesAfterARestoreLowersTheFenceIndex(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "a=1")
	workspace, err := c.GetView().GetWorkspace(&pb.GetWorkspaceRequest{Workspace: "w"})
	require.NoError(t, err)
	restoredRows := c.DB.NewBatch()
	defer restoredRows.Close()
	require.NoError(t, c.GetView().VisitRows(func(key, value []byte) error {
		adopted, err := state.AdoptRow(key, value, func(record *pb.Pack) (*pb.Pack, error) { return record, nil })
		return errors.Join(err, restoredRows.Set(key, adopted, nil))
	}))
	applyFence(t, c)
	poll := &pb.PollChangesRequest{WorkspaceId: workspace.GetId(), AfterGeneration: 1, FenceIndex: new(c.GetIndex())}
	require.NoError(t, restoredRows.Commit(pebble.NoSync))
	c.Restart()
	expectedfailure.Run(t, "restore-lowers-the-fence-index", `^the watch continues`, func() error {
		_, err := c.GetView().ReadChanges(poll)
		if err == nil {
			return errors.New("the watch continues across the restore")
		}
		require.True(t, apierror.HasCode(err, apierror.BaseExpired), "%v", err)
		return nil
	})
}
