package writeback

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The executor ignores its own process, which can be the test's. So every read here is in a shell.

func (w *workspace) mountTracked(script string, globs ...string) *run {
	w.t.Helper()
	return w.mountWith(0, client.MountOptions{TrackReads: globs}).execute(script)
}

func (r *run) requireStale(expectedPaths ...string) {
	r.t.Helper()
	_, checkErr := r.client.Check(r.t.Context(), r.Path)
	for _, failure := range []client.Error{requireCode(r.t, checkErr, client.ErrConflict), r.failCommit(plain, client.ErrConflict)} {
		var paths []string
		for _, conflict := range failure.Conflicts {
			paths = append(paths, conflict.Path)
		}
		require.Equal(r.t, expectedPaths, paths)
	}
}

func TestOnlyReadsAndListingsAreTracked(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, test := range []struct{ script, change, stalePath string }{
			{"cat d/a", "echo 2 > d/a", "d/a"},
			{"cat d/a", "rm d/a", "d/a"},
			{": < d/a", "echo 2 > d/a", "d/a"},
			{"read line <> d/a", "echo 2 > d/a", "d/a"},
			{"cat link", "echo 2 > d/a", "d/a"},
			{"ls d", "touch d/new", "d/new"},
			{"ls", "touch new", "new"},
			{"sed -i s/1/0/ log.md", "echo 2 >> log.md", "log.md"},
			{"echo own >> log.md", "echo 2 >> log.md", "log.md"},
			{"cat link", "ln -sfn d/b link", "link"},
			{"cp -p d/a new; rm d/b; mv new d/b", "echo 2 > d/b", "d/b"},
			{"rm -r empty; mkdir empty; ls empty", "touch empty/new", "empty/new"},
			{"cat d/a", "echo 2 > d/b", ""},
			{"cat d/b", "ln -sfn log.md link", ""},
			{"mv d/a moved; mv moved d/a", "echo 2 > d/a", ""},
			{"cat d/a", "touch d/a", ""},
			{"ls . d", "echo 2 > d/a", ""},
			{"stat d/a; ! cat d/new", "echo 2 | tee d/a d/new", ""},
		} {
			w := newWorkspace(t, cluster, "mkdir d empty; echo 1 | tee d/a d/b log.md; ln -s d/a link")
			_, err := w.getClient(0).UpdateConfiguration(t.Context(), w.name, client.ConfigurationUpdate{TrackReads: []string{"**"}})
			require.NoError(t, err)
			_, err = w.getClient(0).SetRules(t.Context(), w.name, client.PathRules{Merge: []client.MergeRule{{Glob: "*.md", Mode: "union"}}})
			require.NoError(t, err)
			r := w.mount(0, test.script+"\necho own > output")
			other := w.mount(1, test.change)
			other.commit(plain)
			other.unmount()
			t.Log(test)
			require.Equal(t, r.Backend == testcluster.Overlay, r.ReadTracking == "exact")
			if test.stalePath != "" {
				r.requireStale(test.stalePath)
				r.commit(client.CommitOptions{AcceptStaleReads: true, Paths: []string{"output"}})
			} else if r.ReadTracking == "exact" {
				r.commit(plain)
				r.unmount()
			}
		}
	})
}

func TestRebaseKeepsAReadStale(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 500 > limit; echo 1 > other")
		r := w.mountTracked("cat limit other", "limit")
		w.change("echo 2 > other")
		require.False(t, r.commit(plain).Changed)
		w.change("echo 50 > limit")
		r.requireStale("limit")
		r.execute("echo 400 > refund").rebase(client.RebaseOptions{})
		r.requireStale("limit")

		proposal, err := r.client.Checkpoint(t.Context(), r.Path, client.CheckpointOptions{Propose: true})
		require.NoError(t, err)
		_, err = w.getClient(1).Merge(t.Context(), w.name, client.MergeOptions{Checkpoint: proposal.ID})
		requireCode(t, err, client.ErrConflict)
		w.mountWith(1, client.MountOptions{Checkpoint: proposal.ID}).requireStale("limit")

		r.execute("cat limit")
		require.True(t, r.commit(client.CommitOptions{AcceptStaleReads: r.ReadTracking == "all"}).Changed)
		r.execute("echo 40 > refund").commit(plain)
		w.change("echo 5 > limit")
		r.requireStale("limit")
	})
}

func TestStaleListingNamesAGenerationAfterTheRead(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir tasks")
		r := w.mountTracked("ls tasks", "tasks/")
		w.change("touch tasks/new")
		r.rebase(client.RebaseOptions{})
		require.Contains(t, r.failCommit(plain, client.ErrConflict).Conflicts, client.Conflict{Path: "tasks", Generation: r.Generation + 1})
	})
}

