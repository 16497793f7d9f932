package writeback

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const twoDrafts = "mkdir p; echo A > p/a; echo B > p/b; touch -d 2020-01-01 p/a; touch -d 2020-01-02 p/b"

func TestMovesOfDifferentFilesToOneNameConflict(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, c := range [][2]string{
			{"mv p/a a", "mv p/b a"},
			{"mv p/a a; echo x >> a", "mv p/b a"},
			{"mv p/a a", "mv p/b a; echo x >> a"},
			{"mv p/b a; sed -i s/B/Bx/ a", "mv p/a a"},
		} {
			w := newWorkspace(t, cluster, twoDrafts)
			r := w.mount(0, c[0]+"; rm -r p")
			w.change(c[1] + "; rm -r p")
			require.Equal(t, []string{"a", "p/a", "p/b"}, listConflictPaths(r.failCommit(text, client.ErrConflict)), c)
			require.Equal(t, []string{"a", "p/a", "p/b"}, listConflictPaths(r.failRebase(mergeText)), c)
		}
	})
}

func TestSameMoveOfADirectoryConflictsWithEdits(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const move, edit = "mv p q", "; sed -i s/$/x/ q/a q/b"
		for _, c := range [][2]string{{move, move + edit}, {move + edit, move}} {
			w := newWorkspace(t, cluster, twoDrafts)
			r := w.mount(0, c[0])
			w.change(c[1])
			require.Equal(t, []string{"p/a", "p/b", "q/a", "q/b"}, listConflictPaths(r.failCommit(text, client.ErrConflict)), c)
			require.Equal(t, []string{"p/a", "p/b"}, listConflictPaths(r.failCommit(union, client.ErrConflict)), c)
		}
	})
}

func TestMoveThatBothSidesEditedConflicts(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, c := range []struct {
			options      client.CommitOptions
			upstreamEdit string
			conflicts    []string
		}{{union, "echo redacted > b.log", []string{"a.log"}}, {text, ": > b.log", []string{"a.log", "b.log"}}} {
			w := newWorkspace(t, cluster, "echo secret > a.log")
			r := w.mount(0, "mv a.log b.log; echo more >> b.log")
			w.change("mv a.log b.log; " + c.upstreamEdit)
			require.Equal(t, c.conflicts, listConflictPaths(r.failCommit(c.options, client.ErrConflict)), c.upstreamEdit)
		}
	})
}

func TestCommitOfOneHalfOfAMoveRepeatsNoLine(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 1 > a.log")
		r := w.mount(0, "mv a.log b.log")
		w.change("mv a.log b.log; echo 2 >> b.log")
		options := union
		for _, path := range []string{"b.log", "a.log"} {
			if options.Paths = []string{path}; path == "a.log" {
				r.failCommit(options, client.ErrInvalidArgument)
				options.Omit = []string{"b.log"}
			}
			require.Equal(t, []string{"a.log"}, listConflictPaths(r.failCommit(options, client.ErrConflict)))
		}
		require.Equal(t, files{"b.log": "1\n2\n"}, w.readHead())
	})
}

func TestTwoNewFilesConflictIfOneIsEmpty(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, c := range [][2]string{{"touch claim", "touch claim"}, {"touch claim", "echo 1 > claim"}, {"echo 1 > claim", "touch claim"}} {
			w := newWorkspace(t, cluster, "echo 1 > other")
			r := w.mount(0, c[0])
			w.change(c[1])
			require.Equal(t, []string{"claim"}, listConflictPaths(r.failCommit(text, client.ErrConflict)), c)
		}
	})
}

func TestChoicesCannotDropBothNamesOfAMovedFile(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const moveInside, moveOutside = "mv report old/report", "mv report final; rmdir old"
		for _, c := range []struct {
			own, upstream string
			options       client.RebaseOptions
		}{
			{moveInside, moveOutside, client.RebaseOptions{Ours: []string{"report"}, Theirs: []string{"old"}}},
			{moveOutside, moveInside, client.RebaseOptions{Ours: []string{"old"}, Theirs: []string{"report"}}},
		} {
			w := newWorkspace(t, cluster, "mkdir old; echo 1 > report")
			r := w.mount(0, c.own)
			w.change(c.upstream)
			require.Equal(t, []string{"report"}, listConflictPaths(r.failRebase(c.options)), c.own)
		}
	})
}

