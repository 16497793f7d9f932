package state_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestRecordedCommitRefersToItsGeneration(t *testing.T) {
	t.Parallel()
	c := statetest.New(t)
	workspaceID := c.Create("w", "a=1")
	mount := c.Open("w", 0)
	commit := mount.NewCommit(statetest.NewDelta("a=2"))
	commit.GetCommit().Author, commit.GetCommit().Message = strings.Repeat("author", 20), "message"
	first := c.Accept(commit)
	require.Less(t, len(c.ReadRecords()["sR"+string(commit.RequestId)]), 50)

	c.Accept(statetest.NewCommand(&pb.SetTag{Workspace: "w", Name: "tag"}))
	c.Commit("w", statetest.NewDelta("a=3"))
	repeated := c.Accept(commit)
	repeated.Index = first.Index
	require.True(t, proto.Equal(first, repeated), "the first result is %v, and the repeat's is %v", first, repeated)

	c.Accept(statetest.NewCommand(&pb.SetTag{Workspace: "w", Name: "tag", Delete: true}))
	c.Close(mount)
	c.Advance(state.DefaultRetention)
	c.Accept(statetest.NewCommand(&pb.ExpireGenerations{WorkspaceId: workspaceID, Generations: []uint64{2}}))
	expected := &pb.GenerationInfo{Generation: 2, GenerationId: first.Generation.GenerationId}
	require.True(t, proto.Equal(expected, c.Accept(commit).Generation), "an unacknowledged result must outlast its generation")
}

func TestAcknowledgedRefusalLastsOnlyForTheRequestWindow(t *testing.T) {
	t.Parallel()
	c := statetest.New(t)
	c.Create("w", "a=1")
	winner, loser := c.Open("w", 0), c.Open("w", 0)
	accepted, refused := winner.NewCommit(statetest.NewDelta("a=2")), loser.NewCommit(statetest.NewDelta("a=3"))
	c.Accept(accepted)
	require.EqualValues(t, apierror.Conflict, c.Apply(refused).Error.GetCode())
	renew := func(liveIDs ...[]byte) {
		c.Accept(statetest.NewCommand(&pb.RenewSession{ObservedIndex: c.GetIndex(), LiveIds: liveIDs}))
		c.Advance(state.RequestWindow + time.Second)
	}
	renew(loser.ID, refused.RequestId)
	require.EqualValues(t, apierror.Conflict, c.Apply(refused).Error.GetCode())
	renew(loser.ID)
	require.EqualValues(t, apierror.RequestExpired, c.Apply(refused).Error.GetCode())
	require.EqualValues(t, 2, c.Accept(accepted).Generation.GetGeneration(), "an executor with an older disk must find its commit")
}
