package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestLargestSettingsOfTheVotersApply(t *testing.T) {
	c := statetest.New(t)
	// tick is a leader's Tick, and returns the retention and the lease TTL after it, in hours.
	tick := func(memberID uint64, retentionHours, leaseHours int64) [2]int64 {
		hour := int64(time.Hour)
		settings := &pb.MemberSettings{MemberId: memberID, RetentionNs: retentionHours * hour, LeaseTtlNs: leaseHours * hour}
		c.Accept(statetest.NewCommand(&pb.Tick{MemberSettings: []*pb.MemberSettings{settings}}))
		global, err := c.GetView().GetGlobal()
		require.NoError(t, err)
		return [2]int64{global.RetentionNs / hour, global.LeaseTtlNs / hour}
	}
	require.Equal(t, [2]int64{9, 9}, tick(1, 9, 9), "an empty cluster takes the first leader's settings")
	c.Create("w")
	require.Equal(t, [2]int64{9, 9}, tick(2, 1, 1))
	require.Equal(t, [2]int64{9, 9}, tick(1, 5, 2), "member 3 has never reported")
	require.Equal(t, [2]int64{5, 4}, tick(3, 3, 4))
	c.Restart()
	require.Equal(t, [2]int64{5, 4}, tick(2, 1, 1), "the others count while they are silent")

	c.Membership.Members = append(c.Membership.Members[1:], &pb.Member{Id: 4, Status: pb.MemberStatus_MEMBER_STATUS_JOINING})
	require.Equal(t, [2]int64{3, 4}, tick(4, 8, 8), "neither a removed nor a joining member counts")
	c.Membership.Members[2].Status = pb.MemberStatus_MEMBER_STATUS_VOTER
	require.Equal(t, [2]int64{8, 8}, tick(2, 1, 1))
}
