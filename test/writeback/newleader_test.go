package writeback

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/storage/reservation"
	"github.com/quillfern/snapws/test/testcluster"
)

// The holder is paused, so its renewal loses every race. The test asserts only a lower bound on the wait, which no load can break.
func TestNewLeaderWaitsForTheRenewalOfARerunsReservation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
	ctx, holder, other := t.Context(), cluster.Executors[0], cluster.Executors[1].Client
	cluster.Create("ws", "")
	held, err := holder.Client.Reserve(ctx, "ws", []string{"committed", "reserved"})
	require.NoError(t, err)
	defer held.Release()
	cluster.Storage[0].Kill()
	holder.Pause()
	defer holder.Resume()

	start := time.Now()
	cluster.Storage[0].Restart()
	var writers errgroup.Group
	var reserveWait, commitWait time.Duration
	writers.Go(func() error {
		second, err := other.Reserve(ctx, "ws", []string{"reserved"})
		reserveWait = time.Since(start)
		second.Release()
		return err
	})
	writers.Go(func() error {
		_, err := other.Put(ctx, "ws", "committed", strings.NewReader("content"), client.PutOptions{BaseGeneration: 1})
		commitWait = time.Since(start)
		return err
	})
	require.NoError(t, writers.Wait())
	require.GreaterOrEqual(t, reserveWait, reservation.Timeout)
	require.GreaterOrEqual(t, commitWait, reservation.Timeout)
}
