package writeback

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

var acceptSuperseded = client.CommitOptions{AcceptSuperseded: true, Merge: client.MergeUnion}

// requireSuperseded checks that r can neither commit nor rebase, and that both refusals change nothing.
func (w *workspace) requireSuperseded(r *run) {
	w.t.Helper()
	expectedHead, expectedFiles := w.readHead(), r.readFiles()
	require.Contains(w.t, r.failCommit(union, client.ErrSuperseded).Message, "--accept-superseded")
	_, err := r.client.Rebase(w.t.Context(), r.Path, chooseTheirs("."))
	requireCode(w.t, err, client.ErrSuperseded)
	status, err := r.client.GetStatus(w.t.Context(), r.Path)
	require.NoError(w.t, err)
	require.Equal(w.t, "superseded", status.Problem)
	require.Equal(w.t, expectedHead, w.readHead())
	require.Equal(w.t, expectedFiles, r.readFiles())
}

// resumeCommittedChange returns a resumed mount whose original has committed the checkpointed effect of script.
func (w *workspace) resumeCommittedChange(script string, options client.MountOptions) *run {
	w.t.Helper()
	original := w.mount(0, script)
	options.Checkpoint = original.checkpoint()
	original.commit(plain)
	original.unmount()
	return w.mountWith(1, options)
}

func TestRenamedCheckpointedFileIsCommittedOnce(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		stashDuring := func(operation func(*run)) func(*run) {
			return func(r *run) {
				outsidePath := filepath.Join(t.TempDir(), "part")
				operation(r.execute("mv part " + outsidePath))
				r.execute("mv " + outsidePath + " log")
			}
		}
		for name, renameFile := range map[string]func(*run){
			"onto a saved file":           func(r *run) { r.execute("mv part log") },
			"to a new name":               func(r *run) { r.execute("mv part results") },
			"to different names":          func(r *run) { r.execute("mv part " + r.ID) },
			"after an append":             func(r *run) { r.execute("echo later >>part; mv part log") },
			"after a rewrite":             func(r *run) { r.execute("sed -i '1i header' part; mv part results") },
			"after a rebase":              func(r *run) { r.rebase(client.RebaseOptions{}); r.execute("mv part log") },
			"before a rebase":             func(r *run) { r.execute("mv part log").rebase(client.RebaseOptions{}) },
			"around a checkpoint":         func(r *run) { r.execute("mv part next").checkpoint(); r.execute("mv next log") },
			"stashed during a rebase":     stashDuring(func(r *run) { r.rebase(client.RebaseOptions{}) }),
			"stashed during a checkpoint": stashDuring(func(r *run) { r.checkpoint() }),
		} {
			t.Run(name, func(t *testing.T) {
				for firstIndex := range 2 {
					w := newWorkspace(t, cluster, "echo 0 >log")
					original := w.mount(0, "cp log part; echo once >>part")
					runs := []*run{original, w.resume(1, original.checkpoint())}
					w.change("echo 0 >unrelated")
					renameFile(runs[0])
					renameFile(runs[1])
					runs[firstIndex].commit(union)
					w.requireSuperseded(runs[1-firstIndex])
					require.Equal(t, 1, strings.Count(fmt.Sprint(w.readHead()), "once"))
				}
			})
		}
		t.Run("excluded source", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo 0 >log").setRules(client.PathRules{Exclude: []string{"*.tmp"}})
			original := w.mount(0, "cp log part.tmp; echo once >>part.tmp")
			resumed := w.resume(1, original.checkpoint()).execute("mv part.tmp log")
			original.execute("mv part.tmp log").commit(union)
			w.requireSuperseded(resumed)
		})
		t.Run("a mount is not superseded by its own commits", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo 0 >log")
			r := w.mount(0, "echo first >>log; cp log backup")
			r.checkpoint()
			w.change("echo other >>log")
			r.execute("rm backup").commit(union)
			r.execute("echo second >>log").commit(union)
			for _, line := range []string{"third", "fourth"} {
				r.execute("cp log backup; echo " + line + " >>backup").checkpoint()
				r.execute("mv backup log").commit(union)
				r.rebase(client.RebaseOptions{})
			}
			require.Equal(t, files{"log": "0\nother\nfirst\nsecond\nthird\nfourth\n"}, w.readHead())
		})
	})
}

