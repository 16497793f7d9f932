package writeback

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func (w *workspace) restoreGeneration(generation uint64) {
	w.t.Helper()
	_, err := w.getClient(1).Restore(w.t.Context(), w.name, generation, client.RestoreOptions{})
	require.NoError(w.t, err)
}

// resumeCommittedChange returns a resumed mount whose original has committed the checkpointed effect of script.
func (w *workspace) resumeCommittedChange(script string, hasCgroup bool) *run {
	w.t.Helper()
	original := w.mount(0, script)
	options := client.MountOptions{Checkpoint: original.checkpoint()}
	if hasCgroup {
		options.Cgroup = testcluster.NewCgroup(w.t, cgroup.AnyVersion).Path
	}
	original.commit(plain)
	original.unmount()
	return w.mountWith(1, options)
}

func TestTheirsDropsACommittedCheckpointedChange(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, isLive := range []bool{false, true} {
			t.Run(fmt.Sprintf("deleted, live=%t", isLive), func(t *testing.T) {
				w := newWorkspace(t, cluster, "mkdir queue")
				resumed := w.resumeCommittedChange("echo once >queue/job", isLive).execute("echo own >queue/own")
				defer resumed.discard()
				w.change("rm queue/job")
				resumed.rebase(client.RebaseOptions{Live: isLive, Theirs: []string{"."}})
				resumed.commit(plain)
				require.Equal(t, files{"queue/own": "own\n"}, w.readHead())
			})
		}
		t.Run("restored, with its whole atomic group", func(t *testing.T) {
			w := newWorkspace(t, cluster, "mkdir old; echo 0 | tee config old/a a.seg b.seg").setRules(client.PathRules{Atomic: []string{"/*.seg"}})
			expected := w.readHead()
			resumed := w.resumeCommittedChange("echo once | tee -a config a.seg; rm -r old", false).execute("echo later >b.seg")
			w.restoreGeneration(1)
			resumed.rebase(client.RebaseOptions{Theirs: []string{"config", "a.seg", "old"}})
			require.Equal(t, expected, resumed.readFiles())
			require.Empty(t, resumed.listChanges())
		})
		t.Run("renamed", func(t *testing.T) {
			w := newWorkspace(t, cluster, "")
			resumed := w.resumeCommittedChange("echo once >part", false).execute("mv part job")
			resumed.rebase(chooseTheirs("job"))
			require.Equal(t, files{"part": "once\n"}, resumed.readFiles())
		})
		t.Run("an uncommitted change of the checkpoint stays", func(t *testing.T) {
			w := newWorkspace(t, cluster, "")
			original := w.mount(0, "echo once | tee job uncommitted")
			resumed := w.resume(1, original.checkpoint())
			original.commit(client.CommitOptions{Paths: []string{"job"}})
			w.change("rm job")
			resumed.rebase(chooseTheirs("."))
			require.Equal(t, files{"uncommitted": "once\n"}, resumed.readFiles())
		})
		t.Run("a Git directory keeps its objects", func(t *testing.T) {
			w := newWorkspace(t, cluster, "git init -q -b main; git config maintenance.auto false; git commit -q --allow-empty -m base")
			resumed := w.resumeCommittedChange("git commit -q --allow-empty -m once", false).execute("git checkout -qb later; git commit -q --allow-empty -m later")
			w.restoreGeneration(1)
			resumed.rebase(chooseTheirs("."))
			require.Equal(t, "later\nonce\nbase\n", runShell(t, resumed.Path, "git log --format=%s later"))
		})
	})
}

func TestTheirsKeepsACheckpointedGitBranch(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "git init -q -b main; git config maintenance.auto false; git commit -q --allow-empty -m base")
		resumed := w.resumeCommittedChange("git branch job", false)
		w.change("git branch -qD job")
		resumed.failRebase(client.RebaseOptions{})
		resumed.rebase(chooseTheirs(".git"))
		expectedfailure.Run(t, "theirs-keeps-a-checkpointed-git-branch", `^the mount has the branch "  job\\n"$`, func() error {
			if branches := runShell(t, resumed.Path, "git branch --list job"); branches != "" {
				return fmt.Errorf("the mount has the branch %q", branches)
			}
			return nil
		})
	})
}

// revertExecutorStateAfter calls operation, and then restarts executor 0 with its state directory from before that call.
func revertExecutorStateAfter(t *testing.T, cluster *testcluster.Cluster, operation func()) {
	t.Helper()
	executor, backupDirectory := cluster.Executors[0], cluster.NewPath()
	stateDirectory := filepath.Join(executor.DataDirectory, "state")
	executor.Stop()
	testcluster.RunTool(t, "cp", "-a", stateDirectory, backupDirectory)
	executor.Restart()
	operation()
	executor.Kill()
	require.NoError(t, os.RemoveAll(stateDirectory))
	require.NoError(t, os.Rename(backupDirectory, stateDirectory))
	executor.Restart()
}

