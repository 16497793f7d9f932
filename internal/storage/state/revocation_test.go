package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func listRevokedNames(t *testing.T, c *statetest.Cluster) []string {
	_, names, err := c.GetView().ListRevokedNames(c.Membership.GetClusterId(), 0)
	require.NoError(t, err)
	return names
}

func TestRevocationReleasesAndForgetsASession(t *testing.T) {
	c := statetest.New(t)
	c.Create("workspace")
	for range 300 {
		c.Open("workspace", 0)
	}
	accepted := c.Open("workspace", 0).NewCommit(statetest.NewDelta("file=content"))
	c.Accept(accepted)
	revocation := statetest.NewCommand(&pb.RevokeIdentity{Name: accepted.Session})
	revocation.Session = "administrator"
	require.True(t, c.Step(revocation).GetInProgress(), "one entry releases a bounded number of mounts")
	c.Accept(revocation)

	require.EqualValues(t, 2, c.Accept(accepted).GetGeneration().GetGeneration(), "a recorded result stands")
	late := statetest.NewCommand(&pb.OpenMount{MountId: statetest.NewID(), Workspace: "workspace"})
	require.EqualValues(t, apierror.PermissionDenied, c.Apply(late).GetError().GetCode())

	tick := statetest.NewCommand(&pb.Tick{KeepSettings: true})
	tick.Session, tick.ElapsedNs = "administrator", int64(2*state.DefaultRetention)
	c.Accept(tick)
	for _, table := range []string{"M", "H", "n", "S", "A", "R"} {
		require.Zero(t, c.CountRecords()[table], "table %s", table)
	}
}

func TestRemovedMemberIsRevokedOnlyInItsOwnCluster(t *testing.T) {
	c := statetest.New(t)
	for index, member := range c.Membership.Members {
		member.Name = []string{"first", "second", "third"}[index]
	}
	c.Advance(time.Second)
	c.Membership.Members = c.Membership.Members[:2]
	c.Advance(time.Second)
	require.Equal(t, []string{"third#0", "third#3"}, listRevokedNames(t, c))

	c.Membership.ClusterId, c.Membership.Members = "restored", c.Membership.Members[:1]
	c.Advance(time.Second)
	require.Empty(t, listRevokedNames(t, c))
}

func TestVersion2RevokesTheNameOfARemovedMember(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	for index, member := range c.Membership.Members {
		member.Name = []string{"first", "second", "third"}[index]
	}
	c.Accept(statetest.NewCommand(&pb.RaiseFormatVersion{Version: format.StateVersion2, PolledMemberIds: []uint64{1, 2, 3}, DigestKey: statetest.DigestKey[:]}))
	c.Advance(time.Second)
	c.Membership.Members = c.Membership.Members[:2]
	c.Advance(time.Second)
	c.RaiseFormatVersion()
	c.Advance(time.Second)
	require.Equal(t, []string{"third"}, listRevokedNames(t, c))
}
