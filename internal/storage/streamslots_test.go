package storage

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestStalledStreamsGiveUpTheirSlots(t *testing.T) {
	t.Parallel()
	const procedure = "/test.Service/Read"
	slots, ended := newStreamSlots(1), make(chan error, 3)
	page := &pb.PeerFrame{Data: make([]byte, 1<<20)}
	server := httptest.NewServer(withResponseController(connect.NewServerStreamHandlerSimple(procedure,
		func(ctx context.Context, _ *pb.PeerFrame, stream *connect.ServerStream[pb.PeerFrame]) error {
			slot, err := slots.acquire(ctx)
			if err != nil {
				return err
			}
			defer slot.release()
			for err == nil {
				err = sendPage(ctx, &slot, stream, page)
			}
			ended <- err
			return err
		})))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), pageTimeout*3/4) // No stream ends by pageTimeout meanwhile.
	defer cancel()
	client := connect.NewClient[pb.PeerFrame, pb.PeerFrame](server.Client(), server.URL+procedure, connect.WithAcceptCompression("gzip", nil, nil))
	var streams []*connect.ServerStreamForClient[pb.PeerFrame]
	for ; len(streams) < 3; time.Sleep(10 * time.Millisecond) {
		stream, err := client.CallServerStream(ctx, connect.NewRequest(&pb.PeerFrame{}))
		require.NoError(t, err, "after %d stalled readers", len(streams))
		require.NoError(t, ctx.Err(), "after %d stalled readers", len(streams))
		if stream.Receive() {
			streams = append(streams, stream)
		}
	}
	require.Error(t, <-ended, "the second stream found no stalled slot")
	for range 64 {
		require.True(t, streams[0].Receive(), "the first stream goes on")
	}
}
