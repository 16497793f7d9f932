package writeback

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// selectRecentGit returns a shell command that puts Git 2.45 or later first on PATH.
func selectRecentGit(t *testing.T) string {
	executable := os.Getenv("SNAPWS_RECENT_GIT")
	if executable == "" {
		t.Skip("this test needs SNAPWS_RECENT_GIT, the path of Git 2.45 or later")
	}
	return "PATH=" + filepath.Dir(executable) + ":$PATH\n"
}

func TestGitFormats(t *testing.T) {
	testcluster.RequireIntegration(t)
	requireTools(t, "git")
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, test := range map[string]func(*testing.T, *testcluster.Cluster){
			"reftable": testReftable, "split index": testSplitIndexQueries, "attributes": testRandomAttributeChanges,
			"converted files": testConvertedFilesAreNotRead, "tracked lock files": testTrackedLockFiles,
			"attributes file": testConfiguredAttributesFile, "large HEAD log": testLargeHeadLogConflicts, "converted size": testCheckoutThatChangesTheSize,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t, cluster)
			})
		}
	})
}

func testReftable(t *testing.T, cluster *testcluster.Cluster) {
	git := selectRecentGit(t)
	w := newWorkspace(t, cluster, git+"export GIT_DEFAULT_REF_FORMAT=reftable;"+createRepository)
	staged, tagged := w.mount(0, git+"echo 1 > staged; git add staged"), w.mount(0, git+"git tag a")
	queried := w.mount(0, git+"touch module.py; git status; echo 1 > note")
	w.change(git + "echo 2 > new; git add new; git commit -qm 2")

	require.Contains(t, staged.failCommit(plain, client.ErrConflict).Message, "refstorage = reftable")
	staged.failRebase(chooseOurs(".git"))
	staged.rebase(chooseTheirs(".git"))
	require.Equal(t, "?? staged\n", runShell(t, staged.Path, git+"git fsck --no-dangling; git cat-file -e $(git hash-object staged); git status --short"))
	tagged.failRebase(chooseOurs(".git"))
	tagged.failRebase(chooseTheirs(".git"))
	queried.commit(plain)
}

func testSplitIndexQueries(t *testing.T, cluster *testcluster.Cluster) {
	for _, script := range []string{
		"git config core.splitIndex true;" + commitOldFiles,
		// In these two, the query itself splits or joins the index.
		commitOldFiles + "git config core.splitIndex true",
		commitOldFiles + "git update-index --split-index; git config core.splitIndex false",
	} {
		w := newWorkspace(t, cluster, "git init -q .;"+script)
		queried, first, second := w.mount(0, "git status; echo 1 > note"), w.mount(0, "git rm -q --cached a"), w.mount(0, "git rm -q --cached b")
		require.Equal(t, []client.Change{{Path: "note", Kind: client.Added}}, queried.listChanges())
		first.commit(plain)
		second.failCommit(plain, client.ErrConflict)
		queried.commit(plain)
		require.Equal(t, "D  a\n", runShell(t, w.mount(1, "").Path, "git status --short -uno"))
	}
}

// testRandomAttributeChanges runs each step in a plain directory and in a series of mounts. A new mount must list every modified file
// that the directory does. Git's cached stat data hides others there, which an index without that data lists.
func testRandomAttributeChanges(t *testing.T, cluster *testcluster.Cluster) {
	const (
		// Git reads a file that is as new as the index, so each file gets an old time.
		setTime = "touch -d @$((1000000000 + number)) $name\n"
		create  = `git init -q .; git config filter.upper.clean 'tr a-z A-Z'; mkdir d; number=0
			for name in a.csv b.txt d/c.CSV d/e; do printf 'row $Id: 1 $\r\n' > $name; ` + setTime + "done; git add .; git commit -qm first"
		listModified = "git --no-optional-locks status --porcelain -uno 2>/dev/null | sed -n 's/^.M //p'"
		rebuildIndex = "entries=$(git ls-files --stage); export GIT_INDEX_FILE=%s; echo \"$entries\" | git update-index --index-info\n"
	)
	choose := func(random *rand.Rand, values ...string) string { return values[random.IntN(len(values))] }
	for seed := range uint64(*seedCount) {
		random, w, directory, history := rand.New(rand.NewPCG(seed, 0)), newWorkspace(t, cluster, create), cluster.NewDirectory(), ""
		runShell(t, directory, create)
		for mountIndex := range 8 {
			var script string
			for index := range 1 + random.IntN(4) {
				script += fmt.Sprintf("number=%d name=%s file=%s line='%s %s'; %s\n", 1+10*mountIndex+index, choose(random, "a.csv", "b.txt", "d/c.CSV", "d/e"),
					choose(random, ".gitattributes", "d/.gitattributes", ".git/info/attributes"), choose(random, "*", "*.csv", "*.[cC]SV", "d/**", "e", `"b.txt"`),
					choose(random, "text", "text=auto", "text=auto eol=lf", "eol=lf", "-text", "ident", "filter=upper", "-filter", "diff"),
					choose(random, `echo "$line" >> $file`, `echo "$line" >> $file;`+setTime, "rm -f $file", setTime, setTime, `printf "$number\r\n" > $name;`+setTime,
						"git add $name", "git add -A; git commit -q --allow-empty -m $number", "git add -u; git add --renormalize .", "git config core.autocrlf input"))
			}
			history += "# mount\n" + script
			w.change(script)
			runShell(t, directory, script)
			r := w.mount(1, "")
			if runShell(t, r.Path, "git ls-files --stage") != runShell(t, directory, "git ls-files --stage") {
				break // The mount staged a modification that the directory hid.
			}
			modified := strings.Fields(runShell(t, r.Path, listModified))
			require.Subset(t, modified, strings.Fields(runShell(t, directory, listModified)), "seed %d after:\n%s", seed, history)
			require.Subset(t, strings.Fields(runShell(t, r.Path, fmt.Sprintf(rebuildIndex, cluster.NewPath())+listModified)), modified, "seed %d", seed)
			r.unmount()
		}
	}
}

