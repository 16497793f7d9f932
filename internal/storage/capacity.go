package storage

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/storage/slowleader"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// followerGracePeriod is how long a leader waits for further measurements once it has a quorum of them.
const followerGracePeriod = 100 * time.Millisecond

func (s *service) MeasureCapacity(ctx context.Context, request *pb.MeasureCapacityRequest) (*pb.NodeCapacity, error) {
	if peer := transport.GetPeer(ctx); peer.Role != identity.Storage {
		return nil, apierror.New(apierror.PermissionDenied, "only a storage node may request a measurement, and %q has role %q", peer.Name, peer.Role)
	}
	if err := s.checkCaughtUp(); err != nil {
		return nil, markUnavailable(err)
	}
	if s.isDiskFull.Load() {
		return nil, s.newDiskFullError()
	}
	return capacityGroup{s}.measureWithLoad(ctx, min(max(request.GetLoadBytes(), 0), slowleader.MaxLoadBytes)), nil
}

// capacityGroup is the slowleader.Group of this node.
type capacityGroup struct{ *service }

func (g capacityGroup) IsLeader() bool { return g.replica.Status().IsLeader }

func (g capacityGroup) listOtherVoters() []*pb.Member {
	return slices.DeleteFunc(slices.Clone(g.replica.GetMembership().GetMembers()), func(member *pb.Member) bool {
		return member.GetId() == g.replica.nodeID || member.GetStatus() == pb.MemberStatus_MEMBER_STATUS_JOINING
	})
}

func (g capacityGroup) GetQuorum() int { return (len(g.listOtherVoters())+1)/2 + 1 }

func (g capacityGroup) newClient(member *pb.Member) pbconnect.StorageServiceClient {
	return pbconnect.NewStorageServiceClient(g.unpacedClient, "https://"+member.GetAddress(), connect.WithAcceptCompression("gzip", nil, nil))
}

func (g capacityGroup) CountSentBytes() int64 { return g.pacer.CountSentBytes() }

func (g capacityGroup) MeasureSelf(ctx context.Context) *pb.NodeCapacity {
	return g.measureWithLoad(ctx, 0)
}

// measureWithLoad spreads loadBytes over as many echoes as the measurement waits for.
func (g capacityGroup) measureWithLoad(ctx context.Context, loadBytes int64) *pb.NodeCapacity {
	request := &pb.GetNodeStatusRequest{Padding: make([]byte, slowleader.EchoBytes), Load: make([]byte, loadBytes/int64(max(g.GetQuorum()-1, 1)))}
	var echoes []slowleader.Echo
	for _, member := range g.listOtherVoters() {
		echoes = append(echoes, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), memberProbeTimeout)
			defer cancel()
			_, err := g.newClient(member).GetNodeStatus(ctx, request)
			return err
		})
	}
	return slowleader.Measure(ctx, echoes, g.GetQuorum()-1)
}

func (g capacityGroup) MeasureFollowers(ctx context.Context, loadBytes int64) map[uint64]*pb.NodeCapacity {
	ctx, cancel := context.WithTimeout(ctx, memberProbeTimeout)
	defer cancel()
	capacities := map[uint64]*pb.NodeCapacity{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range g.listOtherVoters() {
		calls.Go(func() {
			if capacity, err := g.newClient(member).MeasureCapacity(ctx, &pb.MeasureCapacityRequest{LoadBytes: loadBytes}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				if capacities[member.GetId()] = capacity; len(capacities) == g.GetQuorum() {
					time.AfterFunc(followerGracePeriod, cancel)
				}
			}
		})
	}
	calls.Wait()
	return capacities
}

func (g capacityGroup) HandOverTo(ctx context.Context, ids []uint64) {
	var excludedIDs []uint64
	for _, member := range g.listOtherVoters() {
		if !slices.Contains(ids, member.GetId()) {
			excludedIDs = append(excludedIDs, member.GetId())
		}
	}
	g.replica.GiveUpLeadership(ctx, excludedIDs...)
}
