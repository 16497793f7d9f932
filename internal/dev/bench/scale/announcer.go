package scale

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// These intervals are those of package peer.
const (
	minAnnounceInterval = 20 * time.Millisecond
	heartbeatInterval   = 5 * time.Second
)

// An announcer causes the tracker load of an executor that has workspaces on every tracker:
// one call for each newly cached generation, and a heartbeat to each tracker that got no call.
type announcer struct {
	httpClient *http.Client
	members    []*pb.Member
	changed    chan struct{}

	mutex sync.Mutex
	// unsent is by member ID.
	unsent map[uint64][]*pb.Holding
}

func newAnnouncer(httpClient *http.Client, members []*pb.Member) *announcer {
	return &announcer{
		httpClient: httpClient, members: members, changed: make(chan struct{}, 1), unsent: map[uint64][]*pb.Holding{},
	}
}

func (a *announcer) addHolding(workspaceID id.Workspace, generation uint64) {
	memberID := packclient.RankMembers(a.members, workspaceID.Bytes())[0].GetId()
	a.mutex.Lock()
	a.unsent[memberID] = append(a.unsent[memberID], &pb.Holding{WorkspaceId: workspaceID.Bytes(), Generation: generation, Complete: true})
	a.mutex.Unlock()
	select {
	case a.changed <- struct{}{}:
	default:
	}
}

func (a *announcer) run(ctx context.Context) {
	caller := &pb.TrackerCaller{Session: rand.Uint64()}
	trackers, sentTimes := make([]pbconnect.TrackerServiceClient, len(a.members)), make([]time.Time, len(a.members))
	for index, member := range a.members {
		trackers[index] = storageclient.NewTrackerClient(a.httpClient, member.GetAddress())
	}
	for delay := rand.N(time.Second); sleep(ctx, delay) == nil; delay = minAnnounceInterval {
		for index, member := range a.members {
			a.mutex.Lock()
			holdings := a.unsent[member.GetId()]
			delete(a.unsent, member.GetId())
			a.mutex.Unlock()
			if len(holdings) > 0 || time.Since(sentTimes[index]) >= heartbeatInterval {
				caller.Sequence++
				// No simulated executor reads a tracker, so a lost announcement has no effect.
				_, _ = trackers[index].Announce(ctx, &pb.AnnounceRequest{Caller: caller, Full: sentTimes[index].IsZero(), Holdings: holdings})
				sentTimes[index] = time.Now()
			}
		}
		select {
		case <-ctx.Done():
		case <-a.changed:
		case <-time.After(time.Second):
		}
	}
}
