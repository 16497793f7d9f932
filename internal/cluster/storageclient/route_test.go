package storageclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

func TestRelayIsSelectedOnlyIfFarFaster(t *testing.T) {
	const ms = time.Millisecond
	relay := pbconnect.NewStorageServiceClient(nil, "https://relay")
	for name, c := range map[string]struct {
		directLatency, relayedLatency time.Duration
		previous, expected            pbconnect.StorageServiceClient
		expectedTime                  time.Duration
	}{
		"a healthy link":            {ms, ms, nil, nil, ms},
		"a broken link":             {time.Hour, 10 * ms, nil, relay, 200 * ms},
		"a slow leader":             {900 * ms, 900 * ms, nil, nil, 1050 * ms},
		"40 ms on every link":       {160 * ms, 240 * ms, nil, nil, 390 * ms},
		"a dead leader":             {time.Hour, time.Hour, nil, nil, directProbeTimeout},
		"a dead leader and a relay": {time.Hour, time.Hour, relay, relay, directProbeTimeout},
		"a healed link":             {ms, ms, relay, nil, ms},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				probe := func(latency, timeout time.Duration) bool { time.Sleep(min(latency, timeout)); return latency < timeout }
				start := time.Now()
				actual := selectRoute(c.previous, func() bool { return probe(c.directLatency, directProbeTimeout) }, func() pbconnect.StorageServiceClient {
					if probe(c.relayedLatency, relayedProbeTimeout) {
						return relay
					}
					return nil
				})
				require.True(t, c.expected == actual)
				require.Equal(t, c.expectedTime, time.Since(start))
				time.Sleep(directProbeTimeout)
			})
		})
	}
}

func TestOnlyASilentNodeIsProbedEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ago := func(milliseconds time.Duration) time.Time { return time.Now().Add(-milliseconds * time.Millisecond) }
		silent := route{probeStart: ago(501), probeEnd: ago(500), responseTime: ago(200)}
		require.True(t, silent.needsProbe(ago(150)))
		require.False(t, silent.needsProbe(ago(1000)), "that call has had its probe")
		require.False(t, route{probeStart: ago(501), probeEnd: ago(500), responseTime: ago(10)}.needsProbe(ago(150)))
		require.False(t, route{probeStart: ago(800), probeEnd: ago(500), responseTime: ago(200)}.needsProbe(ago(150)), "the last probe was slow")
		require.True(t, route{probeStart: ago(2300), probeEnd: ago(2000), responseTime: ago(10)}.needsProbe(ago(5000)))
	})
}
