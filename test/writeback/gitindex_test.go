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

const (
	// writeOldFiles gives files a time that no index can have, because Git reads those that are as new as its index.
	writeOldFiles = "mkdir d; for name in a b d.txt d/c d/e; do echo \"$name 1\" > $name; done; ln -s a link; : > empty\n" +
		"touch -h -d @1000000000 a b d.txt d/c d/e link empty\n"
	commitOldFiles = writeOldFiles + "git add .; git commit -q -m first\n"
	// editInvisibly changes one byte of $name in place, and keeps its size and time.
	editInvisibly = `time=$(stat -c %.9Y $name); head -c1 $name | tr a-z b-za | dd of=$name conv=notrunc status=none; touch -d @$time $name` + "\n"
)

func TestGitIndexInNewMounts(t *testing.T) {
	testcluster.RequireIntegration(t)
	requireTools(t, "git")
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, test := range map[string]func(*testing.T, *testcluster.Cluster){
			"formats": testIndexFormats, "invisible edits": testInvisibleEdits, "later generations": testIndexOfLaterGenerations,
			"submodule and work tree": testNestedIndexes, "owner": testIndexOwner, "rebase": testIndexAfterRebase, "random history": testRandomGitHistory,
			"unconverted index": testUnconvertedIndex,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t, cluster)
			})
		}
	})
}

// requireStatus checks that git status hashes no file. Git must hash those of a copy that took less than the rest of its second.
func (w *workspace) requireStatus(r *run, directory, expected string) {
	w.t.Helper()
	status, hashedPaths := w.cluster.RunGitStatus(w.t, filepath.Join(r.Path, directory))
	require.Equal(w.t, expected, status)
	if r.Backend != testcluster.Copy {
		require.Empty(w.t, hashedPaths)
	}
}

func testIndexFormats(t *testing.T, cluster *testcluster.Cluster) {
	for _, script := range []string{
		"git init -q .;" + commitOldFiles + "git update-index --untracked-cache; git status",
		"git init -q --object-format=sha256 .;" + commitOldFiles,
		"git init -q .;" + commitOldFiles + "git update-index --index-version 4 --skip-worktree b",
		"git init -q .;" + commitOldFiles + "git sparse-checkout set --cone --sparse-index",
		// A copy's stat data proves nothing.
		"git init -q .;" + commitOldFiles + "cp -a d other; rm -r d; mv other d",
	} {
		w := newWorkspace(t, cluster, script)
		r := w.mount(1, "git diff-index --quiet HEAD; git fsck")
		require.Empty(t, r.listChanges())
		w.requireStatus(r, "", "")
		require.False(t, r.commit(plain).Changed)
		w.mount(1, `printf -- '--- a/a\n+++ b/a\n@@ -1 +1 @@\n-a 1\n+a 2\n' | git apply --index`)

		archive := cluster.NewPath()
		_, exitCode := cluster.RunCLI(cluster.Executors[0], "export", w.name, "--output", archive)
		require.Zero(t, exitCode)
		require.Empty(t, runShell(t, cluster.NewDirectory(), "tar -xf "+archive+"; git fsck --no-progress 2>/dev/null; git status --porcelain"))
	}
	w := newWorkspace(t, cluster, "git init -q .;"+commitOldFiles+"git update-index --split-index")
	require.Equal(t, " M a\n", runShell(t, w.mount(1, "name=a;"+editInvisibly).Path, "git status --porcelain"))
}

func testInvisibleEdits(t *testing.T, cluster *testcluster.Cluster) {
	// The first edit is in the second in which Git recorded the file, so Git itself misses it in the source.
	w := newWorkspace(t, cluster, "git init -q .;"+commitOldFiles+"name=a;"+editInvisibly)
	require.Equal(t, " M a\n M b\n", runShell(t, w.mount(1, "name=b;"+editInvisibly).Path, "git status --porcelain"))
	w.change("name=d/c;" + editInvisibly)
	for _, options := range []string{"", "-c core.checkStat=minimal"} {
		require.Equal(t, " M a\n M d/c\n", runShell(t, w.mount(1, "").Path, "git "+options+" status --porcelain"))
	}
	w.change("echo 'new 1' > new; git add new")
	require.Equal(t, "AM new\n", runShell(t, w.mount(1, "name=new;"+editInvisibly).Path, "git status --porcelain new"))
}

// testUnconvertedIndex saves an index as Git wrote it, as the first release did. It has more entries than a mount hashes.
func testUnconvertedIndex(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "git init -q .; for name in $(seq 40); do echo 1 > $name; touch -d @1000000000 $name; done;"+commitOldFiles+
		"git update-index --untracked-cache; git status; mv .git/HEAD head")
	w.change("mv head .git/HEAD; name=a;" + editInvisibly)
	r := w.mount(1, "name=b;"+editInvisibly+"git fsck")
	// Git warns that the untracked cache is that of another directory.
	require.Equal(t, " M a\n M b\n", runShell(t, r.Path, "git status --porcelain 2>/dev/null"))
	r.execute("git add a b").commit(plain)
	w.requireStatus(w.mount(1, ""), "", "M  a\nM  b\n")
}