func testConvertedFilesAreNotRead(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, `git init -q .; echo '*.bat text' > .gitattributes; printf 'row\r\n' | tee x.bat > x.csv
		touch -d @1000000000 x.* .gitattributes;`+commitOldFiles)
	w.mount(1, "git diff-index --quiet HEAD")
	w.change("echo '*.csv text' >> .gitattributes; touch -d @1000000001 x.csv")
	require.Equal(t, ".gitattributes\nx.csv\n", runShell(t, w.mount(1, "").Path, "git diff-index --name-only HEAD 2>/dev/null"))
	require.Equal(t, " M .gitattributes\n M x.csv\n", runShell(t, w.mount(1, "").Path, "git status --short 2>/dev/null"))
}

// The entry keeps its object ID, and Git's record of the file proves nothing: it is as new as the index, or absent.
func testCheckoutThatChangesTheSize(t *testing.T, cluster *testcluster.Cluster) {
	for _, setting := range []string{"git config core.autocrlf true", "echo 'a eol=crlf' > .git/info/attributes"} {
		for _, lastCommand := range []string{"touch -r a .git/index", "git read-tree HEAD"} {
			w := newWorkspace(t, cluster, "git init -q .;"+commitOldFiles)
			w.change(setting + "; rm a; git checkout -q a;" + lastCommand)
			require.Empty(t, runShell(t, w.mount(1, "").Path, "git status --short 2>/dev/null"), "%s; %s", setting, lastCommand)
		}
	}
}

// The attributes are outside the workspace, so the bytes of a blob do not prove that Git takes a file for clean.
func testConfiguredAttributesFile(t *testing.T, cluster *testcluster.Cluster) {
	directory := cluster.NewDirectory()
	runShell(t, directory, "echo '*.csv text' > attributes; git config --file included core.attributesFile $PWD/attributes")
	for _, setting := range []string{"core.attributesFile " + directory + "/attributes", "include.path " + directory + "/included"} {
		w := newWorkspace(t, cluster, `git init -q .; printf 'row\r\n' > x.csv; touch -d @1000000000 x.csv;`+commitOldFiles)
		w.mount(1, "git diff-index --quiet HEAD")
		const listModified = "git --no-optional-locks status --short 2>/dev/null"
		r := w.mount(0, "git config "+setting+"; touch -d @1000000001 x.csv")
		require.Equal(t, " M x.csv\n", runShell(t, r.Path, listModified))
		r.commit(plain)
		require.Equal(t, " M x.csv\n", runShell(t, w.mount(1, "").Path, listModified), setting)
	}
}

func testLargeHeadLogConflicts(t *testing.T, cluster *testcluster.Cluster) {
	// Git ignores the zeros, which all share one chunk.
	w := newWorkspace(t, cluster, createRepository+"truncate -s 65M .git/logs/HEAD; echo >> .git/logs/HEAD")
	r := w.mount(0, gitFunctions+"work own 1")
	w.change(gitFunctions + "work upstream 2")
	require.Contains(t, r.failCommit(plain, client.ErrConflict).Message, "git reflog expire")
	r.rebase(chooseOurs(".git"))
	r.commit(plain)
	require.Regexp(t, "^main=.* own=1 upstream=2$", describeRepository(t, w.mount(0, "").Path))
}

func testTrackedLockFiles(t *testing.T, cluster *testcluster.Cluster) {
	const createStore = "store() { mkdir $1; echo MANIFEST-000001 > $1/CURRENT; touch $1/MANIFEST-000001 $1/LOCK; }\n"
	for _, script := range []string{"git init -q", "git init -q; git config core.splitIndex true", "git init -q --separate-git-dir ../repository"} {
		w := newWorkspace(t, cluster, createStore+"mkdir tree; cd tree;"+script+"; store imported; git add .; git commit -qm 1; store untracked")
		require.NotContains(t, w.readHead(), "tree/untracked/LOCK")
		const enterTree = "cd tree; if test -f .git; then echo 'gitdir: ../repository' > .git; fi\n"
		r := w.mount(0, createStore+enterTree+"store committed; git add committed; git commit -qm 2; touch untracked/LOCK")
		require.Equal(t, []string{"tree/untracked/LOCK"}, listSkippedPaths(r.commit(plain).Skipped))
		require.Empty(t, runShell(t, w.mount(1, "").Path, enterTree+"git status --short -uno"))
	}
}
