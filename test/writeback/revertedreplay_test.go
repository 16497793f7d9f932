package writeback

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRevertedReplayIsNotDropped(t *testing.T) {
	replayStep := func(original, rerun *run, key, script string) {
		original.execute(script).commit(client.CommitOptions{RequestID: key})
		require.True(rerun.t, rerun.execute(script).commit(client.CommitOptions{RequestID: key}).Replayed)
	}
	tests := map[string]func(w *workspace, original, rerun *run){
		"rebase takes the head's version": func(w *workspace, original, rerun *run) {
			replayStep(original, rerun, "step", "echo 1 > marker")
			rerun.execute("rm marker").rebase(client.RebaseOptions{Theirs: []string{"marker"}})
			rerun.execute("rm marker").commit(plain)
			require.NotContains(w.t, w.readHead(), "marker")
		},
		"head lacks the file too": func(w *workspace, original, rerun *run) {
			replayStep(original, rerun, "step", "echo 1 > marker")
			original.execute("rm marker").commit(plain)
			require.True(w.t, rerun.execute("rm marker; echo 1 > output").commit(plain).Changed)
		},
		"reverting step is replayed too": func(w *workspace, original, rerun *run) {
			replayStep(original, rerun, "start", "echo busy > state; echo 1 > output")
			replayStep(original, rerun, "end", "echo idle > state")
			w.change("echo other > state")
			require.Contains(w.t, listSkippedPaths(rerun.execute("echo 1 > report").commit(skipReplayed).Skipped), "output")
		},
		"run executes again on the head": func(w *workspace, original, _ *run) {
			step := client.CommitOptions{RequestID: "step"}
			options := client.RunOptions{ScratchDirectory: w.cluster.NewDirectory(), Retries: 1}
			result, err := w.getClient(0).Run(w.t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
				original.execute("echo 1 > marker").commit(step)
				rerun := &run{Mount: mount, t: w.t, client: w.getClient(0)}
				rerun.execute("echo 1 > marker").commit(step)
				rerun.execute("rm marker")
				return nil
			})
			require.NoError(w.t, err)
			require.Empty(w.t, result.KeptPath)
			require.NotContains(w.t, w.readHead(), "marker")
		},
	}
	for name, change := range map[string]struct{ step, reversal, path string }{
		"created file":      {"echo $$ > marker", "rm marker", "marker"},
		"created directory": {"mkdir scratch; echo 1 > scratch/a", "rm -r scratch", "scratch"},
		"edited file":       {"echo busy > state", "echo idle > state", "state"},
		"deleted directory": {"rm -r d", "mkdir d; echo 1 > d/a", "d"},
	} {
		tests[name] = func(w *workspace, original, rerun *run) {
			replayStep(original, rerun, "step", change.step)
			require.True(w.t, rerun.execute(change.reversal).commit(client.CommitOptions{RequestID: "step"}).Replayed)
			for _, options := range []client.CommitOptions{plain, skipReplayed, saveReplayed, {RequestID: "next"}} {
				require.Contains(w.t, listConflictPaths(rerun.failCommit(options, client.ErrConflict)), change.path)
			}
			require.True(w.t, rerun.execute("echo 1 > output").commit(client.CommitOptions{Paths: []string{"output"}}).Changed)
			_, err := rerun.client.Rebase(w.t.Context(), rerun.Path, client.RebaseOptions{})
			requireCode(w.t, err, client.ErrConflict)
			rerun.rebase(client.RebaseOptions{Ours: []string{change.path}})
			rerun.commit(saveReplayed)
			require.Equal(w.t, files{"state": "idle\n", "d/a": "1\n", "output": "1\n"}, w.readHead())
		}
	}
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, test := range tests {
			t.Run(name, func(t *testing.T) {
				w := newWorkspace(t, cluster, "echo idle > state; mkdir d; echo 1 > d/a")
				test(w, w.mount(0, ""), w.mount(1, ""))
			})
		}
	})
}

func TestRevertedReplayIsAnUncommittedChange(t *testing.T) {
	tests := map[string]struct {
		step, reversal string
		expected       client.Change
	}{
		"created file": {"echo 1 > marker", "rm marker", client.Change{Path: "marker", Kind: client.Deleted}},
		"edited file":  {"echo busy > state", "echo idle > state; touch -d @1000000000 state", client.Change{Path: "state", Kind: client.Modified}},
		"deleted file": {"rm state", "echo idle > state", client.Change{Path: "state", Kind: client.Added}},
	}
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, test := range tests {
			t.Run(name, func(t *testing.T) {
				w, step := newWorkspace(t, cluster, "echo idle > state"), client.CommitOptions{RequestID: "step"}
				original, rerun := w.mount(0, test.step), w.mount(1, test.step)
				original.commit(step)
				require.True(t, rerun.commit(step).Replayed)
				require.Equal(t, []client.Change{test.expected}, rerun.execute(test.reversal).listChanges())
				requireCode(t, rerun.client.Unmount(t.Context(), rerun.Path, client.UnmountOptions{}), client.ErrUncommittedChanges)

				original.execute(test.reversal).commit(plain)
				rerun.commit(plain)
				require.Empty(t, rerun.listChanges())
				rerun.unmount()
			})
		}
	})
}

func TestDrainCheckpointsARevertedReplay(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w, step := newWorkspace(t, cluster, "echo 1 > other"), client.CommitOptions{RequestID: "step"}
	original, rerun := w.mount(0, "echo 1 > marker"), w.mount(0, "echo 1 > marker")
	original.commit(step)
	require.True(t, rerun.commit(step).Replayed)
	result, err := rerun.execute("rm marker").client.DrainWithCheckpoints(t.Context(), client.CheckpointOptions{})
	require.NoError(t, err)
	require.Len(t, result.Checkpoints, 1)
}
