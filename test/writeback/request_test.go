package writeback

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestForgottenCommitRefusesTheMount(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w, executor, backup := newWorkspace(t, cluster, "echo 1 > input"), cluster.Executors[0], cluster.NewPath()
		r := w.mount(0, "echo 1 > first")
		r.commit(plain)
		state := filepath.Join(executor.DataDirectory, "state")
		executor.Stop()
		testcluster.RunTool(t, "cp", "-a", state, backup)
		executor.Restart()
		r.execute("echo 2 > input").commit(plain)
		executor.Kill()
		require.NoError(t, os.RemoveAll(state))
		require.NoError(t, os.Rename(backup, state))
		executor.Restart()

		// The older data directory also has the older content.
		r.execute("echo 1 > input; cp input output")
		require.NoError(t, os.Chtimes(filepath.Join(r.Path, "input"), time.Time{}, getModifiedTime(w, "input")))
		for _, options := range []client.CommitOptions{{RequireHead: true}, {RequireUnchanged: []string{"input"}}, plain, text} {
			require.Contains(t, r.failCommit(options, client.ErrBaseExpired).Message, "forgotten")
		}
		require.Equal(t, files{"first": "1\n", "input": "2\n"}, w.readHead())
		var options client.RebaseOptions
		if r.Backend == testcluster.Copy { // Its files do not go back with the data directory, so the older content may be the run's edit.
			_, err := executor.Client.Rebase(t.Context(), r.Path, options)
			require.ErrorIs(t, err, client.ErrConflict)
			options.Theirs = []string{"input"}
		}
		r.rebase(options)
		r.commit(plain)
		require.Equal(t, files{"first": "1\n", "input": "2\n", "output": "1\n"}, w.readHead())
	})
}

// getModifiedTime returns that of path in generation 1.
func getModifiedTime(w *workspace, path string) time.Time {
	r := w.mountWith(1, client.MountOptions{Generation: 1})
	defer r.unmount()
	info, err := os.Stat(filepath.Join(r.Path, path))
	require.NoError(w.t, err)
	return info.ModTime()
}

// commitNearTimeout calls commit with timeouts that converge on its duration, until the executor has answered
// outcome_unknown often enough. After each commit that the executor answered and may have applied, it calls check.
func commitNearTimeout(w *workspace, getOptions func(name string) client.CommitOptions, check func(r *run, name string, isReported bool)) {
	timeout := 10 * time.Millisecond
	for index, unknownCount := 0, 0; unknownCount < 8; index++ {
		require.Less(w.t, index, 2000, "only %d commits ended while storage had them", unknownCount)
		name := w.name + "-" + strconv.Itoa(index)
		r := w.mount(0, "echo 1 > "+name)
		ctx, cancel := context.WithTimeout(w.t.Context(), timeout)
		_, err := r.client.Commit(ctx, r.Path, getOptions(name))
		cancel()
		if err == nil {
			timeout -= timeout / 4
			check(r, name, true)
		} else if timeout += timeout / 4; errors.Is(err, client.ErrOutcomeUnknown) && !strings.Contains(err.Error(), "no reply from executor") {
			unknownCount++
			check(r, name, false)
		}
		require.NoError(w.t, r.client.Unmount(w.t.Context(), r.Path, client.UnmountOptions{Discard: true}))
	}
}

func TestCommitNearItsTimeout(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	t.Run("is reported once", func(t *testing.T) {
		commitNearTimeout(newWorkspace(t, cluster, ""), func(string) client.CommitOptions { return plain }, func(r *run, _ string, isReported bool) {
			if !isReported {
				require.True(t, r.commit(plain).Changed)
			}
			require.False(t, r.commit(plain).Changed)
		})
	})
	for _, next := range []string{"a plain commit", "a repeat", "a plain commit after a restart"} {
		t.Run("to a fork is returned by "+next, func(t *testing.T) {
			w, isRestarted := newWorkspace(t, cluster, ""), false
			getOptions := func(name string) client.CommitOptions { return client.CommitOptions{ToFork: name} }
			commitNearTimeout(w, getOptions, func(r *run, name string, isReported bool) {
				if isReported {
					return
				}
				options := plain
				if next == "a repeat" {
					options = getOptions(name)
				} else if strings.HasSuffix(next, "restart") && !isRestarted {
					cluster.Executors[0].Kill()
					cluster.Executors[0].Restart()
					isRestarted = true
				}
				result := r.commit(options)
				require.Equal(t, []any{name, uint64(1), true}, []any{result.Workspace, result.Generation, result.Changed})
				require.Equal(t, files{name: "1\n"}, (&workspace{t: t, cluster: cluster, name: name}).readHead())
			})
			require.Len(t, w.readLog(), 1)
		})
	}
}

func TestKeyedRunWithoutChangesExecutesOnce(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w, executionCount := newWorkspace(t, cluster, "echo 1 > input"), 0
		options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Commit: client.CommitOptions{RequestID: "check"}}
		for executorIndex := range 2 {
			result, err := w.getClient(executorIndex).Run(t.Context(), w.name, options, func(context.Context, client.Mount) error { executionCount++; return nil })
			require.NoError(t, err)
			require.Equal(t, []any{uint64(1), false, executorIndex == 1}, []any{result.Generation, result.Changed, result.Replayed})
			w.change("echo 2 >> input")
		}
		require.Equal(t, 1, executionCount)
		require.Len(t, w.readLog(), 3)
	})
}
