package writeback

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestForgottenCheckpointOrCommitIsMergedOnce(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		executor, backup, unionRebase := cluster.Executors[0], cluster.NewPath(), client.RebaseOptions{Merge: client.MergeUnion}
		// Each case lets one mount commit, and returns the other.
		cases := map[string]func(original, resumed *run) *run{
			"the resumed mount commits": func(original, resumed *run) *run { resumed.commit(plain); return original },
			"the original commits":      func(original, resumed *run) *run { original.commit(plain); return resumed },
			"the original rebases and commits": func(original, resumed *run) *run {
				original.rebase(unionRebase)
				original.commit(plain)
				return resumed
			},
		}
		workspaces, originals, resumed := map[string]*workspace{}, map[string]*run{}, map[string]*run{}
		for name := range cases {
			workspaces[name] = newWorkspace(t, cluster, "echo base >log")
			originals[name] = workspaces[name].mount(0, "echo once >>log")
		}
		uncheckpointed := newWorkspace(t, cluster, "echo base >log")
		other := uncheckpointed.mount(0, "echo ours >>log")
		committed := newWorkspace(t, cluster, "echo base >log")
		committer := committed.mount(0, "echo once >>log")
		state := filepath.Join(executor.DataDirectory, "state")
		executor.Stop()
		testcluster.RunTool(t, "cp", "-a", state, backup)
		executor.Restart()
		for name := range cases {
			resumed[name] = workspaces[name].resume(1, originals[name].checkpoint())
		}
		committer.commit(plain)
		executor.Kill()
		require.NoError(t, os.RemoveAll(state))
		require.NoError(t, os.Rename(backup, state))
		executor.Restart()

		for name, commitOne := range cases {
			later := commitOne(originals[name], resumed[name]).execute("echo later >>log")
			workspaces[name].requireSuperseded(later)
			later.failCommit(acceptSuperseded, client.ErrConflict)
			later.rebase(client.RebaseOptions{Theirs: []string{"log"}})
			later.execute("echo again >>log").commit(union)
			require.Equal(t, files{"log": "base\nonce\nagain\n"}, workspaces[name].readHead(), name)
		}
		_, err := committer.client.Rebase(t.Context(), committer.execute("echo later >>log").Path, unionRebase)
		require.ErrorIs(t, err, client.ErrConflict)
		require.ErrorContains(t, err, "forgotten")
		committer.rebase(client.RebaseOptions{Ours: []string{"log"}})
		committer.commit(plain)
		require.Equal(t, files{"log": "base\nonce\nlater\n"}, committed.readHead())

		uncheckpointed.change("echo theirs >>log")
		other.commit(union)
		require.Equal(t, files{"log": "base\ntheirs\nours\n"}, uncheckpointed.readHead())
	})
}
