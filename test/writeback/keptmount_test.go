package writeback

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestKeptMountHasThePreconditionsOfItsRun(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	for _, preconditions := range []client.CommitOptions{{RequireUnchanged: []string{"./input"}}, {RequireHead: true}} {
		w := newWorkspace(t, cluster, "echo 1 > input")
		options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Commit: preconditions, CreatesSockets: true}
		result, err := client.New(startProxy(t, cluster, nil, "BeginCommit")).Run(t.Context(), w.name, options, func(ctx context.Context, mount client.Mount) error {
			w.change("echo 2 > input")
			runShell(t, mount.Path, "echo started > progress")
			_, err := client.New(mount.Socket).Commit(ctx, mount.Path, plain)
			runShell(t, mount.Path, "cp input output")
			return err
		})
		requireCode(t, err, client.ErrUnavailable)

		kept := &run{Mount: client.Mount{Path: result.KeptPath}, t: t, client: w.getClient(0)}
		checkpoint, err := kept.client.Checkpoint(t.Context(), kept.Path, client.CheckpointOptions{})
		require.NoError(t, err)
		w.mountWith(1, client.MountOptions{Checkpoint: checkpoint.ID}).failCommit(plain, client.ErrConflict)
		for range 2 {
			require.Len(t, kept.failCommit(plain, client.ErrConflict).Conflicts, 1)
		}
		require.Equal(t, files{"input": "2\n", "progress": "started\n"}, w.readHead())
		kept.rebase(client.RebaseOptions{})
		require.True(t, kept.commit(plain).Changed)
	}
}

func TestSecondReportOfAResultSaysSo(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	w := newWorkspace(t, cluster, "")
	r := w.mount(0, "echo 1 > output")
	first, err := client.New(startProxy(t, cluster, nil, "AcknowledgeCommit")).Commit(t.Context(), r.Path, plain)
	require.NoError(t, err)
	second, third := r.commit(plain), r.commit(plain)
	require.Equal(t, []any{first.Generation, true}, []any{second.Generation, second.Changed})
	require.Equal(t, []bool{false, true, false, false}, []bool{first.Repeated, second.Repeated, third.Repeated, third.Changed})
}

func TestUnacknowledgedForkOrReplayHidesNoLaterChange(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	for _, isFork := range []bool{true, false} {
		w := newWorkspace(t, cluster, "")
		r, options := w.mount(0, "echo 1 > output"), client.CommitOptions{RequestID: "job"}
		if w.mount(1, "echo 1 > other").commit(options); isFork {
			options = client.CommitOptions{ToFork: w.name + "-fork"}
		}
		for _, options := range []client.CommitOptions{options, plain} {
			result, err := client.New(startProxy(t, cluster, nil, "AcknowledgeCommit")).Commit(t.Context(), r.Path, options)
			require.NoError(t, err)
			require.Equal(t, !isFork, result.Replayed)
		}
		require.Contains(t, r.execute("echo 1 > later").failCommit(plain, client.ErrInvalidArgument).Message, "saved nothing")
		r.commit(client.CommitOptions{ReplayedChanges: client.ReplayedSkip})
		require.Contains(t, w.readHead(), "later")
	}
}

func TestUnacknowledgedResultExemptsNoNewPrecondition(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	w := newWorkspace(t, cluster, "echo 1 | tee first second")
	r, options := w.mount(0, "echo 1 > output"), client.CommitOptions{RequireUnchanged: []string{"first"}}
	first, err := client.New(startProxy(t, cluster, nil, "AcknowledgeCommit")).Commit(t.Context(), r.Path, options)
	require.NoError(t, err)
	w.change("echo 2 | tee first second")
	repeat, err := client.New(startProxy(t, cluster, nil, "AcknowledgeCommit")).Commit(t.Context(), r.Path, options)
	require.NoError(t, err)
	require.Equal(t, first.Generation, repeat.Generation)
	r.failCommit(client.CommitOptions{RequireUnchanged: []string{"second"}}, client.ErrConflict)
}