func TestMoveConflictsIfOnlyOneSideDeletedTheOtherSource(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const moveA, moveB = "mv p/a final", "mv p/b final; rm p/a"
		for _, c := range [][2]string{{moveA, moveB}, {moveB, moveA}, {moveA, moveB + "; echo x >> final"}} {
			w := newWorkspace(t, cluster, twoDrafts)
			r := w.mount(0, c[0])
			w.change(c[1])
			require.Equal(t, []string{"final", "p/a"}, listConflictPaths(r.failCommit(text, client.ErrConflict)), c)
		}
	})
}

func TestMergeOfAMoveRestoresNoDeletedLine(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, c := range []struct{ base, own, upstream string }{
			{"touch x y; echo secret > a; echo 1 > b", "mv a x; mv b y", "mv a x; mv b y; echo redacted > x; echo 2 > y"},
			{"echo 1 > x; seq 3 > a", "mv a x", "mv a x; sed -i 2d x"},
			{"echo 1 > x; seq 3 > a", "mv a x; echo more >> x", "mv a x; sed -i 2d x"},
			{"echo secret > a", "mv a x; sed -i.bak s/t/t/ x; echo more >> x", "mv a x; sed -i.bak s/secret/redacted/ x"},
			{"echo secret > a", "mv a x; echo more >> x", "mv a x; sed -i.bak s/secret/redacted/ x"},
			{"echo secret > a", "sed -i.bak '$a more' a; mv a x", "sed -i.bak s/secret/redacted/ a; mv a x"},
			{"echo secret > a", "cp a x; mkdir done; mv a done; echo more >> x", "cp a x; mkdir done; mv a done; sed -i s/secret/redacted/ x"},
			{"echo secret > a", "sed 's/$/ more/' a > x; mv a done", "sed s/secret/redacted/ a > x; mv a done"},
		} {
			w := newWorkspace(t, cluster, c.base)
			r := w.mount(0, c.own)
			w.change(c.upstream)
			conflicts := listConflictPaths(r.failCommit(union, client.ErrConflict))
			require.True(t, slices.Contains(conflicts, "x") || slices.Contains(conflicts, "a"), c)
		}
	})
}

func TestTaskIsConsumedOnceUnderAMergeRule(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const move, deletion = "mv todo.md done.md", "rm todo.md"
		for _, scripts := range [][2]string{{move, move}, {deletion, deletion}, {move, deletion}, {deletion, move}, {"mv todo.md a", move + "; date >> done.md"}} {
			w := newWorkspace(t, cluster, "echo task > todo.md")
			w.setMergeRules(client.MergeRule{Glob: "*.md", Mode: "union"})
			r := w.mount(0, scripts[0]+"; echo own > result")
			w.change(scripts[1])
			require.Equal(t, []string{"todo.md"}, listConflictPaths(r.failCommit(plain, client.ErrConflict)), scripts)
			require.Equal(t, []string{"todo.md"}, listConflictPaths(r.failRebase(client.RebaseOptions{})), scripts)
		}
	})
}

func TestChoiceForACommonDeletionAllowsTheUnion(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo task > todo; touch empty; mkdir __pycache__; echo 1 > __pycache__/a")
		r := w.mount(0, "rm todo empty __pycache__/a; echo own > memory.md")
		w.change("rm todo empty __pycache__/a; echo upstream > memory.md")
		require.Contains(t, r.failCommit(union, client.ErrConflict).Message, "--theirs")
		require.Equal(t, []string{"empty", "todo"}, listConflictPaths(r.failRebase(client.RebaseOptions{Merge: client.MergeUnion})))
		r.rebase(client.RebaseOptions{Merge: client.MergeUnion, Theirs: []string{"empty", "todo"}})
		r.commit(plain)
		require.Equal(t, files{"memory.md": "upstream\nown\n", "__pycache__/": ""}, w.readHead())
	})
}

func TestUnionInAnExistingFileRestoresNoRedactedLine(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, scriptFormat := range []string{"sed '%s' a > x; mv a done", "sed -i '%s' a; mv a x"} {
			w := newWorkspace(t, cluster, "echo secret > a; touch -d 2020-01-01 a; touch -d 2020-01-02 x")
			r := w.mount(0, fmt.Sprintf(scriptFormat, "s/$/ more/"))
			w.change(fmt.Sprintf(scriptFormat, "s/secret/redacted/"))
			r.failCommit(text, client.ErrConflict)
			require.Equal(t, []string{"a"}, listConflictPaths(r.failCommit(union, client.ErrConflict)))
		}
	})
}
