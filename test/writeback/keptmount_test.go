package writeback

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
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

func TestResultWithoutAcknowledgementIsReportedTwice(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	w := newWorkspace(t, cluster, "")
	r := w.mount(0, "echo 1 > output")
	first, err := client.New(startProxy(t, cluster, nil, "AcknowledgeCommit")).Commit(t.Context(), r.Path, plain)
	require.NoError(t, err)
	expectedfailure.Run(t, "lost-call-leaves-no-record", "reports generation 2 again", func() error {
		if second := r.commit(plain); second.Changed && second.Generation == first.Generation {
			return fmt.Errorf("a commit without changes reports generation %d again", second.Generation)
		}
		return nil
	})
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
