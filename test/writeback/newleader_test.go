package writeback

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/storage/reservation"
	"github.com/quillfern/snapws/test/testcluster"
)

// The holder is paused, so its renewal loses every race. The test asserts only a lower bound on the wait, which no load can break.
func TestNewLeaderWaitsForTheRenewalOfARerunsReservation(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
	ctx, holder, other := t.Context(), cluster.Executors[0], cluster.Executors[1].Client
	cluster.Create("ws", "")
	putOptions := testcluster.GetPutOptions(t, cluster.Executors[0].Client, "ws", 1)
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
		_, err := other.Put(ctx, "ws", "committed", strings.NewReader("content"), putOptions)
		commitWait = time.Since(start)
		return err
	})
	require.NoError(t, writers.Wait())
	require.GreaterOrEqual(t, reserveWait, reservation.Timeout)
	require.GreaterOrEqual(t, commitWait, reservation.Timeout)
}

func TestNewLeaderWaitsForTheRenewalOfALargeMergesReservation(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
	w, holder, storage := newWorkspace(t, cluster, "touch log"), cluster.Executors[0], cluster.Storage[0]
	large, small := w.mount(0, largeEdit), w.mount(1, "echo small >> log")
	w.change("echo first >> log")
	marked := storage.DelayAt("storage.reservation-marked", 0)
	finish := blockMerge(large, holder)
	marked.WaitForHits(1)
	storage.Kill()
	holder.Pause()

	start := time.Now()
	storage.Restart()
	small.commitWithinTimeout(union)
	require.GreaterOrEqual(t, time.Since(start), reservation.Timeout)
	holder.Resume()
	finish()
	require.Equal(t, "first\nsmall\nslow\n", w.readHead()["log"])
}
