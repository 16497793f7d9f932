package writeback

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCopyOfADeletedSourceIsSavedOrRefused(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		longPath := strings.Repeat(strings.Repeat("d", 50)+"/", 6) + "r" // An overlay cannot rename it, so mv copies.
		for _, script := range []string{"cp r $target; rm r", "ln r $target; rm r", "mv " + longPath + " $target", "mv r $outside; mv $outside $target"} {
			w := newWorkspace(t, cluster, "mkdir -p $(dirname "+longPath+"); seq 3 > r; seq 4 > "+longPath).setRules(moveRules)
			start := func(target string) *run {
				return w.mount(0, "mkdir build old; echo 1 | tee build/output old/log; outside="+cluster.NewPath()+"; target="+target+"; "+script)
			}
			excluded, regenerable := start("old/copy"), start("build/copy")
			w.change("echo 1 > other")
			require.Contains(t, excluded.failCommit(plain, client.ErrInvalidArgument).Message, `--save "old/copy"`, script)
			regenerable.commit(plain)
			requireSaved(w, regenerable, script, "build/copy")
			require.NotContains(t, w.readHead(), "build/output")
		}
	})
}

func TestArchiveOfADeletedSourceIsSavedOrRefused(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		// The last file is no archive, and stands for a format that is not decoded.
		for name, command := range map[string]string{"x.gz": "gzip -c d/r", "x.tar.gz": "tar -cz d", "r.gpg": "sort -r d/r"} {
			w := newWorkspace(t, cluster, "mkdir d; seq 100000 > d/r; echo 1 > d/a").setRules(moveRules)
			start := func(directory string) *run {
				return w.mount(0, "mkdir build old; echo 1 | gzip | tee build/r.gz > old/r.gz; "+command+" > "+directory+"/"+name+"; rm d/r")
			}
			excluded, regenerable := start("old"), start("build")
			w.change("echo 1 > other")
			require.Contains(t, excluded.failCommit(plain, client.ErrInvalidArgument).Message, `--save "old/`+name+`"`)
			regenerable.commit(plain)
			requireSaved(w, regenerable, command, "build/"+name)
			require.NotContains(t, w.readHead(), "build/r.gz")
		}
	})
}

func TestFileThatIsConvertedAfterItsMoveRefusesAnOmission(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir d; seq 3 | tee r > d/r").setRules(moveRules)
		const convert = "sort -r build/r > build/sorted; rm build/r"
		runs := []*run{w.mount(0, "mkdir build; mv r build; "+convert), w.mount(0, "mv d build; "+convert)}
		w.change("echo 1 > other")
		for _, r := range runs {
			require.Contains(t, r.failCommit(plain, client.ErrConflict).Message, "--omit .")
		}
	})
}

func TestDeletionsBesideUnrelatedOmissionsAreSaved(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, script := range []string{"rm d/a", "rm -r d", "echo 2 > d/a; rm -r d", "rm d/a; mkdir d/a", "rm -r d; mkdir e; echo 2 > e/b; mv e d"} {
			w := newWorkspace(t, cluster, "mkdir -p d/e; echo 1 | tee d/a d/e/a; touch -d 2020-01-01 d/a d/e/a").setRules(moveRules)
			r := w.mount(0, script+"; mkdir build old; echo 3 | tee build/a old/a a.bak")
			w.change("echo 1 > other")
			require.EqualValues(t, 1, r.commit(plain).Attempts, script)
		}
	})
}

func TestMoveOverAnEqualFileDependsOnIt(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, timeScript := range []string{"touch -r a b", "touch -d 2020-01-01 b"} {
			w := newWorkspace(t, cluster, "echo 1 | tee a b; "+timeScript)
			moved, deleted := w.mount(0, "mv a b"), w.mount(0, "rm a")
			w.change("rm b")
			require.Equal(t, []string{"b"}, listConflictPaths(moved.failCommit(text, client.ErrConflict)), timeScript)
			require.Equal(t, []string{"a"}, listConflictPaths(moved.failRebase(client.RebaseOptions{})), timeScript)
			moved.rebase(client.RebaseOptions{Deletions: client.DeletionsRestore})
			require.Equal(t, files{"a": "1\n"}, moved.readFiles())
			deleted.commit(plain)
		}
	})
}

