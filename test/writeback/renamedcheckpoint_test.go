package writeback

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRenamedCheckpointedFileIsCommittedOnce(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, renameFile := range map[string]func(*run){
			"onto a saved file":   func(r *run) { r.execute("mv part log") },
			"to a new name":       func(r *run) { r.execute("mv part results") },
			"after an append":     func(r *run) { r.execute("echo later >>part; mv part log") },
			"after a rebase":      func(r *run) { r.rebase(client.RebaseOptions{}); r.execute("mv part log") },
			"before a rebase":     func(r *run) { r.execute("mv part log").rebase(client.RebaseOptions{}) },
			"around a checkpoint": func(r *run) { r.execute("mv part next").checkpoint(); r.execute("mv next log") },
			"outside the mount during a rebase": func(r *run) {
				outsidePath := filepath.Join(t.TempDir(), "part")
				r.execute("mv part " + outsidePath).rebase(client.RebaseOptions{})
				r.execute("mv " + outsidePath + " log")
			},
			"outside the mount during a checkpoint": func(r *run) {
				outsidePath := filepath.Join(t.TempDir(), "part")
				r.execute("mv part " + outsidePath).checkpoint()
				r.execute("mv " + outsidePath + " log")
			},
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
					second := runs[1-firstIndex]
					second.failCommit(union, client.ErrConflict)
					_, err := second.client.Rebase(t.Context(), second.Path, client.RebaseOptions{Merge: client.MergeUnion})
					requireCode(t, err, client.ErrConflict)
					require.Equal(t, 1, strings.Count(fmt.Sprint(w.readHead()), "once"))
				}
			})
		}
		t.Run("outside the mount during a live rebase", func(t *testing.T) {
			w, outsidePath := newWorkspace(t, cluster, "echo 0 >log"), filepath.Join(t.TempDir(), "part")
			original := w.mountWith(0, client.MountOptions{Cgroup: testcluster.NewCgroup(t, cgroup.AnyVersion).Path})
			defer original.discard()
			resumed := w.resume(1, original.execute("cp log part; echo once >>part").checkpoint())
			w.change("echo 0 >unrelated")
			original.execute("mv part " + outsidePath).rebase(client.RebaseOptions{Live: true})
			resumed.execute("mv part log").commit(union)
			original.execute("mv "+outsidePath+" log").failCommit(union, client.ErrConflict)
			require.Equal(t, "0\nonce\n", w.readHead()["log"])
		})
		t.Run("a rebase conflicts on a new name after a commit of the first name", func(t *testing.T) {
			for _, script := range []string{"echo later >>part; mv part results", "(cat part; echo later) >results; rm part"} {
				w := newWorkspace(t, cluster, "echo 0 >log")
				original := w.mount(0, "echo once >part")
				resumed := w.resume(1, original.checkpoint()).execute(script)
				original.commit(plain)
				_, err := resumed.client.Rebase(t.Context(), resumed.Path, client.RebaseOptions{})
				require.Equal(t, []string{"results"}, listConflictPaths(requireCode(t, err, client.ErrConflict)))
			}
		})
		t.Run("a deleted file makes no other path conflict", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo 0 >log")
			original := w.mount(0, "echo 1 >part")
			resumed := w.resume(1, original.checkpoint())
			original.execute("rm part; echo original >>log").commit(union)
			resumed.execute("rm part; echo resumed >>log").commit(union)
			require.Equal(t, files{"log": "0\noriginal\nresumed\n"}, w.readHead())
		})
		// 100,000 lines take several chunks.
		for _, lineCount := range []int{1, 100_000} {
			t.Run(fmt.Sprintf("copy of a log of %d lines", lineCount), func(t *testing.T) {
				w := newWorkspace(t, cluster, fmt.Sprintf("seq %d >log", lineCount))
				original := w.mount(0, "cp log log.bak; printf 1 >step")
				resumed := w.resume(1, original.checkpoint())
				original.execute("rm log.bak step; echo original >>log").commit(union)
				resumed.execute("rm log.bak step; echo resumed >>log").commit(union)
				require.True(t, strings.HasSuffix(w.readHead()["log"], fmt.Sprintf("%d\noriginal\nresumed\n", lineCount)))

				original = w.mount(0, "cp log part; echo once >>part")
				resumed = w.resume(1, original.checkpoint())
				original.execute("mv part log").commit(union)
				resumed.execute("mv part log").failCommit(union, client.ErrConflict)
			})
		}
		for name, renameFile := range map[string]func(*run){
			"one rename":  func(r *run) { r.execute("mv part log") },
			"two renames": func(r *run) { r.execute("mv part next; echo later >>next").checkpoint(); r.execute("mv next log") },
		} {
			t.Run(name+" after a commit of the first name", func(t *testing.T) {
				w := newWorkspace(t, cluster, "echo 0 >log")
				original := w.mount(0, "cp log part; echo once >>part")
				resumed := w.resume(1, original.checkpoint())
				original.commit(plain)
				original.execute("mv part log").commit(union)
				renameFile(resumed)
				require.Equal(t, []string{"log"}, listConflictPaths(resumed.failCommit(union, client.ErrConflict)))
				_, err := resumed.client.Rebase(t.Context(), resumed.Path, client.RebaseOptions{Merge: client.MergeUnion})
				requireCode(t, err, client.ErrConflict)
				resumed.rebase(client.RebaseOptions{Theirs: []string{"log"}})
				original.execute("echo original >>log").commit(union)
				resumed.execute("echo resumed >>log").commit(union)
				require.Equal(t, files{"log": "0\nonce\noriginal\nresumed\n"}, w.readHead())
			})
		}
		t.Run("a rename merges after a commit of another checkpointed file", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo 0 >log")
			original := w.mount(0, "cp log part; echo once >>part; echo 1 >other")
			resumed := w.resume(1, original.checkpoint())
			original.execute("rm part").commit(plain)
			original.execute("echo original >>log").commit(union)
			resumed.execute("rm other; mv part log").commit(union)
			require.Equal(t, files{"log": "0\noriginal\nonce\n", "other": "1\n"}, w.readHead())
		})
		t.Run("a mount does not conflict with its own commit", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo 0 >log")
			r := w.mount(0, "echo first >>log; cp log backup")
			r.checkpoint()
			w.change("echo other >>log")
			r.execute("rm backup").commit(union)
			r.execute("echo second >>log").commit(union)
			for _, line := range []string{"third", "fourth"} {
				r.execute("cp log backup; echo " + line + " >>backup").checkpoint()
				r.execute("mv backup log").commit(union)
			}
			require.Equal(t, files{"log": "0\nother\nfirst\nsecond\nthird\nfourth\n"}, w.readHead())
		})
	})
}

