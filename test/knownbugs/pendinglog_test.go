//go:build integration

package knownbugs

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestLogLacksAPendingCommitThatIsAppliedLater(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, ExecutorCount: 2})
	f.Create("ws", "")
	directory, job := f.mountWorkspace("ws"), client.CommitOptions{RequestID: "job"}
	f.writeFile(directory, "output", "1")
	f.Storage[0].Pause()
	testcluster.WaitUntil(t, "the outcome of the commit is unknown", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := f.client.Commit(ctx, directory, job)
		if errors.Is(err, client.ErrUnavailable) { // The executor had no idle connection, and a paused node completes no handshake.
			f.Storage[0].Resume()
			_, locateErr := f.client.Locate(t.Context(), "ws")
			require.NoError(t, locateErr)
			f.Storage[0].Pause()
		}
		return errors.Is(err, client.ErrOutcomeUnknown)
	})
	f.executor.Kill()
	f.Storage[0].Restart()
	generations, err := f.Executors[1].Client.ReadLog(t.Context(), "ws", client.LogOptions{})
	require.NoError(t, err)
	require.Len(t, generations, 1)
	f.executor.Restart()
	expectedfailure.Run(t, "log-misses-a-commit-in-transit", `^a commit that the log lacked was applied`, func() error {
		result, err := f.client.Commit(t.Context(), directory, job)
		if err == nil && result.Changed {
			return errors.New("a commit that the log lacked was applied")
		}
		return err
	})
}
