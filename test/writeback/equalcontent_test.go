package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestEqualContentAloneIsNoMove(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		start := func(path, theirLine, ourLine string) (*workspace, *run) {
			w := newWorkspace(t, cluster, "echo ok > health; touch -d 2020-01-01 health; touch results.log")
			r := w.mount(0, "rm health; echo "+ourLine+" >> "+path)
			w.change("rm health; echo " + theirLine + " >> " + path)
			return w, r
		}
		for _, lines := range [][2]string{{"ok", "failed"}, {"failed", "ok"}} {
			w, r := start("results.log", lines[0], lines[1])
			require.Equal(t, []string{"health"}, listConflictPaths(r.failCommit(union, client.ErrConflict)))
			r.rebase(client.RebaseOptions{Merge: client.MergeUnion, Theirs: []string{"health"}})
			r.commit(plain)
			require.Equal(t, files{"results.log": lines[0] + "\n" + lines[1] + "\n"}, w.readHead())
			_, r = start("new.txt", lines[0], lines[1])
			r.failCommit(text, client.ErrConflict)
		}
	})
}

func TestChoiceKeepsAnUnrelatedFileOfEqualContent(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, choice := range []client.RebaseOptions{chooseOurs("scratch"), chooseTheirs("scratch")} {
			w := newWorkspace(t, cluster, "echo ok > scratch; touch -d 2020-01-01 scratch")
			r := w.mount(0, "rm scratch; echo ok > own")
			w.change("rm scratch; echo ok > upstream")
			r.rebase(choice)
			require.Equal(t, files{"own": "ok\n", "upstream": "ok\n"}, r.readFiles())
		}
	})
}

func TestUnionNeverJoinsAMoveWhoseTimeChanged(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		start := func(edit string) (*workspace, *run) {
			w := newWorkspace(t, cluster, "echo count=1 > old.txt; touch -d 2020-01-01 old.txt")
			r := w.mount(0, "mv old.txt new.txt; "+edit)
			w.change("mv old.txt new.txt; touch new.txt")
			return w, r
		}
		_, r := start("sed -i s/1/2/ new.txt")
		r.failCommit(union, client.ErrConflict)

		w, r := start("echo count=2 > new.txt")
		r.failCommit(union, client.ErrConflict)
		require.Equal(t, files{"new.txt": "count=1\n"}, w.readHead())
	})
}

func TestFileThatTheExecutorRewroteIsNoCopy(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, script := range []string{"rm a", "mv a c; touch -r b c; mv c b"} {
			for _, isResumed := range []bool{false, true} {
				w := newWorkspace(t, cluster, "echo 1 > a; touch -d 2020-01-01 a")
				r := w.mount(0, "echo work > notes")
				w.change("echo 1 > b; touch -d 2021-01-01 b")
				if r.rebase(client.RebaseOptions{}); isResumed {
					r = w.migrate(r)
				}
				r.execute(script)
				if w.change("echo 2 > b"); script == "rm a" {
					r.commit(plain)
				} else {
					require.Equal(t, []string{"b"}, listConflictPaths(r.failCommit(plain, client.ErrConflict)))
				}
			}
		}
	})
}
