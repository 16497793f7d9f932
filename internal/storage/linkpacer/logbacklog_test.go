package linkpacer

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLogIsCongestedAfterABacklogToMostFollowers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := New()
		addStream := func(peer int, info *unix.TCPInfo) *unix.TCPInfo {
			pacer.streams.addStream(&stream{peerAddress: fmt.Sprint(peer), readInfo: func() (*unix.TCPInfo, error) { return info, nil }})
			return info
		}
		var entryLanes []*unix.TCPInfo
		for peer := range 4 {
			addStream(peer, &unix.TCPInfo{})
			entryLanes = append(entryLanes, addStream(peer, &unix.TCPInfo{Delivery_rate: 10 << 20}))
			addStream(10+peer, &unix.TCPInfo{Last_data_sent: 5000})
		}
		entryLanes[0].Notsent_bytes, entryLanes[1].Notsent_bytes = 1<<20, 1<<20
		entryLanes[2].Notsent_bytes = 256 << 10 // It sends that in 25 ms.
		require.False(t, pacer.CheckLogCongestion())
		entryLanes[2].Notsent_bytes = 1 << 20
		require.True(t, pacer.CheckLogCongestion())

		entryLanes[2].Notsent_bytes = 0
		time.Sleep(logCongestionPeriod - 1)
		require.True(t, pacer.CheckLogCongestion())
		pause := func() { pacer.adjustRate(true, tickInterval); pacer.adjustRate(false, tickInterval) }
		pause()
		time.Sleep(logCongestionPeriod - 1)
		require.True(t, pacer.IsLogCongested())
		time.Sleep(time.Nanosecond)
		pause()
		require.False(t, pacer.IsLogCongested())
	})
}

func TestUploadsThatQueueAfterAPauseCongestTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := New()
		pacer.recordUploadWait(time.Now().Add(-maxUploadWait))
		require.False(t, pacer.IsLogCongested())
		pacer.adjustRate(true, tickInterval)
		pacer.recordUploadWait(time.Now())
		require.False(t, pacer.IsLogCongested())
		time.AfterFunc(maxUploadWait, func() { pacer.isPaused.Store(false) })
		require.NoError(t, (&transfer{ctx: t.Context(), pacer: pacer, direction: &pacer.ingress}).prepay(pieceBytes))
		require.True(t, pacer.IsLogCongested())
	})
}
