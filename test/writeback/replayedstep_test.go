package writeback

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

var (
	skipReplayed = client.CommitOptions{ReplayedChanges: client.ReplayedSkip}
	saveReplayed = client.CommitOptions{ReplayedChanges: client.ReplayedSave}
)

func TestReplayedStepIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	lossyClient := newClientWithoutReplies(t, cluster)
	const appendCharge = "echo charge >> ledger; echo 1 > output"
	step, job := client.CommitOptions{RequestID: "step", Paths: []string{"ledger"}}, client.CommitOptions{RequestID: "job"}
	runWork := func(w *workspace, options client.RunOptions, work func(r *run)) (client.RunResult, error) {
		options.ScratchDirectory = cluster.NewDirectory()
		return w.getClient(0).Run(w.t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
			work(&run{Mount: mount, t: w.t, client: w.getClient(0)})
			return nil
		})
	}
	// Each case gets a workspace and the mount that committed step.
	for name, repeatStep := range map[string]func(w *workspace, original *run){
		"keyed run": func(w *workspace, _ *run) {
			result, err := runWork(w, client.RunOptions{Commit: job}, func(r *run) { r.execute(appendCharge).commit(step) })
			require.NoError(w.t, err)
			require.Equal(w.t, []string{"ledger"}, listSkippedPaths(result.Skipped))
			require.Empty(w.t, result.KeptPath)
		},
		"keyed run that edits the step's file again": func(w *workspace, _ *run) {
			result, err := runWork(w, client.RunOptions{Commit: job}, func(r *run) {
				r.execute(appendCharge).commit(step)
				r.execute("echo fee >> ledger")
			})
			requireCode(w.t, err, client.ErrAlreadyExists)
			require.NotEmpty(w.t, result.KeptPath)
		},
		"run that inherits the step's key": func(w *workspace, _ *run) {
			result, err := runWork(w, client.RunOptions{}, func(r *run) {
				r.execute(appendCharge).interruptCommit(lossyClient, client.CommitOptions{RequestID: step.RequestID}).execute("echo 1 > later")
			})
			requireCode(w.t, err, client.ErrAlreadyExists)
			require.FileExists(w.t, result.KeptPath+"/later")
		},
		"next keyed step": func(w *workspace, _ *run) {
			r := w.mount(0, appendCharge)
			r.commit(step)
			r.failCommit(client.CommitOptions{RequestID: "step-2"}, client.ErrAlreadyExists)
			r.commit(client.CommitOptions{RequestID: "step-2", ReplayedChanges: client.ReplayedSkip})
			require.Contains(w.t, w.readHead(), "output")
			require.Empty(w.t, r.listChanges())
			require.True(w.t, r.execute("echo 2 > output").commit(plain).Changed)
			r.execute("echo fee >> ledger").failCommit(skipReplayed, client.ErrAlreadyExists)
		},
		"keyed run that undoes the step": func(w *workspace, _ *run) {
			_, err := runWork(w, client.RunOptions{Commit: job}, func(r *run) {
				r.execute(appendCharge).commit(step)
				r.execute("echo charge > ledger")
			})
			require.NoError(w.t, err)
		},
		"keyed run that loses the race for its key": func(w *workspace, original *run) {
			result, err := runWork(w, client.RunOptions{Commit: job}, func(r *run) {
				r.execute(appendCharge).commit(step)
				original.commit(job)
			})
			require.NoError(w.t, err)
			require.True(w.t, result.Replayed)
		},
		"keyed run after the interrupted step": func(w *workspace, _ *run) {
			_, err := runWork(w, client.RunOptions{Commit: job}, func(r *run) {
				r.execute(appendCharge).interruptCommit(lossyClient, client.CommitOptions{RequestID: step.RequestID})
			})
			requireCode(w.t, err, client.ErrUnavailable)
		},
		"resumed run": func(w *workspace, original *run) {
			checkpoint, err := original.client.Checkpoint(w.t.Context(), original.Path, client.CheckpointOptions{})
			require.NoError(w.t, err)
			_, err = runWork(w, client.RunOptions{Mount: client.MountOptions{Checkpoint: checkpoint.ID}}, func(r *run) { r.execute(appendCharge).commit(step) })
			require.NoError(w.t, err)
			require.Contains(w.t, w.readHead(), "output")
		},
		"key inherited from other paths": func(w *workspace, _ *run) {
			r := w.mount(0, appendCharge)
			r.commit(step)
			r.interruptCommit(lossyClient, client.CommitOptions{RequestID: "notes", Paths: []string{"output"}}).failCommit(plain, client.ErrAlreadyExists)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorkspace(t, cluster, "")
			original := w.mount(0, appendCharge)
			original.commit(step)
			repeatStep(w, original)
			require.Equal(t, "charge\n", w.readHead()["ledger"])
		})
	}
}

