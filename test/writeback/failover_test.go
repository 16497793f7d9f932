package writeback

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestQueuedCommitsSurviveTwoChangesOfLeader(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	// queueDuration exceeds the storage client's outage timeout of 10 s.
	const holderCount, commitCount, queueDuration = 12, 12, 11 * time.Second
	cluster := testcluster.Start(t, testcluster.Config{})
	w := newWorkspace(t, cluster, "echo base > log")
	runs := make([]*run, commitCount)
	for index := range runs {
		runs[index] = w.mount(index, fmt.Sprintf("echo %d >> log", index))
	}
	w.change("echo upstream >> log")

	// Each leader starts a new queue in arrival order, so several holders are needed to keep commits waiting.
	holdContext, releaseHolders := context.WithCancel(t.Context())
	defer releaseHolders()
	var holders, commits errgroup.Group
	for index := range holderCount {
		holders.Go(func() error {
			if held, err := w.getClient(index).Reserve(holdContext, w.name, []string{"log"}); err == nil {
				<-holdContext.Done()
				held.Release()
			}
			return nil
		})
	}
	waitForQueue := func(length float64) {
		testcluster.WaitUntil(t, "the writers are queued", func() bool { return cluster.WaitForLeader().ReadMetric("snapws_reservations") >= length })
	}
	waitForQueue(holderCount)
	for _, r := range runs {
		commits.Go(func() error {
			_, err := r.client.Commit(t.Context(), r.Path, union)
			return err
		})
	}
	waitForQueue(holderCount + commitCount)
	for _, delay := range []time.Duration{queueDuration, 0} {
		leader := cluster.WaitForLeader()
		leader.Kill()
		cluster.WaitForLeader()
		leader.Start()
		leader.WaitReady()
		time.Sleep(delay)
	}
	releaseHolders()
	require.NoError(t, holders.Wait())
	require.NoError(t, commits.Wait())
	require.Len(t, strings.Fields(w.readHead()["log"]), commitCount+2)
}