func TestTheirsDropsTheChangeOfAForgottenCommit(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir notes")
		r := w.mount(0, "rmdir notes; echo once | tee job notes")
		revertExecutorStateAfter(t, cluster, func() { r.commit(plain) })

		w.restoreGeneration(1)
		require.Equal(t, []string{"job", "notes"}, listConflictPaths(r.failRebase(client.RebaseOptions{})))
		r.rebase(chooseTheirs("."))
		require.Equal(t, files{"notes/": ""}, r.readFiles())
	})
}

func TestCheckpointedChangeOfTypeIsCommittedOnce(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		t.Run("a file replaces a directory", func(t *testing.T) {
			w := newWorkspace(t, cluster, "mkdir notes")
			resumed := w.resumeCommittedChange("rmdir notes; echo once >notes", false)
			require.Equal(t, []string{"notes"}, listConflictPaths(resumed.failCommit(union, client.ErrConflict)))
			require.Equal(t, files{"notes": "once\n"}, w.readHead())
		})
		t.Run("a directory replaces a file", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo 0 >notes")
			resumed := w.resumeCommittedChange("rm notes; mkdir notes", false)
			w.restoreGeneration(1)
			require.Equal(t, []string{"notes"}, listConflictPaths(resumed.failRebase(client.RebaseOptions{})))
			resumed.rebase(chooseTheirs("notes"))
			require.Equal(t, files{"notes": "0\n"}, resumed.readFiles())
		})
	})
}

func TestRebaseReportsTheCommitOfAStashedChange(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, isLive := range []bool{false, true} {
			for expectedLog, options := range map[string]client.RebaseOptions{"0\nonce\n": chooseTheirs("."), "0\n": chooseOurs(".")} {
				t.Run(fmt.Sprintf("live=%t, ours=%t", isLive, options.Ours != nil), func(t *testing.T) {
					w := newWorkspace(t, cluster, "echo 0 >log")
					resumed := w.resumeCommittedChange("echo once | tee -a job log", isLive).execute("rm job; echo 0 >log")
					defer resumed.discard()
					w.change("rm job")
					require.Equal(t, []string{"job", "log"}, listConflictPaths(resumed.failRebase(client.RebaseOptions{Live: isLive, Merge: client.MergeUnion})))
					resumed.execute("echo once >job").failCommit(union, client.ErrConflict)

					options.Live = isLive
					resumed.execute("rm job").rebase(options)
					resumed.rebase(client.RebaseOptions{Live: isLive})
					resumed.commit(plain)
					require.Equal(t, files{"log": expectedLog}, w.readHead())
				})
			}
		}
	})
}

func TestRebaseHidesTheCommitOfSomeStashedChanges(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		// path is a checkpointed new file of r that another mount has committed.
		commitAfterStash := func(w *workspace, r *run, path string) {
			stashPath := filepath.Join(t.TempDir(), "stash")
			w.change("rm " + path)
			r.execute("mv " + path + " " + stashPath)
			expectedfailure.Run(t, "rebase-hides-the-commit-of-a-stashed-change", `^".*job" was committed again$`, func() error {
				if _, err := r.client.Rebase(t.Context(), r.Path, client.RebaseOptions{}); err != nil {
					requireCode(t, err, client.ErrConflict)
					return nil
				}
				if w.checkCommitConflicts(r.execute("mv "+stashPath+" "+path), plain) != nil && w.readHead()[path] != "" {
					return fmt.Errorf("%q was committed again", path)
				}
				return nil
			})
		}
		w := newWorkspace(t, cluster, "git init -q -b main; git config maintenance.auto false; git commit -q --allow-empty -m base")
		commitAfterStash(w, w.resumeCommittedChange("git -c core.logAllRefUpdates=false branch job", false), ".git/refs/heads/job")

		w = newWorkspace(t, cluster, "mkdir __pycache__")
		commitAfterStash(w, w.resumeCommittedChange("echo once >__pycache__/job", false), "__pycache__/job")

		w = newWorkspace(t, cluster, "echo 0 >log")
		original := w.mount(0, "echo once >job")
		revertExecutorStateAfter(t, cluster, func() { w.resume(1, original.checkpoint()).commit(plain) })
		commitAfterStash(w, original, "job")
	})
}
