package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/proto/pb"
)

func TestRateMonitor(t *testing.T) {
	for name, test := range map[string]struct {
		frame          *pb.PeerFrame
		remainingBytes int64
		isSlow         bool
	}{
		"a backlog at a tenth of the source's rate":   {&pb.PeerFrame{DownloadRate: 10 << 20}, 1 << 30, true},
		"a backlog at a quarter of the source's rate": {&pb.PeerFrame{DownloadRate: 4 << 20}, 1 << 30, false},
		"a source that waits for its own":             {&pb.PeerFrame{DownloadRate: 10 << 20, Starved: true}, 1 << 30, false},
		"nearly done":                                 {&pb.PeerFrame{DownloadRate: 10 << 20}, 5 << 20, false},
	} {
		monitor := &rateMonitor{enabled: true, window: 2 * time.Second, streamCount: 1, remainingBytes: test.remainingBytes}
		var err error
		for frameCount := 0; frameCount < 16 && err == nil; frameCount++ {
			err = monitor.observe(test.frame, 256<<10, 250*time.Millisecond)
		}
		require.Equal(t, test.isSlow, err != nil, name)
	}
}

func FuzzDecodeFrame(f *testing.F) {
	refs := []chunk.Ref{{Hash: chunk.ComputeHash([]byte("first")), Size: 5}, {Hash: chunk.ComputeHash([]byte("second")), Size: 6}}
	f.Add(chunk.Encode(nil, []byte("firstsecond")), uint32(2))
	f.Add(chunk.Encode(nil, []byte("second")), uint32(0))
	f.Add(chunk.Encode(nil, []byte("firstsecond!")), uint32(2))
	f.Fuzz(func(t *testing.T, data []byte, omitted uint32) {
		chunks, err := decodeFrame(&pb.PeerFrame{Data: data, Omitted: []uint32{omitted}}, refs, nil)
		if err != nil {
			require.ErrorIs(t, err, chunk.ErrCorrupt)
		}
		for _, content := range chunks {
			require.NoError(t, chunk.Verify(content.Hash, content.Data))
		}
	})
}

func FuzzParseFrames(f *testing.F) {
	f.Add(make([]byte, 3*chunk.HashSize), uint32(1), uint32(2))
	f.Add(make([]byte, chunk.HashSize), uint32(1), uint32(1<<31))
	f.Fuzz(func(t *testing.T, hashes []byte, firstLength, secondLength uint32) {
		if frames, err := parseFrames(&pb.ReadPeerChunksRequest{Hashes: hashes, FrameLengths: []uint32{firstLength, secondLength}}); err == nil {
			require.Len(t, frames[0], int(firstLength))
			require.Len(t, frames[1], int(secondLength))
		}
	})
}
