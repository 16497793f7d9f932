package storageclient

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/integration"
)

// fakeCluster has three nodes in distinct zones. The client is in the zone of node 1.
type fakeCluster struct {
	leaderID atomic.Uint64
	// silentID accepts requests and never answers.
	silentID      atomic.Uint64
	proposalCount atomic.Int64
	pollCount     atomic.Int64
	onPropose     func(ctx context.Context) (*pb.Result, error)
	stops         []context.CancelFunc
	client        *Client

	membershipChangeIndex atomic.Uint64
}

type fakeNode struct {
	pbconnect.UnimplementedStorageServiceHandler
	cluster *fakeCluster
	nodeID  uint64
}

func (n fakeNode) waitIfSilent(ctx context.Context) error {
	if n.cluster.silentID.Load() == n.nodeID {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (n fakeNode) GetNodeStatus(ctx context.Context, request *pb.GetNodeStatusRequest) (*pb.GetNodeStatusResponse, error) {
	if len(request.GetPadding()) == 0 { // A probe of a slow call's route is no poll.
		n.cluster.pollCount.Add(1)
	}
	for start := time.Now(); request.GetKnownLeaderId() == n.cluster.leaderID.Load() && time.Since(start) < LongPollPeriod; {
		time.Sleep(time.Millisecond)
	}
	leaderID := n.cluster.leaderID.Load()
	status := &pb.NodeStatus{State: "ready"}
	response := &pb.GetNodeStatusResponse{LeaderId: leaderID, Term: leaderID, Node: status}
	return response, n.waitIfSilent(ctx)
}

func (n fakeNode) ReadManifest(ctx context.Context, _ *pb.ReadManifestRequest, stream *connect.ServerStream[pb.ManifestPage]) error {
	if err := n.waitIfSilent(ctx); err != nil {
		return err
	}
	_ = stream.Send(&pb.ManifestPage{Entries: []*pb.Entry{{Size: 1}}})
	if n.nodeID == 2 {
		panic(http.ErrAbortHandler)
	}
	return stream.Send(&pb.ManifestPage{Entries: []*pb.Entry{{Size: 2}}})
}

func (n fakeNode) Propose(ctx context.Context, _ *pb.ProposeRequest) (*pb.ProposeResponse, error) {
	if err := n.waitIfSilent(ctx); err != nil {
		return nil, err
	}
	if leaderID := n.cluster.leaderID.Load(); leaderID != n.nodeID {
		return nil, &apierror.Error{Code: apierror.NotLeader, LeaderID: leaderID}
	}
	n.cluster.proposalCount.Add(1)
	if n.cluster.onPropose == nil {
		return &pb.ProposeResponse{Result: &pb.Result{Index: n.nodeID}, MembershipChangeIndex: n.cluster.membershipChangeIndex.Load()}, nil
	}
	result, err := n.cluster.onPropose(ctx)
	return &pb.ProposeResponse{Result: result}, err
}

func startFakeCluster(t *testing.T, onPropose func(context.Context) (*pb.Result, error)) *fakeCluster {
	authority, err := identity.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	issue := func(role identity.Role) *identity.Identity {
		directory := t.TempDir()
		require.NoError(t, authority.Issue(directory, identity.Subject{Name: "node", Role: role, Zone: "z1"}, time.Hour))
		loaded, err := identity.Load(directory)
		require.NoError(t, err)
		return loaded
	}
	cluster, membership := &fakeCluster{onPropose: onPropose}, &pb.Membership{}
	cluster.leaderID.Store(2)
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		membership.Members = append(membership.Members, &pb.Member{
			Id: nodeID, Name: fmt.Sprint("s", nodeID), Zone: fmt.Sprint("z", nodeID), Address: listener.Addr().String(),
		})
		_, handler := pbconnect.NewStorageServiceHandler(fakeNode{cluster: cluster, nodeID: nodeID}, apierror.WithInterceptor())
		ctx, cancel := context.WithCancel(t.Context())
		self, done := issue(identity.Storage), make(chan struct{})
		go func() {
			defer close(done)
			_ = transport.Serve(ctx, listener, self, handler)
		}()
		stop := func() { cancel(); <-done }
		cluster.stops = append(cluster.stops, stop)
		t.Cleanup(stop)
	}
	self := issue(identity.Executor)
	require.NoError(t, identity.WriteMembership(self.Directory, membership))
	cluster.client, err = New(self, transport.NewClient(self, identity.Storage))
	require.NoError(t, err)
	cluster.client.formatVersion = format.NewestStateVersion
	return cluster
}

func TestProposeFollowsTheLeader(t *testing.T) {
	cluster := startFakeCluster(t, nil)
	result, err := cluster.client.Submit(t.Context(), &pb.Command{})
	require.NoError(t, err)
	require.EqualValues(t, 2, result.GetIndex())

	cluster.silentID.Store(2)
	cluster.leaderID.Store(3)
	result, err = cluster.client.Submit(t.Context(), &pb.Command{})
	require.NoError(t, err)
	require.EqualValues(t, 3, result.GetIndex())
	require.EqualValues(t, 2, cluster.proposalCount.Load())
}

func TestSlowLeaderCausesOneLongPollPerFollower(t *testing.T) {
	cluster := startFakeCluster(t, func(context.Context) (*pb.Result, error) {
		time.Sleep(10 * minPollInterval)
		return &pb.Result{}, nil
	})
	// Refresh hedges, and a hedge that arrived late would count as a poll.
	_, err := cluster.client.getNodeStatus(t.Context(), cluster.client.nodes[0].api, &pb.GetNodeStatusRequest{})
	require.NoError(t, err)
	pollCount, start := cluster.pollCount.Load(), time.Now()
	_, err = cluster.client.Submit(t.Context(), &pb.Command{})
	require.NoError(t, err)
	require.LessOrEqual(t, cluster.pollCount.Load()-pollCount, 2*int64(1+time.Since(start)/LongPollPeriod))
}

func TestOnlyAnUnsentCommandIsUnavailable(t *testing.T) {
	submit := func(cluster *fakeCluster) apierror.Code {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		_, err := cluster.client.Submit(ctx, &pb.Command{})
		require.Error(t, err)
		return apierror.From(err).Code
	}
	stopped := startFakeCluster(t, nil)
	for _, stop := range stopped.stops {
		stop()
	}
	require.Equal(t, apierror.Unavailable, submit(stopped))

	// After a lost reply, not even a definite error is final.
	var lossy *fakeCluster
	lossy = startFakeCluster(t, func(context.Context) (*pb.Result, error) {
		if lossy.proposalCount.Load() == 1 {
			panic(http.ErrAbortHandler)
		}
		return nil, apierror.New(apierror.NoSpace, "full")
	})
	_, err := lossy.client.Submit(t.Context(), &pb.Command{})
	require.Equal(t, apierror.OutcomeUnknown, apierror.From(err).Code)
	_, err = lossy.client.Submit(t.Context(), &pb.Command{})
	require.Equal(t, apierror.NoSpace, apierror.From(err).Code)
}

func TestSubmitContinuesAndRenewsExpiredIDs(t *testing.T) {
	results := make(chan *pb.Result, 3)
	results <- &pb.Result{Error: &pb.Error{Code: string(apierror.RequestExpired)}, Clock: 99}
	results <- &pb.Result{InProgress: true}
	results <- &pb.Result{Error: &pb.Error{Code: string(apierror.Conflict)}, Index: 7}
	cluster := startFakeCluster(t, func(context.Context) (*pb.Result, error) { return <-results, nil })
	command := &pb.Command{}
	result, err := cluster.client.Submit(t.Context(), command)
	require.True(t, apierror.HasCode(err, apierror.Conflict))
	require.EqualValues(t, 7, result.GetIndex())
	require.EqualValues(t, 99, command.GetIssuedClock())
}

func TestReadSurvivesASilentNodeAndABrokenStream(t *testing.T) {
	integration.RequireTag(t)
	for range 4 {
		cluster := startFakeCluster(t, nil)
		cluster.silentID.Store(1)
		page, err := cluster.client.ReadManifest(t.Context(), &pb.ReadManifestRequest{})
		require.NoError(t, err)
		require.Len(t, page.GetEntries(), 2)
	}
}

func TestClusterStatusNeedsNoQuorum(t *testing.T) {
	cluster := startFakeCluster(t, nil)
	cluster.stops[1]()
	cluster.stops[2]()
	status, err := cluster.client.GetClusterStatus(t.Context())
	require.NoError(t, err)
	require.Empty(t, status.GetLeader())
	require.Equal(t, "ready", status.GetNodes()[0].GetState())
	require.Equal(t, "unreachable", status.GetNodes()[1].GetState())
}