func TestCheckpointedFileIsCommittedTwiceAfterAnUnmatchedRename(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const rewrite = "sed -i '1i header' part; mv part results"
		outsidePath := filepath.Join(t.TempDir(), "part")
		// The scripts of the original, of the resumed mount, and of the resumed mount after an optional first commit.
		for _, scripts := range [][3]string{
			{"mv part first", "mv part second"},
			{"true", "mv part results"},
			{rewrite, rewrite},
			{"mv part results", "echo 1 >other; mv part " + outsidePath, "mv " + outsidePath + " results"},
		} {
			w := newWorkspace(t, cluster, "echo 0 >log")
			original := w.mount(0, "echo once >part")
			resumed := w.resume(1, original.checkpoint()).execute(scripts[1])
			if scripts[2] != "" {
				resumed.commit(plain)
				resumed.execute(scripts[2])
			}
			original.execute(scripts[0]).commit(union)
			expectedfailure.Run(t, "renamed-checkpointed-change-is-committed-twice", `^both commits were accepted: .*once.*once`, func() error {
				return w.checkCommitConflicts(resumed, union)
			})
		}
	})
}

func TestDeletedCheckpointedHeaderMakesANewFileConflict(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 0 >log")
		original := w.mount(0, "echo id,name >header.csv")
		resumed := w.resume(1, original.checkpoint()).execute("(cat header.csv; echo 1,b) >b.csv; rm header.csv")
		original.commit(plain)
		expectedfailure.Run(t, "deleted-header-makes-a-new-file-conflict", `^conflict on \["b.csv"\]$`, func() error {
			if _, err := resumed.client.Rebase(t.Context(), resumed.Path, client.RebaseOptions{}); err != nil {
				return fmt.Errorf("conflict on %q", listConflictPaths(requireCode(t, err, client.ErrConflict)))
			}
			return nil
		})
		resumed.rebase(client.RebaseOptions{Ours: []string{"b.csv"}})
		w.change("echo upstream >>log")
		resumed.execute("echo resumed >>log").commit(union)
		require.Equal(t, files{"log": "0\nupstream\nresumed\n", "header.csv": "id,name\n", "b.csv": "id,name\n1,b\n"}, w.readHead())
	})
}

// checkCommitConflicts commits r, and returns an error with the head's files if that is accepted. Any refusal but a conflict fails the test.
func (w *workspace) checkCommitConflicts(r *run, options client.CommitOptions) error {
	w.t.Helper()
	if _, err := r.client.Commit(w.t.Context(), r.Path, options); err != nil {
		requireCode(w.t, err, client.ErrConflict)
		return nil
	}
	return fmt.Errorf("both commits were accepted: %q", w.readHead())
}

func TestCheckpointedFileIsMergedTwiceAfterRenamesToOnePath(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const bug = "renamed-checkpointed-change-is-committed-twice"
		t.Run("excluded source", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo 0 >log").setRules(client.PathRules{Exclude: []string{"*.tmp"}})
			original := w.mount(0, "cp log part.tmp; echo once >>part.tmp")
			resumed := w.resume(1, original.checkpoint()).execute("mv part.tmp log")
			original.execute("mv part.tmp log").commit(union)
			expectedfailure.Run(t, bug, `"log":"0\\nonce\\nonce\\n"`, func() error { return w.checkCommitConflicts(resumed, union) })
		})
		t.Run("merged target", func(t *testing.T) {
			w := newWorkspace(t, cluster, "echo 0 >log")
			original := w.mount(0, "(cat log; echo own; echo once) >part")
			resumed := w.resume(1, original.checkpoint())
			original.execute("mv part log").commit(union)
			resumed.execute("echo own >>log").commit(client.CommitOptions{Merge: client.MergeUnion, Paths: []string{"log"}})
			resumed.execute("mv part log")
			expectedfailure.Run(t, bug, `"log":"0\\nown\\nonce\\nown\\nonce\\n"`, func() error { return w.checkCommitConflicts(resumed, union) })
		})
	})
}
