package peer

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

func TestRelayThatWaitsForItsSourceSendsStarvedHeartbeats(t *testing.T) {
	c, err := cache.Open(cache.Config{Directory: t.TempDir()})
	require.NoError(t, err)
	workspace, err := c.Acquire(id.New[id.Workspace]())
	require.NoError(t, err)
	defer workspace.Release()
	// The relay's own download never delivers the chunk.
	own := &transfer{rank: 1, ranked: make(chan struct{}), downloads: map[*Download]struct{}{{done: make(chan struct{})}: {}}}
	close(own.ranked)
	relay := &Network{
		config:      Config{Address: "relay", Cache: c, WaitForQuiet: func(context.Context) {}},
		uploadSlots: semaphore.NewWeighted(1), uploadLimiter: rate.NewLimiter(rate.Inf, 0), transfers: map[id.Workspace]*transfer{workspace.ID(): own},
	}
	own.network = relay
	relay.frames, err = lru.New[chunk.Hash, []byte](1)
	require.NoError(t, err)
	_, handler := pbconnect.NewPeerServiceHandler(server{relay})
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), controllerKey{}, http.NewResponseController(writer))))
	}))
	defer listener.Close()

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	hash := chunk.ComputeHash([]byte("missing"))
	request := &pb.ReadPeerChunksRequest{WorkspaceId: workspace.ID().Bytes(), Rank: 2, Hashes: hash[:], FrameLengths: []uint32{1}}
	stream, err := pbconnect.NewPeerServiceClient(listener.Client(), listener.URL).ReadPeerChunks(ctx, request)
	require.NoError(t, err)
	require.True(t, stream.Receive(), stream.Err())
	require.Empty(t, stream.Msg().GetData())
	require.True(t, stream.Msg().GetStarved())
}
