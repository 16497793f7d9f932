package writeback

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRepeatListsWhatTheFirstRequestSkipped(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, testcluster.Copy)
	w := newWorkspace(t, cluster, "echo 1 > a").setRules(moveRules)
	sendTwice := func(send func() (skipped []client.SkippedPath, isReplayed bool, _ error)) (first, second []client.SkippedPath) {
		first, _, err := send()
		require.NoError(t, err)
		second, isReplayed, err := send()
		require.NoError(t, err)
		require.True(t, isReplayed)
		return first, second
	}
	convertResult := func(result client.CommitResult, err error) ([]client.SkippedPath, bool, error) {
		return result.Skipped, result.Replayed, err
	}
	importPipes := func(count int) (first, second []client.SkippedPath) {
		source, name := cluster.NewDirectory(), fmt.Sprint(w.name, "-import", count)
		runShell(t, source, fmt.Sprintf("mkfifo $(seq %d)", count))
		return sendTwice(func() ([]client.SkippedPath, bool, error) {
			result, err := w.getClient(0).Create(t.Context(), name, client.CreateOptions{From: source, RequestID: "import"})
			return result.Skipped, result.Replayed, err
		})
	}
	first, second := importPipes(2)
	require.Len(t, first, 2)
	require.Equal(t, first, second)

	first, second = importPipes(1000)
	listedCount := len(second) - 1
	require.Equal(t, first[:listedCount], second[:listedCount])
	require.Contains(t, second[listedCount].Reason, fmt.Sprintf("%d further paths", len(first)-listedCount))

	for _, isOmitted := range []bool{false, true} {
		fork, key := w.createFork(), fmt.Sprint("fork", isOmitted)
		if fork.change(fmt.Sprintf("mkdir -p %[1]t/build; echo 1 | tee %[1]t/build/a %[1]t/a", isOmitted)); isOmitted {
			w.change("echo 2 > a")
		}
		_, second = sendTwice(func() ([]client.SkippedPath, bool, error) {
			return convertResult(w.mergeFork(fork, client.CommitOptions{RequestID: key}))
		})
		require.Equal(t, map[bool][]string{true: {"true/build"}}[isOmitted], listSkippedPaths(second))
	}

	r := w.mount(0, "echo 1 | tee b b.bak")
	_, second = sendTwice(func() ([]client.SkippedPath, bool, error) {
		return convertResult(r.client.Commit(t.Context(), r.Path, client.CommitOptions{ToFork: w.name + "-copy", RequestID: "copy"}))
	})
	require.Equal(t, []string{"b.bak"}, listSkippedPaths(second))

	proposal := r.createCheckpoint(client.CheckpointOptions{Propose: true})
	first, second = sendTwice(func() ([]client.SkippedPath, bool, error) {
		return convertResult(w.mergeCheckpoint(proposal, client.CommitOptions{RequestID: "proposal"}))
	})
	require.Equal(t, []string{"b.bak"}, listSkippedPaths(first))
	require.Equal(t, first, second, "the proposal is gone")
}