func TestRebaseFencesASupersededMount(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, c := range map[string]struct{ checkpointedScript, upstreamScript, resumedScript string }{
			"deleted upstream":        {"echo once >job", "rm job", "true"},
			"stashed":                 {"echo once >job", "rm job", "rm job"},
			"stashed and regenerable": {"mkdir __pycache__; echo once >__pycache__/job", "rm __pycache__/job", "rm __pycache__/job"},
			"renamed":                 {"echo once >part", "echo 1 >other", "mv part job"},
			"moved onto":              {"echo stub >final", "rm final", "mv draft final"},
			"changed type":            {"rm draft; mkdir draft", "rmdir draft; echo confirmed >draft", "true"},
			"Git branch":              {"git branch job", "git branch -qD job", "true"},
			"stashed Git branch":      {"git branch job", "git branch -qD job", "git branch -qD job"},
		} {
			for _, isLive := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, live=%t", name, isLive), func(t *testing.T) {
					var options client.MountOptions
					if isLive {
						options.Cgroup = testcluster.NewCgroup(t, cgroup.AnyVersion).Path
					}
					w := newWorkspace(t, cluster, "echo confirmed >draft; git init -q -b main; git config maintenance.auto false; git commit -q --allow-empty -m base")
					resumed := w.resumeCommittedChange(c.checkpointedScript, options).execute(c.resumedScript)
					defer resumed.discard()
					w.change(c.upstreamScript)
					_, err := resumed.client.Rebase(t.Context(), resumed.Path, client.RebaseOptions{Live: isLive, Theirs: []string{"."}})
					requireCode(t, err, client.ErrSuperseded)
					w.requireSuperseded(resumed)
				})
			}
		}
	})
}

func TestSupersededMountCanSaveItsWork(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		t.Run("a derived file is saved, and both mounts go on", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo 0 >log")
			original := w.mount(0, "echo id,name >header.csv")
			resumed := w.resume(1, original.checkpoint()).execute("(cat header.csv; echo 1,b) >b.csv; rm header.csv")
			original.commit(plain)
			resumed.commit(acceptSuperseded)
			resumed.execute("echo resumed >>log").commit(plain)
			original.execute("echo original >>log").commit(union)
			require.Equal(t, files{"log": "0\nresumed\noriginal\n", "header.csv": "id,name\n", "b.csv": "id,name\n1,b\n"}, w.readHead())
		})
		t.Run("no file is merged afterwards, also in its checkpoints", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo 0 >log")
			r := w.resumeCommittedChange("echo once >>log", client.MountOptions{}).execute("echo 1 >own")
			w.requireSuperseded(r)
			r = w.migrate(r)
			w.requireSuperseded(r)
			r.failCommit(acceptSuperseded, client.ErrConflict)
			r = w.migrate(r)
			r.failCommit(union, client.ErrConflict)
			require.Equal(t, []string{"log"}, listConflictPaths(r.failRebase(client.RebaseOptions{Merge: client.MergeUnion})))
			r.rebase(chooseTheirs("log"))
			r.commit(plain)
			require.Equal(t, files{"log": "0\nonce\n", "own": "1\n"}, w.readHead())
		})
		t.Run("the flag does not spare the other copies of a winner", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo 0 >log")
			original := w.mount(0, "echo once >>log")
			w.resume(1, original.checkpoint()).commit(acceptSuperseded)
			w.requireSuperseded(original)
		})
		t.Run("a fork leaves the fence, as does a restart", func(t *testing.T) {
			testcluster.RequireIntegration(t)
			w := newWorkspace(t, cluster, "echo 0 >log")
			r := w.resumeCommittedChange("echo once >>log", client.MountOptions{})
			w.requireSuperseded(r)
			require.True(t, r.commit(client.CommitOptions{ToFork: w.name + "-fork", AcceptSuperseded: true}).Changed)
			cluster.Executors[1].Kill()
			cluster.Executors[1].Restart()
			w.requireSuperseded(r.execute("echo 0 >log"))
		})
	})
}

func TestOneOfConcurrentCopiesCommits(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, script := range []string{"true", "touch $(seq -f $$-%g 1500)"} { // The second commit takes several log entries.
			w := newWorkspace(t, cluster, "echo 0 >log")
			checkpointID := w.mount(0, "echo once >>log").checkpoint()
			var runs []*run
			for index := range 4 {
				runs = append(runs, w.resume(index%2, checkpointID).execute(script))
			}
			var group sync.WaitGroup
			codes := make([]client.Code, len(runs))
			for index, r := range runs {
				group.Go(func() {
					if _, err := r.client.Commit(t.Context(), r.Path, union); err != nil {
						codes[index] = client.GetCode(err)
					}
				})
			}
			group.Wait()
			require.ElementsMatch(t, []client.Code{"", client.ErrSuperseded, client.ErrSuperseded, client.ErrSuperseded}, codes)
			require.Equal(t, "0\nonce\n", w.readHead()["log"])
		}
	})
}

func TestSalvagedCopyDoesNotSupersedeAWholeCommit(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 0 >log")
		winner := w.mount(0, "echo once >>log")
		loser := w.resume(1, winner.checkpoint())
		winner.commit(plain)
		loser.execute("echo 0 >log; echo 1 >salvaged").commit(acceptSuperseded)
		w.change("echo other >>log")
		winner.execute("echo later >>log").commit(union)
		require.Equal(t, files{"log": "0\nonce\nother\nlater\n", "salvaged": "1\n"}, w.readHead())
	})
}
