package peer

import (
	"bytes"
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

func TestFramesAreCompressedForSlowLinksAndRelays(t *testing.T) {
	holderRequest, relayRequest := &pb.ReadPeerChunksRequest{}, &pb.ReadPeerChunksRequest{Rank: 2}
	uncapped, capped := server{&Network{}}, server{&Network{config: Config{UploadRateLimit: 1 << 30}}}
	require.False(t, uncapped.shouldCompress(holderRequest, minUncompressedRate))
	require.True(t, uncapped.shouldCompress(holderRequest, minUncompressedRate-1))
	require.True(t, uncapped.shouldCompress(relayRequest, minUncompressedRate))
	require.True(t, capped.shouldCompress(holderRequest, minUncompressedRate))
}

func TestFrameIsCompressedOnceAndOnlyOnRequest(t *testing.T) {
	c, err := cache.Open(cache.Config{Directory: t.TempDir()})
	require.NoError(t, err)
	workspace, err := c.Acquire(id.New[id.Workspace]())
	require.NoError(t, err)
	defer workspace.Release()
	var refs []chunk.Ref
	var contents []chunk.Content
	for _, text := range []string{"ab", "cd", "missing"} {
		data := bytes.Repeat([]byte(text), chunk.MaxSize/2)[:chunk.MaxSize/2]
		hash := chunk.ComputeHash(data)
		contents, refs = append(contents, chunk.Content{Hash: hash, Data: data}), append(refs, chunk.Ref{Hash: hash, Size: len(data)})
	}
	writer, err := workspace.NewWriter(refs[:2])
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, writer.Put(contents[:2]...))
	s := server{&Network{}}
	s.frames, err = lru.New[chunk.Hash, []byte](1)
	require.NoError(t, err)

	hashes := []chunk.Hash{refs[0].Hash, refs[1].Hash, refs[2].Hash}
	for step, expected := range []struct {
		chunkCount                int
		isRequested, isCompressed bool
	}{{3, false, false}, {3, true, true}, {3, false, false}, {2, false, false}, {2, true, true}, {2, false, true}} {
		frame := s.buildFrame(t.Context(), workspace, hashes[:expected.chunkCount], expected.isRequested)
		require.Equal(t, expected.isCompressed, len(frame.GetData()) < chunk.MaxSize, "step %d", step)
		decoded, err := decodeFrame(frame.PeerFrame, refs[:expected.chunkCount], nil)
		require.NoError(t, err)
		require.Equal(t, contents[:2], decoded)
		clear(frame.buffer) // The cached frame must not be in a buffer that the pool reuses.
	}
	require.Empty(t, s.buildFrame(t.Context(), workspace, hashes[2:], false).GetData())
}
