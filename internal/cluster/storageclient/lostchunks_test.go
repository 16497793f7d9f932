package storageclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestMountDiscoversALossUnderALeaderOfAnEarlierRelease(t *testing.T) {
	cluster := startFakeCluster(t, nil)
	cluster.client.membershipIndex = 9 // A stale membership would start a poll of a random node.
	openMount := func() {
		_, err := cluster.client.Submit(t.Context(), &pb.Command{Operation: &pb.Command_OpenMount{OpenMount: &pb.OpenMount{}}})
		require.NoError(t, err)
	}
	cluster.membershipChangeIndex.Store(9)
	openMount()
	openMount()
	require.False(t, cluster.client.MayHaveLostChunks())
	require.EqualValues(t, 3, cluster.linearizablePollCount.Load(), "one poll of each node")

	cluster.membershipChangeIndex.Store(8) // declare-lost can shorten the log.
	cluster.lossReporterID.Store(3)
	openMount()
	require.True(t, cluster.client.MayHaveLostChunks())
}

func TestMountRepeatsAFailedLossPoll(t *testing.T) {
	cluster := startFakeCluster(t, nil)
	cluster.client.membershipIndex = 9 // A stale membership would start a poll of a random node.
	cluster.membershipChangeIndex.Store(9)
	cluster.lossReporterID.Store(3)
	for _, refuserID := range []uint64{3, 0} {
		cluster.pollRefuserID.Store(refuserID)
		_, err := cluster.client.Submit(t.Context(), &pb.Command{Operation: &pb.Command_OpenMount{OpenMount: &pb.OpenMount{}}})
		require.NoError(t, err)
		require.Equal(t, refuserID == 0, cluster.client.MayHaveLostChunks())
	}
}

func TestOnlyTheFirstMountWaitsForASilentNode(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, nil)
	cluster.client.membershipIndex = 9 // A stale membership would start a poll of a random node.
	cluster.membershipChangeIndex.Store(9)
	cluster.lossReporterID.Store(3)
	cluster.silentID.Store(3)
	measureMount := func() time.Duration {
		start := time.Now()
		_, err := cluster.client.Submit(t.Context(), &pb.Command{Operation: &pb.Command_OpenMount{OpenMount: &pb.OpenMount{}}})
		require.NoError(t, err)
		return time.Since(start)
	}
	require.Greater(t, measureMount(), defaultLossProbeTimeout)
	require.Less(t, measureMount()+measureMount(), pollTimeout)
	require.False(t, cluster.client.MayHaveLostChunks())

	cluster.silentID.Store(0)
	cluster.client.lossProbeTimeout = pollTimeout // The result must not depend on the machine's load.
	measureMount()
	require.True(t, cluster.client.MayHaveLostChunks(), "the first mount after the node resumes discovers the loss")
}
