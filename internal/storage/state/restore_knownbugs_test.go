package state_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestWatchContinuesAfterARestoreKeepsTheFenceIndex(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "a=1")
	workspace, err := c.GetView().GetWorkspace(&pb.GetWorkspaceRequest{Workspace: "w"})
	require.NoError(t, err)
	firstRestore, secondRestore := adoptRows(t, c), adoptRows(t, c)
	require.NoError(t, firstRestore.Commit(pebble.NoSync))
	c.Restart()
	global, err := c.GetView().GetGlobal()
	require.NoError(t, err)
	require.NotZero(t, global.GetFenceIndex())
	poll := &pb.PollChangesRequest{WorkspaceId: workspace.GetId(), AfterGeneration: 1, FenceIndex: new(global.GetFenceIndex())}
	require.NoError(t, secondRestore.Commit(pebble.NoSync))
	c.Restart()
	expectedfailure.Run(t, "second-restore-keeps-the-fence-index", `^the watch continues`, func() error {
		_, err := c.GetView().ReadChanges(poll)
		if err == nil {
			return errors.New("the watch continues across the second restore")
		}
		require.True(t, apierror.HasCode(err, apierror.BaseExpired), "%v", err)
		return nil
	})
}
