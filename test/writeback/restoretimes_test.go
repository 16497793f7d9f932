package writeback

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/testcluster"
)

// restoreBesideATouch restores generation 1, and calls interleave after the restore has read the head. It returns the generation of the restore.
func restoreBesideATouch(t *testing.T, cluster *testcluster.Cluster, script string, interleave func(commitTouch func())) uint64 {
	w := newWorkspace(t, cluster, "echo 1 > stamp; echo 1 > other; "+script)
	w.change("echo 2 > other; rm -rf d")
	toucher, options := w.mount(1, "touch -d 2033-01-01 stamp"), client.RestoreOptions{RequestID: "restore"}
	var first sync.Once
	point := cluster.Executors[0].HandleAt("restore.before-commit", func(ctx context.Context, _ string) error {
		first.Do(func() { <-ctx.Done() })
		return nil
	})
	var restored client.RestoreResult
	var restorer errgroup.Group
	restorer.Go(func() (err error) {
		restored, err = w.getClient(0).RestoreWithResult(t.Context(), w.name, 1, options)
		return err
	})
	point.WaitForHits(1)
	interleave(func() { require.EqualValues(t, 3, toucher.commit(plain).Generation) })
	point.Disable()
	require.NoError(t, restorer.Wait())
	changes, err := w.getClient(0).Diff(t.Context(), w.name, 1, restored.Generation)
	require.NoError(t, err)
	require.Empty(t, changes)

	w.change("echo 3 > other")
	repeated, err := w.getClient(1).RestoreWithResult(t.Context(), w.name, 1, options)
	require.NoError(t, err)
	restored.Replayed = true
	require.Equal(t, restored, repeated)
	return restored.Generation
}

func TestRestoreUndoesAConcurrentModificationTime(t *testing.T) {
	for name, script := range map[string]string{"direct": "", "staged": "mkdir d; seq -f d/%g 1100 | xargs touch"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Copy})
			require.EqualValues(t, 4, restoreBesideATouch(t, cluster, script, func(commitTouch func()) { commitTouch() }))
		})
	}
}

func TestRestoreBeforeVersion5UndoesAConcurrentModificationTime(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
	cluster.Storage[0].Argv[0] = testcluster.BuildCommit(t, format.PreviousRelease)
	cluster.StartAll()
	// The pause ends the restore's reservation. Storage then accepts generation 4 with the new time.
	require.EqualValues(t, 5, restoreBesideATouch(t, cluster, "", func(commitTouch func()) {
		cluster.Executors[0].Pause()
		defer cluster.Executors[0].Resume()
		commitTouch()
	}))
}
