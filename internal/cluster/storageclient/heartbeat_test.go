package storageclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestHeartbeatReplacesInstanceReportsOnlyWhileTheLeaderConfirmsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, request := &Client{heartbeat: newHeartbeat()}, &pb.GetNodeStatusRequest{Instance: "a"}
		requireState := func(expected bool, changeCount int) {
			t.Helper()
			isSole, changes := c.IsSoleInstance()
			require.Equal(t, []any{expected, changeCount}, []any{isSole, len(changes)})
		}
		// A follower, an earlier release and a leader that knows another instance do not confirm. nil is a failure.
		for _, status := range []*pb.GetNodeStatusResponse{{}, nil} {
			c.heartbeat.instance = request.Instance
			c.heartbeat.recordResponse(request, &pb.GetNodeStatusResponse{IsSoleInstance: true})
			time.Sleep(MembershipPollPeriod)
			requireState(true, 0)
			c.heartbeat.recordResponse(request, status)
			requireState(false, 1)
			<-c.heartbeat.instanceChanges
		}
		c.heartbeat.instance = request.Instance
		time.Sleep(heartbeatTimeout)
		requireState(false, 0)
	})
}

func TestHeartbeatBringsThePurgeCounter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{heartbeat: newHeartbeat()} // It has no node to call.
		for _, step := range []struct {
			purgeIndex  uint64
			changeCount int
		}{{1, 1}, {1, 0}, {2, 1}} {
			c.heartbeat.recordResponse(nil, &pb.GetNodeStatusResponse{PurgeCounter: &pb.PurgeCounter{PurgeIndex: step.purgeIndex}})
			require.Len(t, c.GetPurgeCounterChanges(), step.changeCount)
			if step.changeCount > 0 {
				<-c.GetPurgeCounterChanges()
			}
			time.Sleep(MembershipPollPeriod)
			counter, err := c.GetPurgeCounter(t.Context())
			require.NoError(t, err)
			require.Equal(t, step.purgeIndex, counter.GetPurgeIndex())
		}
	})
}