func TestEveryMatchCountsAsReadAfterARestart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	w := newWorkspace(t, cluster, "echo 1 | tee a.toml b.toml other")
	r := w.mountTracked("cat a.toml", "*.toml")
	w.change("echo 2 > a.toml")
	r.rebase(client.RebaseOptions{})
	cluster.Executors[0].Restart()
	w.change("echo 2 | tee b.toml other")
	r.requireStale("a.toml", "b.toml")
	mounts, err := r.client.ListMounts(t.Context())
	require.NoError(t, err)
	require.Equal(t, "all", mounts[0].ReadTracking)
}

func TestCheckCoversNamedAndChangedPaths(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir d; echo 1 | tee a b d/x.toml")
		r := w.mount(0, "echo own > a")
		r.commit(plain)
		generation := w.change("mkdir new; echo 2 | tee b d/y.toml new/theirs")
		r.execute("mkdir new; echo own > new/ours")
		result, err := r.client.Check(t.Context(), r.Path, "a", "d/x.toml", "missing")
		require.NoError(t, err)
		require.Equal(t, generation, result.Generation)
		for named, expectedPath := range map[string]string{"b": "b", "d": "d/y.toml", "d/*.toml": "d/y.toml", ".": "b"} {
			_, err = r.client.Check(t.Context(), r.Path, named)
			conflict := requireCode(t, err, client.ErrConflict).Conflicts[0]
			require.Equal(t, []any{expectedPath, generation}, []any{conflict.Path, conflict.Generation})
		}
		_, err = r.client.Check(t.Context(), r.execute("echo own > b").Path)
		requireCode(t, err, client.ErrConflict)
	})
}

// Each run adds a file of its own with the number of files that it saw, so no two writes conflict. In a serial history those numbers all differ.
func TestRunsWithTrackedReadsHaveNoWriteSkew(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const runCount, roundCount = 4, 4
		w := newWorkspace(t, cluster, "mkdir d; echo 0 > d/start")
		var runs sync.WaitGroup
		for index := range runCount {
			runs.Go(func() {
				options := client.RunOptions{Mount: client.MountOptions{TrackReads: []string{"**"}}, Retries: 1000, ScratchDirectory: cluster.NewDirectory()}
				for round := range roundCount {
					_, err := w.getClient(index%2).Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
						script := fmt.Sprintf(`count=$(cat d/* | wc -l); echo "$count" > d/%d-%d`, index, round)
						output, err := exec.Command("env", "--chdir", mount.Path, "sh", "-ec", script).CombinedOutput()
						if err != nil {
							return errors.New(string(output))
						}
						return nil
					})
					assert.NoError(t, err)
				}
			})
		}
		runs.Wait()
		var counts, expected []int
		for _, content := range w.readHead() {
			count, err := strconv.Atoi(strings.TrimSpace(content))
			require.NoError(t, err)
			counts, expected = append(counts, count), append(expected, len(expected))
		}
		require.Len(t, counts, runCount*roundCount+1)
		require.ElementsMatch(t, expected, counts)
	})
}

// A writer that does not checkpoint leaves its transaction only in the log, which the reader could not open.
func TestReadOfADatabaseCoversItsLog(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const createDatabase, writeLog = "printf 'SQLite format 3' > state; truncate -s 512 state; echo 1 > notes", "echo transaction > state-wal"
		w := newWorkspace(t, cluster, createDatabase)
		r := w.mountTracked("cat state notes; echo 1 > output", "state", "notes")
		w.change("echo 1 > notes-journal;" + writeLog)
		r.requireStale("state-wal")
		r.rebase(client.RebaseOptions{})
		r.requireStale("state")

		w = newWorkspace(t, cluster, createDatabase)
		writer := w.mount(0, "truncate -s 1024 state")
		r, other := w.mountTracked("cat state; echo 1 > output", "state"), w.mount(1, writeLog)
		cluster.Executors[0].HandleAt("commit.reads-validated", func(ctx context.Context, _ string) error {
			_, err := other.client.Commit(ctx, other.Path, plain)
			return err
		})
		require.Equal(t, "state-wal", r.failCommit(plain, client.ErrConflict).Conflicts[0].Path)
		writer.requireStale("state-wal")
	})
}

func TestCheckSeesTheRevertOfAMergedFile(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo base > log.md")
		r := w.mount(0, "echo own >> log.md; echo own > .ninja_log")
		w.change("echo other >> log.md")
		require.Equal(t, []string{".ninja_log"}, listSkippedPaths(r.commit(client.CommitOptions{Merge: client.MergeUnion}).Skipped))
		w.change("echo base > log.md")
		_, err := r.client.Check(t.Context(), r.Path, "log.md")
		require.ErrorIs(t, err, client.ErrConflict)
		_, err = r.client.Check(t.Context(), r.Path, ".ninja_log")
		require.NoError(t, err, "no other commit has changed the omitted output")
	})
}
