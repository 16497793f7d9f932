package storage

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestLargeCommitsOfAWorkspaceWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newService(Config{}, nil, nil, nil, nil)
		s.applyBudget = newApplyBudget(func(func(*state.View) error) error { return nil }, nil)
		admit := func(workspace id.Workspace, payload *pb.Payload) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return s.admitCommand(ctx, statetest.NewCommand(&pb.Commit{WorkspaceId: workspace.Bytes(), Payload: payload}))
		}
		var finish func()
		for index := range maxLargeCommits {
			var err error
			finish, err = admit(id.Workspace{1}, &pb.Payload{Delta: statetest.NewDelta(fmt.Sprint(strings.Repeat("d/", 2000), index, "="))})
			require.NoError(t, err)
		}
		staged := &pb.Payload{StageId: statetest.NewID()}
		_, err := admit(id.Workspace{1}, staged)
		require.True(t, apierror.HasCode(err, apierror.Busy), err)
		_, err = admit(id.Workspace{1}, &pb.Payload{Delta: statetest.NewDelta("small=")})
		require.NoError(t, err)
		_, err = admit(id.Workspace{2}, staged)
		require.NoError(t, err)
		finish()
		_, err = admit(id.Workspace{1}, staged)
		require.NoError(t, err)
	})
}
