package peer

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

func TestOnlyTimeWithABacklogMakesARelaySlow(t *testing.T) {
	const batchTimeout = 20 * time.Millisecond
	c, err := cache.Open(cache.Config{Directory: t.TempDir()})
	require.NoError(t, err)
	workspace, err := c.Acquire(id.New[id.Workspace]())
	require.NoError(t, err)
	defer workspace.Release()

	readHeartbeats := func(isStarved bool) error {
		server := httptest.NewTLSServer(connect.NewServerStreamHandlerSimple(pbconnect.PeerServiceReadPeerChunksProcedure,
			func(_ context.Context, _ *pb.ReadPeerChunksRequest, stream *connect.ServerStream[pb.PeerFrame]) error {
				// With a backlog, the stream continues until the client cancels it.
				for count := 0; count < 10 || !isStarved; count++ {
					time.Sleep(batchTimeout)
					if err := stream.Send(&pb.PeerFrame{Starved: isStarved}); err != nil {
						return err
					}
				}
				return nil
			}))
		defer server.Close()
		network := &Network{config: Config{Timeout: batchTimeout, StallTimeout: time.Minute}, peerClient: server.Client()}
		network.peers, _ = lru.New[string, pbconnect.PeerServiceClient](1)
		download := &Download{workspace: workspace, transfer: &transfer{network: network, rank: 1, ranked: make(chan struct{})}}
		close(download.transfer.ranked)
		return download.ReadChunks(t.Context(), ChunkRequest{Source: &pb.PeerSource{Address: server.Listener.Addr().String()}, WaitsForRelay: true}, nil)
	}
	require.NoError(t, readHeartbeats(true))
	require.ErrorIs(t, readHeartbeats(false), errSlow)
}

func TestRequestsToAPeerShareItsClient(t *testing.T) {
	network := &Network{}
	network.peers, _ = lru.New[string, pbconnect.PeerServiceClient](peerCacheLength)
	first := network.getPeer(&pb.PeerSource{Address: "first:1"})
	require.NotSame(t, first, network.getPeer(&pb.PeerSource{Address: "second:1"}))
	require.Same(t, first, network.getPeer(&pb.PeerSource{Address: "first:1"}))
}