func testIndexOfLaterGenerations(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "git init -q .;"+commitOldFiles)
	w.change("echo longer > a")
	w.requireStatus(w.mount(1, ""), "", " M a\n")
	w.change("git checkout -q a; touch -d @1000000005 a b")
	w.requireStatus(w.mount(1, "git diff-index --quiet HEAD"), "", "")
	w.change("echo staged > b; git add b; git commit -q -m second; echo unstaged > b")
	w.change("echo staged > b; touch -d @1000000006 b")
	w.requireStatus(w.mount(1, "git diff-index --quiet HEAD"), "", "")

	r := w.mount(0, "echo third > d/e; touch -d @1000000007 d/e; git commit -q -a -m third")
	require.True(t, r.commit(plain).Changed)
	require.False(t, r.commit(plain).Changed)
	require.Equal(t, []client.Change{{Path: ".git/refs/heads/other", Kind: client.Added}},
		r.execute("git status; git -c core.logAllRefUpdates=false branch other").listChanges())
	w.requireStatus(w.mount(1, "git diff-index --quiet HEAD"), "", "")
}

func testNestedIndexes(t *testing.T, cluster *testcluster.Cluster) {
	library := cluster.NewDirectory()
	runShell(t, library, "git init -q .;"+commitOldFiles)
	// The links of a work tree are absolute before Git 2.48, and only the one in .git is needed to use it.
	w := newWorkspace(t, cluster, "mkdir main; cd main; git init -q .;"+commitOldFiles+"git -c protocol.file.allow=always submodule -q add "+library+` sub
		git commit -q -m second; git worktree add -q ../linked; echo 'gitdir: ../main/.git/worktrees/linked' > ../linked/.git
		find .. -name .git -prune -o -exec touch -h -d @1000000000 {} +`)
	r := w.mount(1, "for directory in main/sub linked main; do git -C $directory diff-index --quiet HEAD; done")
	for _, directory := range []string{"main/sub", "linked", "main"} {
		w.requireStatus(r, directory, "")
	}
	require.Empty(t, r.listChanges())
}

func testIndexOwner(t *testing.T, cluster *testcluster.Cluster) {
	testcluster.RequirePrivilege(t)
	w := newWorkspace(t, cluster, "git init -q .;"+commitOldFiles)
	for _, owner := range []*client.Owner{{UID: 1234, GID: 4321}, nil, {UID: 1235, GID: 4321}} {
		r := w.mountWith(1, client.MountOptions{Owner: owner, ReadOnly: owner == nil})
		w.requireStatus(r.execute("git -c safe.directory='*' --git-dir=.git diff-index --quiet HEAD"), "", "")
	}
}

func testIndexAfterRebase(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "git init -q .;"+commitOldFiles)
	ours, unrelated := w.mount(0, "echo ours > a; git commit -q -a -m ours"), w.mount(0, "echo note > note")
	w.change("echo theirs > untracked")
	ours.rebase(client.RebaseOptions{})
	status, hashedPaths := cluster.RunGitStatus(t, ours.execute("git diff-index --quiet HEAD").Path)
	require.Equal(t, "?? untracked\n", status)
	if ours.Backend != testcluster.Copy {
		require.Subset(t, []string{"a"}, hashedPaths)
	}
	ours.commit(plain)
	unrelated.rebase(client.RebaseOptions{})
	require.Equal(t, []client.Change{{Path: "note", Kind: client.Added}}, unrelated.execute("git diff-index --quiet HEAD").listChanges())
}

// testRandomGitHistory compares git status with that of a plain copy whose index is rebuilt without stat data.
func testRandomGitHistory(t *testing.T, cluster *testcluster.Cluster) {
	const rebuildIndex = "git ls-files --stage -z > .git/entries; rm .git/index; git update-index -z --index-info < .git/entries\n"
	names := []string{"a", "b", "d.txt", "d/c", "d/e", "new"}
	steps := []string{
		"echo text$number > $name", "echo text$number > $name; touch -d @$((1000000000 + number)) $name", "echo more >> $name", "touch $name", "rm -f $name",
		"test ! -f $name || chmod +x $name", "git add -A", "test ! -f $name || git add $name", "git commit -q --allow-empty -m $number", "git reset -q",
		"git checkout -q -- $name || true", "git reset -q --hard; mkdir -p d", "git rm -q -f --cached --ignore-unmatch $name", "git status", "ln -sfn $name link",
	}
	for seed := range uint64(3) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newWorkspace(t, cluster, "git init -q .;"+commitOldFiles)
		var history string
		number := 100
		runStep := func(r *run, step string) {
			number++
			script := fmt.Sprintf("name=%s number=%d; %s\n", names[random.IntN(len(names))], number, step)
			history += script
			plainCopy := cluster.NewPath()
			r.execute(script + "cp -a . " + plainCopy)
			expected := runShell(t, plainCopy, rebuildIndex+"git status --porcelain")
			require.Equal(t, expected, runShell(t, r.Path, "git --no-optional-locks status --porcelain"), "seed %d after:\n%s", seed, history)
			require.NoError(t, os.RemoveAll(plainCopy))
		}
		// Git misses an invisible edit in the second in which it recorded the file, so only a mount's first step is one.
		const firstStep = "if test -s $name; then " + editInvisibly + "fi"
		for range 10 {
			history += "# mount\n"
			r := w.mountWith(random.IntN(2), client.MountOptions{Lazy: random.IntN(2) != 0})
			runStep(r, []string{firstStep, ":"}[random.IntN(2)])
			for range random.IntN(6) {
				runStep(r, steps[random.IntN(len(steps))])
				switch random.IntN(8) {
				case 0:
					history += "# commit\n"
					r.commit(plain)
				case 1:
					history += "# rebase\n"
					w.change(fmt.Sprint("echo 1 > upstream", number))
					r.rebase(client.RebaseOptions{})
					runStep(r, ":")
				}
			}
			r.commit(plain)
			r.unmount()
		}
	}
}
