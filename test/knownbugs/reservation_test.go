package knownbugs

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// The holder's renewal races with the queued request after each restart, so the test restarts the leader until the holder loses.
func TestNewLeaderGrantsAHeldReservation(t *testing.T) {
	const maxRestartCount, reconnectionTime = 60, 2 * time.Second
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, ExecutorCount: 2})
	f.Create("ws", "")
	held, err := f.client.Reserve(t.Context(), "ws", []string{"counter"})
	require.NoError(t, err)
	defer held.Release()
	granted := make(chan struct{})
	go func() {
		for ctx := t.Context(); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if second, err := f.Executors[1].Client.Reserve(ctx, "ws", []string{"counter"}); err == nil {
				second.Release()
				close(granted)
				return
			}
		}
	}()
	expectedfailure.Run(t, "leader-change-drops-a-reservation", `^a second run got the reservation`, func() error {
		for range maxRestartCount {
			f.Storage[0].Kill()
			f.Storage[0].Restart()
			select {
			case <-granted:
				return errors.New("a second run got the reservation while the first held it")
			case <-time.After(reconnectionTime):
			}
		}
		return nil
	})
}
