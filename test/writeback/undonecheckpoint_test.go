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

func TestTheirsDoesNotDropBothNamesOfACheckpointedPath(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		mixedChoices := client.RebaseOptions{Ours: []string{"draft"}, Theirs: []string{"final"}}
		for name, c := range map[string]struct {
			checkpointedScript, resumedScript, target string
			options                                   client.RebaseOptions
		}{
			"later move":               {"echo stub >final", "mv draft final", "final", chooseTheirs(".")},
			"later move, named target": {"echo stub >final", "mv draft final", "final", chooseTheirs("final")},
			"rewritten move":           {"echo stub >final", "(echo title; cat draft) >final; rm draft", "final", chooseTheirs(".")},
			"edit and recreation":      {"echo stub >final", "mv draft final; sed -i 1ititle final; touch draft", "final", chooseTheirs(".")},
			"move into a directory":    {"rm notes; mkdir notes", "mv draft notes/final", "notes/final", chooseTheirs(".")},
			"checkpointed move":        {"mv draft final", "true", "final", mixedChoices},
			"recreated source":         {"mv draft final; echo next >draft", "true", "final", mixedChoices},
		} {
			t.Run(name, func(t *testing.T) {
				w := newWorkspace(t, cluster, "echo confirmed >draft; echo 0 >notes")
				resumed := w.resumeCommittedChange(c.checkpointedScript, false).execute(c.resumedScript)
				w.restoreGeneration(1)
				require.Equal(t, []string{c.target}, listConflictPaths(resumed.failRebase(c.options)))
				resumed.rebase(chooseOurs("."))
				resumed.commit(plain)
				require.Contains(t, w.readHead()[c.target], "confirmed\n")
			})
		}
		t.Run("theirs for both paths restores the source", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo confirmed >draft")
			resumed := w.resumeCommittedChange("mv draft final", false)
			w.restoreGeneration(1)
			resumed.rebase(chooseTheirs("."))
			require.Equal(t, files{"draft": "confirmed\n"}, resumed.readFiles())
		})
	})
}

func TestTheirsDropsBothNamesOfAMoveOntoAnUpstreamFile(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo confirmed >draft")
		r := w.mount(0, "mv draft final")
		w.change("echo stub >final")
		expectedfailure.Run(t, "theirs-drops-a-move-onto-an-upstream-file", `^the mount has only map\["final":"stub\\n"\]$`, func() error {
			if _, err := r.client.Rebase(t.Context(), r.Path, chooseTheirs(".")); err != nil {
				requireCode(t, err, client.ErrConflict)
			} else if actual := r.readFiles(); actual["draft"] != "confirmed\n" {
				return fmt.Errorf("the mount has only %q", actual)
			}
			return nil
		})
	})
}

func TestTheirsMustNameAPossiblyRenamedCheckpointedFile(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "")
		resumed := w.resumeCommittedChange("echo id,name >header.csv", false).execute("(cat header.csv; echo 1,b) >b.csv; rm header.csv")
		require.Equal(t, []string{"b.csv"}, listConflictPaths(resumed.failRebase(chooseTheirs("."))))
		resumed.rebase(client.RebaseOptions{Ours: []string{"b.csv"}, Theirs: []string{"."}})
		require.Equal(t, files{"header.csv": "id,name\n", "b.csv": "id,name\n1,b\n"}, resumed.readFiles())
	})
}

func TestRebaseIgnoresAnUndoneChangeOfAnEarlierCheckpoint(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, options := range []client.RebaseOptions{{}, chooseOurs(".")} {
			w := newWorkspace(t, cluster, "echo base >config")
			original := w.mount(0, "echo debug >>config")
			original.checkpoint()
			original.execute("echo base >config; echo 1 >step1").commit(plain)
			original.rebase(client.RebaseOptions{})
			resumed := w.resume(1, original.checkpoint()).execute("echo 2 >step2")
			original.execute("echo confirmed >>config").commit(plain)
			resumed.rebase(options)
			resumed.commit(plain)
			require.Equal(t, files{"config": "base\nconfirmed\n", "step1": "1\n", "step2": "2\n"}, w.readHead())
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

		w = newWorkspace(t, cluster, "echo 0 >log")
		commitAfterStash(w, w.resumeCommittedChange("echo once >job", false), "job")

		w = newWorkspace(t, cluster, "mkdir __pycache__")
		commitAfterStash(w, w.resumeCommittedChange("echo once >__pycache__/job", false), "__pycache__/job")

		w = newWorkspace(t, cluster, "echo 0 >log")
		original := w.mount(0, "echo once >job")
		revertExecutorStateAfter(t, cluster, func() { w.resume(1, original.checkpoint()).commit(plain) })
		commitAfterStash(w, original, "job")
	})
}
