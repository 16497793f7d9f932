package writeback

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// One history goes through a fork into one workspace, and through a mount into its twin. The heads are equal, unless the fork's merge is rejected.
func TestForkMergesEqualAMountOrAreRejected(t *testing.T) {
	t.Parallel()
	cluster, acceptedCount, rejectedCount := testcluster.GetShared(t, testcluster.Copy), 0, 0
	ownEdits := []string{
		"echo %s >> note", "echo %s > run.log", "mkdir -p drafts; echo %s > drafts/%s", "mkdir -p build; echo %s > build/a", "mkdir -p build; echo %s > build/%s",
	}
	otherEdits := []string{"echo %s >> note", "rm -f run.log", "rm -rf drafts", "rm -rf build", "echo %s > other", "true"}
	saves := [][]string{{"run.log"}, {"run.log"}, {"run.log"}, {"run.log", "build"}, nil}
	rules := client.PathRules{Exclude: []string{"*.log"}, Regenerable: []string{"build/"}, Merge: []client.MergeRule{{Glob: "note", Mode: "union"}}}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 5))
		w, twin := newWorkspace(t, cluster, "echo 0 > note").setRules(rules), newWorkspace(t, cluster, "echo 0 > note").setRules(rules)
		fork, r := w.createFork(), twin.mount(0, "")
		forkMount := fork.mount(0, "")
		for step := range 5 {
			other, own := pickEdits(random, otherEdits, 1, fmt.Sprint("other", step)), pickEdits(random, ownEdits, 2, fmt.Sprint("own", step))
			options := client.CommitOptions{Save: saves[random.IntN(len(saves))], Merge: client.MergeText}
			description := fmt.Sprintf("seed %d, step %d: %q, then %q with %v", seed, step, other, own, options.Save)
			w.change(other)
			twin.change(other)
			forkMount.execute(own).commit(client.CommitOptions{Save: []string{"run.log"}})
			if _, err := w.mergeFork(fork, options); err != nil {
				require.Contains(t, []client.Code{client.ErrConflict, client.ErrInvalidArgument}, client.GetCode(err), description)
				rejectedCount++
				break
			}
			_, err := r.client.Commit(t.Context(), r.execute(own).Path, options)
			require.NoError(t, err, description)
			require.Equal(t, twin.readHead(), w.readHead(), description)
			acceptedCount++
		}
	}
	require.Greater(t, acceptedCount, 2*rejectedCount)
	require.Positive(t, rejectedCount)
}

func TestLaterForkMerges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, testcluster.Copy)
	requireMerge := func(w, fork *workspace, options client.CommitOptions) client.CommitResult {
		result, err := w.mergeFork(fork, options)
		require.NoError(w.t, err)
		return result
	}
	failMerge := func(w, fork *workspace, options client.CommitOptions, code client.Code) string {
		_, err := w.mergeFork(fork, options)
		return requireCode(w.t, err, code).Message
	}
	savePaths := func(paths ...string) client.CommitOptions {
		return client.CommitOptions{Save: paths, Merge: client.MergeText}
	}
	for name, test := range map[string]func(w, fork *workspace){
		"repeat": func(w, fork *workspace) {
			fork.change("echo 1 > work")
			first, second := requireMerge(w, fork, plain), requireMerge(w, fork, plain)
			require.Equal(w.t, []any{false, first.Generation, first.GenerationID}, []any{second.Changed, second.Generation, second.GenerationID})
		},
		"private checkout": func(w, fork *workspace) {
			w.configure(client.ConfigurationUpdate{GitCheckout: "private"})
			fork.change("git switch -qc fix; echo 1 >> stamp; git commit -qam Fix")
			require.Contains(w.t, failMerge(w, fork, plain, client.ErrInvalidArgument), "private Git checkout")
			requireMerge(w, fork, savePaths(".git"))
			require.Equal(w.t, "0\n1\n", w.readHead()["stamp"])
		},
		"private checkout after a merge that moved the branch": func(w, fork *workspace) {
			w.configure(client.ConfigurationUpdate{GitCheckout: "private"})
			fork.change("echo 1 > stamp; git commit -qam 1; git branch fix")
			requireMerge(w, fork, plain)
			for _, content := range []string{"2", "3"} {
				fork.change("git switch -q fix; echo " + content + " > stamp; git commit -qam Fix")
				failMerge(w, fork, plain, client.ErrInvalidArgument)
				fork.change("git switch -q main")
				requireMerge(w, fork, plain)
				require.Equal(w.t, "1 "+content, w.inspectHead("cat stamp; git status -s; git show fix:stamp"))
			}
		},
		"excluded path that the source has too": func(w, fork *workspace) {
			fork.change("echo 1 > .env")
			requireMerge(w, fork, plain)
			w.setRules(client.PathRules{Exclude: []string{".env"}})
			fork.change("echo secret >> .env")
			require.Contains(w.t, failMerge(w, fork, plain, client.ErrInvalidArgument), `--save ".env"`)
		},
		"saved and deleted": func(w, fork *workspace) {
			w.setRules(client.PathRules{Exclude: []string{"*.log"}})
			fork.change("mkdir drafts; echo 1 | tee run.log drafts/a")
			requireMerge(w, fork, savePaths("run.log"))
			w.change("rm run.log; mv drafts published")
			require.False(w.t, requireMerge(w, fork, savePaths("run.log")).Changed)
			fork.change("echo 1 > drafts/b")
			failMerge(w, fork, savePaths("run.log"), client.ErrConflict)
		},
		"omitted output": func(w, fork *workspace) {
			w.setRules(client.PathRules{Regenerable: []string{"build/", "out/"}}).change("mkdir out; echo other > out/a")
			fork.change("mkdir build out; echo 1 | tee build/a out/a")
			requireMerge(w, fork, plain)
			requireMerge(w, fork, savePaths("build"))
			require.Equal(w.t, "1\n", w.readHead()["build/a"])
			failMerge(w, fork, savePaths("out"), client.ErrConflict)
		},
		"omitted output that the source changed too": func(w, fork *workspace) {
			w.setRules(client.PathRules{Regenerable: []string{"out/"}}).change("mkdir out; echo other > out/a")
			fork.change("mkdir out; cp stamp out/a; echo 1 > note")
			requireMerge(w, fork, plain)
			fork.change("rm note") // The outputs are older than this deletion, so none is its target.
			require.True(w.t, requireMerge(w, fork, plain).Changed)
			fork.change("rm stamp")
			failMerge(w, fork, text, client.ErrConflict)
			fork.change("git restore stamp; git add out; git commit -qm Track")
			failMerge(w, fork, union, client.ErrConflict)
		},
		"times": func(w, fork *workspace) {
			fork.change("touch -d @1000000000 own")
			requireMerge(w, fork, plain)
			w.change("touch -d @2000000000 stamp")
			fork.change("touch -d @1100000000 stamp own")
			require.Equal(w.t, []string{"stamp"}, listSkippedPaths(requireMerge(w, fork, plain).Skipped))
			head := w.mount(1, "")
			for path, expected := range map[string]int64{"stamp": 2000000000, "own": 1100000000} {
				info, err := os.Stat(filepath.Join(head.Path, path))
				require.NoError(w.t, err)
				require.Equal(w.t, expected, info.ModTime().Unix(), path)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t, cluster, "git init -q -b main .; echo 0 > stamp; git add -A; git commit -qm Initial")
			test(w, w.createFork())
		})
	}
}
