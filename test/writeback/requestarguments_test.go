package writeback

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRequestIDWithOtherArgumentsIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	executor, lossyClient := cluster.Executors[0].Client, newClientWithoutReplies(t, cluster)
	testcluster.WaitUntil(t, "format version 3 is active", func() bool {
		status, _ := executor.GetClusterStatus(t.Context()) // An error leaves FormatVersion 0.
		return status.FormatVersion >= format.StateVersion3
	})

	t.Run("create", func(t *testing.T) {
		source := cluster.NewDirectory()
		for _, from := range []string{source, source + "/"} {
			result, err := executor.Create(t.Context(), "created", client.CreateOptions{From: from, RequestID: "key"})
			require.NoError(t, err)
			require.Equal(t, from != source, result.Replayed)
		}
		for _, from := range []string{cluster.NewDirectory(), ""} {
			_, err := executor.Create(t.Context(), "created", client.CreateOptions{From: from, RequestID: "key"})
			requireCode(t, err, client.ErrInvalidArgument)
		}
	})

	t.Run("put", func(t *testing.T) {
		w := newWorkspace(t, cluster, "")
		putFile := func(path string) error {
			_, err := executor.Put(t.Context(), w.name, path, strings.NewReader("1"),
				client.PutOptions{BaseGeneration: 1, GenerationID: testcluster.GetGenerationID(t, executor, w.name, 1), RequestID: "key"})
			return err
		}
		require.NoError(t, putFile("a"))
		require.NoError(t, putFile("a"))
		requireCode(t, putFile("b"), client.ErrInvalidArgument)
	})

	t.Run("commit", func(t *testing.T) {
		w := newWorkspace(t, cluster, "echo 1 > input")
		otherJob := client.CommitOptions{RequestID: guardedJob.RequestID, RequireHead: true}
		first := w.mount(0, "cp input output").commitWithoutReply(lossyClient, guardedJob)
		require.EqualValues(t, 2, first.failCommit(otherJob, client.ErrInvalidArgument).CommittedGeneration)
		require.True(t, first.commit(guardedJob).Replayed)
		for _, r := range []*run{first, w.mount(1, "echo 1 > other"), w.mount(1, "")} {
			r.failCommit(otherJob, client.ErrInvalidArgument)
			require.True(t, r.commit(guardedJob).Replayed)
			require.True(t, r.commit(client.CommitOptions{RequestID: guardedJob.RequestID}).Replayed, "a repeat may omit preconditions")
		}
		_, err := executor.Run(t.Context(), w.name, client.RunOptions{Commit: otherJob}, func(context.Context, client.Mount) error { return nil })
		requireCode(t, err, client.ErrInvalidArgument)
		require.Len(t, w.readLog(), 2)
	})
}