func TestCommitOfOnlyTheSourceOfAMoveIsRefused(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, rules := range []client.PathRules{{}, moveRules} {
			w := newWorkspace(t, cluster, "mkdir d; echo 1 > d/a").setRules(rules)
			r := w.mount(0, "mkdir old; mv d/a old")
			for _, savedPaths := range [][]string{nil, {"old/a"}} {
				failure := r.failCommit(client.CommitOptions{Paths: []string{"d"}, Save: savedPaths}, client.ErrInvalidArgument)
				require.Contains(t, failure.Message, `--path "old/a"`)
			}
			r.commit(client.CommitOptions{Paths: []string{"d", "old/a"}, Save: []string{"old/a"}})
			require.Equal(t, files{"d/": "", "old/a": "1\n"}, w.readHead())
		}
	})
}

func TestChoicesDropNoContentThatBothSidesHave(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, c := range []struct {
			own, upstream string
			options       client.RebaseOptions
		}{
			{"mv r current", "mv r archive; echo 3 >> current", client.RebaseOptions{Ours: []string{"r"}, Theirs: []string{"current"}}},
			{"mv r r.1; echo new > r", "echo 3 > r.1", client.RebaseOptions{Theirs: []string{"r.1"}}},
			{"echo 4 >> r; mv r r.1; echo new > r", "echo 3 > r.1", client.RebaseOptions{Theirs: []string{"r.1"}}},
			{"echo 3 > r.1", "sed -i 1i4 r; cp r r.1; : > r", client.RebaseOptions{Ours: []string{"r.1"}}},
			{"gzip -c r > r.1; echo new > r", "echo 3 > r.1", client.RebaseOptions{Theirs: []string{"r.1"}}},
			{"(seq 5 100000; cat r) > r.1; echo new > r", "echo 3 > r.1", client.RebaseOptions{Theirs: []string{"r.1"}}},
			{"echo 3 > r.1", "(seq 5 100000; cat r) > r.1; echo new > r", client.RebaseOptions{Ours: []string{"r.1"}}},
			{"mv r build; echo 3 >> build/r", "rm -r build", client.RebaseOptions{Theirs: []string{"build"}}},
			{"rm -r build", "mv r build; echo 3 >> build/r", client.RebaseOptions{Ours: []string{"build"}}},
		} {
			w := newWorkspace(t, cluster, "mkdir build; echo 1 > r; echo 2 | tee current build/output").setRules(moveRules)
			r := w.mount(0, c.own)
			w.change(c.upstream)
			require.Equal(t, []string{"r"}, listConflictPaths(r.failRebase(c.options)), c.own)
			c.options.Deletions = client.DeletionsKeep
			r.rebase(c.options)
		}
	})
}

func TestChoiceDropsNoArchivedLinesOfALog(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const trim, edit = "head -n 90 log >> old/a; sed -i 1,90d log", "echo new | tee -a log >> old/a"
		for _, c := range []struct {
			own, upstream string
			options       client.RebaseOptions
		}{
			{trim, edit, client.RebaseOptions{Theirs: []string{"old"}, Merge: client.MergeText}},
			{edit, trim, client.RebaseOptions{Ours: []string{"old"}, Merge: client.MergeText}},
			{trim, edit, client.RebaseOptions{Theirs: []string{"old"}, Ours: []string{"log"}}},
			{"split -l 30 log old/; echo new > log", "rm -r old", client.RebaseOptions{Theirs: []string{"old"}}},
		} {
			w := newWorkspace(t, cluster, "mkdir old; : > old/a; seq 100 > log")
			r := w.mount(0, c.own)
			w.change(c.upstream)
			require.Equal(t, []string{"log"}, listConflictPaths(r.failRebase(c.options)), "%+v", c)
			c.options.Deletions = client.DeletionsKeep
			r.rebase(c.options)
		}
	})
}

