package writeback

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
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
			requireCode(w.t, err, client.ErrAlreadyExists)
			require.NotEmpty(w.t, result.KeptPath)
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
			requireCode(w.t, err, client.ErrAlreadyExists)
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