func TestRunKeepsThePreconditionsOfAnInterruptedCommit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	lossyClient, w := newClientWithoutReplies(t, cluster), newWorkspace(t, cluster, "echo 1 > input")
	options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Commit: client.CommitOptions{RequestID: "run"}}
	result, err := w.getClient(0).Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
		w.change("echo 2 > input")
		(&run{Mount: mount, t: t}).execute("cp input output").interruptCommit(lossyClient, guardedJob)
		return nil
	})
	requireCode(t, err, client.ErrUnavailable)
	require.NotEmpty(t, result.KeptPath)
	require.NotContains(t, w.readHead(), "output")
}

func TestReplayDoesNotRefuseNewWork(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	job := client.CommitOptions{RequestID: "job"}
	// replayScript returns a mount in which the changes of script are replayed.
	replayScript := func(w *workspace, script string) *run {
		r := w.mount(0, script)
		w.mount(0, "echo 1 > first").commit(job)
		require.True(w.t, r.commit(job).Replayed)
		return r
	}
	for name, test := range map[string]func(w *workspace){
		"rerun": func(w *workspace) {
			executionCount := 0
			options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Retries: 1}
			result, err := w.getClient(0).Run(w.t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
				executionCount++
				r := &run{Mount: mount, t: w.t, client: w.getClient(0)}
				r.execute(fmt.Sprintf("echo %d > progress", executionCount)).commit(job)
				if r.execute("echo ours > result"); executionCount == 1 {
					w.change("echo theirs > result")
				}
				return nil
			})
			require.NoError(w.t, err)
			require.Empty(w.t, result.KeptPath)
			head := w.readHead()
			require.Equal(w.t, []string{"1\n", "ours\n"}, []string{head["progress"], head["result"]})
		},
		"resumed mount that repeats its last key": func(w *workspace) {
			original := w.mount(0, "echo 1 > log")
			original.commit(job)
			original.execute("echo 2 >> log; mkdir d; echo 1 > d/a; rm old/a")
			checkpoint, err := original.client.Checkpoint(w.t.Context(), original.Path, client.CheckpointOptions{})
			require.NoError(w.t, err)
			r := w.mountWith(0, client.MountOptions{Checkpoint: checkpoint.ID})
			require.True(w.t, r.commit(job).Replayed)
			r.commit(plain)
			require.Equal(w.t, r.readFiles(), w.readHead())
		},
		"more paths than a page": func(w *workspace) {
			r := replayScript(w, "mkdir many; cd many; seq 2100 | xargs touch")
			require.True(w.t, r.execute("echo 1 > new").commit(client.CommitOptions{Paths: []string{"new"}}).Changed)
			r.failCommit(client.CommitOptions{Paths: []string{"many/1"}}, client.ErrAlreadyExists)
			r.commit(saveReplayed)
			require.True(w.t, r.execute("echo 1 > many/1").commit(plain).Changed)
		},
		"new file in a replayed directory": func(w *workspace) {
			r := replayScript(w, "mkdir d; echo 1 > d/a").execute("echo 1 > d/b")
			require.Equal(w.t, []string{"d/a"}, listSkippedPaths(r.commit(skipReplayed).Skipped))
			require.Contains(w.t, w.readHead(), "d/b")
			r.unmount()
		},
		"edit after the change was undone": func(w *workspace) {
			r := replayScript(w, "echo 2 > old/a; echo 1 > kept").execute("echo 1 > old/a")
			r.commit(client.CommitOptions{Paths: []string{"old"}})
			require.True(w.t, r.execute("echo 3 > old/a").commit(client.CommitOptions{Paths: []string{"old"}}).Changed)
		},
		"new work that depends on a replayed change": func(w *workspace) {
			replayScript(w, "rm old/a").execute("rmdir old").failCommit(skipReplayed, client.ErrAlreadyExists)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newWorkspace(t, cluster, "mkdir old; echo 1 > old/a"))
		})
	}
}

func TestCommitRefusesAnEmptyPathList(t *testing.T) {
	_, err := client.New(t.TempDir()+"/socket").Commit(t.Context(), t.TempDir(), client.CommitOptions{Paths: []string{}})
	requireCode(t, err, client.ErrInvalidArgument)
}