func TestChoiceBesideEditsNeedsNoDeletions(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, scripts := range [][2]string{
			{"echo new > r; echo own > x", "echo 3 > x"},
			{"cp r x; echo 4 | tee -a r >> x", "echo 3 > x"},
			{"mv r x; echo new > r; echo 4 >> x", "cp r x"},
		} {
			w := newWorkspace(t, cluster, "seq 300000 > r")
			r := w.mount(0, scripts[0])
			w.change(scripts[1])
			r.rebase(client.RebaseOptions{Theirs: []string{"x"}})
		}
	})
}

func TestEachCopyInAnExcludedTreeIsFound(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "seq 3 > r").setRules(moveRules)
		r := w.mount(0, "mkdir -p $(seq -f old/%g/a/b 12); tee $(seq -f old/%g/a/b/copy 12) < r; rm r")
		var options client.CommitOptions
		for range 12 {
			_, target, _ := strings.Cut(r.failCommit(options, client.ErrInvalidArgument).Message, `--save "`)
			target, _, _ = strings.Cut(target, `"`)
			options.Omit = append(options.Omit, target)
		}
		r.commit(options)
	})
}

func TestCommitOfOnlyTheSourceOfAnEditedMoveIsRefusedInTheNextMount(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, isResumed := range []bool{false, true} {
			w := newWorkspace(t, cluster, "mkdir d; echo 1 > d/a")
			r := w.mount(0, "mv d/a moved; echo 2 >> moved")
			if w.change("echo 3 > other"); isResumed {
				r = w.migrate(r)
			} else {
				r.rebase(client.RebaseOptions{})
			}
			require.Contains(t, r.failCommit(client.CommitOptions{Paths: []string{"d"}}, client.ErrInvalidArgument).Message, `--path "moved"`)
			r.commit(plain)
		}
	})
}

func TestDirectoryThatIsOnlyNamedAsARepositoryHasSources(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, script := range []string{"mkdir build; cp project.git/r build; rm project.git/r", "mkdir -p build/x.git; cp r build/x.git; rm r"} {
			w := newWorkspace(t, cluster, "mkdir project.git; seq 3 > project.git/r; seq 4 > r").setRules(moveRules)
			r := w.mount(0, script)
			w.change("echo 1 > other")
			r.commit(plain)
			require.Equal(t, "2\n", runShell(t, w.mount(0, "").Path, "find . -name r | wc -l"), script)
		}
	})
}

func TestFileThatBothSidesReplacedByAnotherKindConflicts(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, replacement := range []string{"ln -s new old", "mkdir old"} {
			for _, upstreamTarget := range []string{"new", "other"} {
				w := newWorkspace(t, cluster, "seq 3 > old")
				r := w.mount(0, "mv old new; "+replacement+"; echo own >> new")
				w.change("sed /2/d old > " + upstreamTarget + "; rm old; " + replacement)
				require.Contains(t, listConflictPaths(r.failCommit(union, client.ErrConflict)), "old", replacement)
				require.Contains(t, listConflictPaths(r.failRebase(client.RebaseOptions{Merge: client.MergeUnion})), "old", replacement)
				r.rebase(client.RebaseOptions{Merge: client.MergeUnion, Theirs: []string{"old"}})
			}
		}
	})
}

func TestLinkThatBothSidesReplacedByAFileConflicts(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.GetShared(t, testcluster.Copy), "seq 3 > file; ln -s file link")
	r := w.mount(0, "sed -i 1iown link")
	w.change("sed -i /2/d link")
	require.Equal(t, []string{"link"}, listConflictPaths(r.failCommit(union, client.ErrConflict)))
}
