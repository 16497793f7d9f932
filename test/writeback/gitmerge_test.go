package writeback

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// gitFunctions are shell functions. branch commits to a ref without a checkout. work commits on a new branch and switches back.
const gitFunctions = `branch() { git update-ref refs/heads/$1 $(git commit-tree -p main -m $2 'main^{tree}'); }
work() { git checkout -qb $1; echo $2 >> module.py; git commit -qam $2; git checkout -q -; }
gc() { git reflog expire --expire=now --all; git gc -q --prune=now; }
pack() { git rev-parse $1 | git pack-objects -q .git/objects/pack/pack; }
`

// describeRepository requires that the repository is intact, and returns its refs as name=subject.
func describeRepository(t *testing.T, directory string) string {
	t.Helper()
	return strings.Join(strings.Fields(runShell(t, directory, `git fsck --full --no-dangling; git submodule -q foreach git fsck --full --no-dangling
		git for-each-ref '--format=%(refname:short)=%(subject)'
		git submodule -q foreach "git for-each-ref refs/heads '--format=sub/%(refname:short)=%(subject)'"`)), " ")
}

func TestGitMerging(t *testing.T) {
	testcluster.RequireIntegration(t)
	requireTools(t, "git")
	t.Parallel()
	const (
		conflict  = "conflict"
		stopAm    = "git format-patch -1 --stdout main | git am || test -d .git/rebase-apply"
		submodule = `git -c protocol.file.allow=always submodule add -q "$PWD" sub; git commit -qm submodule`
		remote    = "git clone -q --bare . remote.git; git remote add origin remote.git; git fetch -q; cd remote.git; branch main fetched"
	)
	cluster := testcluster.Start(t, testcluster.Config{})
	for name, c := range map[string]struct{ base, first, second, expected string }{
		"distinct branches":            {"", "work a 1", "work b 2", "a=1 b=2 main=first"},
		"a branch and a commit":        {"", "work a 1", "echo 2 > b; git add b; git commit -qm 2", "a=1 main=2"},
		"a branch and a checkout":      {"", "work a 1", "git checkout -qb b", "a=1 b=first main=first"},
		"a branch and a stash":         {"", "work a 1", "echo 2 >> module.py; git stash push -qm 2", "a=1 main=first stash=On main: 2"},
		"equal objects":                {"", "work a 1; pack main", `export GIT_CONFIG_PARAMETERS="'core.compression=0'"; work b 1`, "a=1 b=1 main=first"},
		"equal packs":                  {"", "pack main; branch a 1", "pack main; git tag b", "a=1 main=first b=first"},
		"a removed directory of refs":  {"branch x/a 0", "git branch -D x/a", "branch x/b 2", "main=first x/b=2"},
		"packed refs in the base":      {"branch a 0; branch b 0; gc", "branch a 1", "branch b 2", "a=1 b=2 main=first"},
		"equal fetches":                {remote, "git fetch -q", "GIT_COMMITTER_NAME=other git fetch -q origin", "main=first origin/main=fetched"},
		"a bare repository":            {remote, "cd remote.git; branch a 1", "git push -q origin main:b", "main=first origin/b=first origin/main=first"},
		"FETCH_HEAD and gc":            {"", "git reset -q --hard; echo 1 > .git/FETCH_HEAD", "branch a 2; git gc -q --prune=now", conflict},
		"a branch and a stopped merge": {"branch a 0", "git merge -q --no-ff --no-commit a", "work b 2", "a=0 b=2 main=first"},
		"ORIG_HEAD and a stopped am":   {"work a 0; git reset -q", stopAm, "git checkout -q a; git reset -q; git checkout -q -", conflict},
		"a supported extension":        {"git config extensions.worktreeConfig true", "work a 1", "work b 2", "a=1 b=2 main=first"},
		"an unsupported extension":     {"git config extensions.future true", "work a 1", "work b 2", conflict},
		"a split index":                {"git config core.splitIndex true; git status", "work a 1", "work b 2", "a=1 b=2 main=first"},
		"gc of a submodule":            {submodule, "work a 1", "cd sub; branch b 2; gc", "a=1 main=submodule sub/b=2 sub/main=first"},
		"branches of a submodule":      {submodule, "cd sub; work a 1", "cd sub; work b 2", "main=submodule sub/a=1 sub/b=2 sub/main=first"},
		"gc and a branch of one":       {submodule, "cd sub; work a 1", "cd sub; gc", conflict},
		"one branch":                   {"", "branch a 1", "branch a 2", conflict},
		"equal branches":               {"", "git branch a", "git branch a", conflict},
		"different remote refs":        {remote, "git fetch -q", "branch a 2; git update-ref refs/remotes/origin/main a", conflict},
		"a ref and a directory":        {"", "branch a 1", "branch a/b 2", conflict},
		"the target of a symbolic ref": {"git branch a", "git symbolic-ref refs/heads/link refs/heads/a", "git branch -D a", conflict},
		"the index and its branch":     {"", "echo 1 > a; git add a", "branch main 2", conflict},
		"a checkout and its branch":    {"git branch a", "git checkout -q a", "branch a 2", conflict},
		"a merge in progress":          {"branch a 0", "git merge -q --no-ff --no-commit a", "branch main 2", conflict},
		"the branch of a work tree":    {"git branch a; git worktree add -q tree a", "git rev-parse a > .git/worktrees/tree/MERGE_HEAD", "branch a 2", conflict},
		"the branch of a rebase":       {"work a 0; GIT_SEQUENCE_EDITOR='sed -i 1ibreak' git rebase -qi main a", "echo 1 > a; git add a", "branch a 2", conflict},
		"pruned objects":               {"git commit-tree -m 0 'main^{tree}' > dangling", "git prune", "git branch a $(cat dangling)", conflict},
		"packed-refs":                  {"", "git pack-refs --all --no-prune", "echo 2 | git hash-object -w --stdin", conflict},
		"shallow":                      {"", "git rev-parse main > .git/shallow", "branch a 2", conflict},
		"config and a branch":          {"", "git config user.name other", "branch a 2", "a=2 main=first"},
		"config and gc":                {"", "git config user.name other", "gc", conflict},
		"one section":                  {"", "git config user.name other", "git config user.email other", conflict},
		"core and the checkout":        {"", "git config core.hooksPath hooks", "echo 1 > a; git add a", "main=first"},
		"extensions":                   {"", "git config extensions.worktreeConfig true", "branch a 2", conflict},
		"a continued line of config":   {"", `printf '[alias]\na = b\\\nc\n' >> .git/config`, "git config user.name other", conflict},
		"config of a deleted branch":   {"git branch a", "git branch -u main a", "git branch -D a", conflict},
		"a work tree and a commit":     {"", "git worktree add -q a", "git commit -q --allow-empty -m 2", "a=first main=2"},
		"a removed work tree":          {"git worktree add -q a", "rm -r a; git worktree prune", "git worktree add -q b", "a=first b=first main=first"},
		"work trees of one name":       {"", "git worktree add -qb a 1/tree", "git worktree add -qb b 2/tree", conflict},
		"work trees of one branch":     {"git branch a", "git worktree add -q 1 a", "git worktree add -q 2 a", conflict},
		"a deleted repository":         {"", "rm -rf .git", "branch a 2", conflict},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorkspace(t, cluster, createRepository+gitFunctions+c.base)
			for _, scripts := range [][2]string{{c.first, c.second}, {c.second, c.first}} {
				fork := &workspace{t: t, cluster: cluster, name: fmt.Sprint("fork", workspaceCount.Add(1))}
				_, err := w.getClient(0).Fork(t.Context(), w.name, fork.name, client.ForkOptions{})
				require.NoError(t, err)
				committed, rebased := fork.mount(0, gitFunctions+scripts[1]), fork.mount(0, gitFunctions+scripts[1])
				fork.change(gitFunctions + scripts[0])
				if c.expected == conflict {
					rebased.failRebase(client.RebaseOptions{})
					require.Contains(t, listConflictPaths(committed.failCommit(plain, client.ErrConflict)), ".git")
					continue
				}
				rebased.rebase(client.RebaseOptions{})
				require.Equal(t, c.expected, describeRepository(t, rebased.Path), scripts[1])
				committed.commit(plain)
				committed.unmount()
				require.Equal(t, c.expected, describeRepository(t, fork.mount(1, "").Path), scripts[1])
			}
		})
	}
	t.Run("the later commit's commands count as the last", func(t *testing.T) {
		w := newWorkspace(t, cluster, createRepository)
		r := w.mount(0, gitFunctions+"work a ours; git reset -q --hard")
		w.change(gitFunctions + "work b theirs; git reset -q --hard")
		r.commit(plain)
		require.Equal(t, "ours\n", w.readHead()[".git/COMMIT_EDITMSG"])
		r.execute(gitFunctions + "work c again").commit(plain)
		require.Equal(t, "commit: again\ncommit: ours\ncommit: theirs\n", runShell(t, w.mount(1, "").Path, "git reflog --format=%gs | grep commit:"))
	})
	t.Run("a rebase keeps the previous branch and FETCH_HEAD", func(t *testing.T) {
		for script, options := range map[string]client.RebaseOptions{":": {}, "git tag same": chooseTheirs(".git")} {
			w := newWorkspace(t, cluster, createRepository)
			r := w.mount(0, "git checkout -qb a; git fetch -q . main;"+script)
			w.change(gitFunctions + "work b theirs; git fetch -q . b;" + script)
			r.rebase(options)
			require.Equal(t, "main\nfirst\n", runShell(t, r.Path, "git checkout -q -; git branch --show-current; git log -1 --format=%s FETCH_HEAD"))
		}
	})
	t.Run("regenerable files yield as without a merge", func(t *testing.T) {
		w := newWorkspace(t, cluster, createRepository+"mkdir __pycache__")
		r := w.mount(0, "git tag a; echo 1 > __pycache__/m")
		w.change("git tag b; echo 2 > __pycache__/m")
		require.Equal(t, []string{"__pycache__/m"}, listSkippedPaths(r.commit(plain).Skipped))
		require.Equal(t, "2\n", w.readHead()["__pycache__/m"])
	})
	t.Run("the reflog of HEAD names no pruned object", func(t *testing.T) {
		const visit = "git checkout -q $(cat dangling); git checkout -q main"
		create := func() *workspace {
			return newWorkspace(t, cluster, createRepository+"git commit-tree -m 0 'main^{tree}' > dangling")
		}
		w := create()
		r := w.mount(0, visit)
		w.change("git prune")
		r.failCommit(plain, client.ErrConflict)
		r.rebase(chooseTheirs(".git"))
		r.commit(plain)
		require.Equal(t, "main=first", describeRepository(t, w.mount(1, "").Path))

		w = create()
		r = w.mount(0, "git prune")
		w.change(visit)
		r.failCommit(plain, client.ErrConflict)
	})
	t.Run("later commits of a merged mount", func(t *testing.T) {
		w := newWorkspace(t, cluster, createRepository+gitFunctions+remote)
		r := w.mount(0, gitFunctions+"git fetch -q; work x/a 1")
		w.change(gitFunctions + "GIT_COMMITTER_NAME=other git fetch -q; work x/b 2")
		r.commit(plain)
		r.execute(gitFunctions + "git branch -D x/a; (cd remote.git; branch main again); git fetch -q").commit(plain)
		r.execute(gitFunctions + "work x/c 3; echo 4 > d; git add d; git commit -qm 4").commit(plain)
		require.Equal(t, "main=4 x/b=2 x/c=3 origin/main=again", describeRepository(t, w.mount(1, "").Path))
		r.execute(gitFunctions+"gc").failCommit(plain, client.ErrConflict)
	})
	t.Run("a ref that was changed back", func(t *testing.T) {
		w := newWorkspace(t, cluster, createRepository)
		r := w.mount(0, "git tag a")
		w.change("git tag a")
		w.change("git tag -d a")
		r.failCommit(plain, client.ErrConflict)
	})
	t.Run("preconditions, rules and other paths", func(t *testing.T) {
		w := newWorkspace(t, cluster, "mkdir atomic; (cd atomic; "+createRepository+"); git init -q -b main; git commit -qm first --allow-empty")
		w.setRules(client.PathRules{Atomic: []string{"atomic/"}})
		r, inGroup, withFile := w.mount(0, "git tag a"), w.mount(0, "git -C atomic tag a"), w.mount(0, "git tag c; echo 1 > file")
		w.change("git tag b; git -C atomic tag b; echo 2 > file")
		inGroup.failCommit(plain, client.ErrConflict)
		require.Equal(t, []string{"file"}, listConflictPaths(withFile.failCommit(plain, client.ErrConflict)))
		withFile.commit(union)
		for _, path := range []string{".git", ".git/refs/tags/b", "."} {
			r.failCommit(client.CommitOptions{RequireUnchanged: []string{path}}, client.ErrConflict)
		}
		r.commit(client.CommitOptions{RequireUnchanged: []string{".git/refs/heads"}})
	})
	t.Run("a choice never drops the commits of a checked-out branch", func(t *testing.T) {
		w := newWorkspace(t, cluster, createRepository)
		r := w.mount(0, gitFunctions+"work a 1; echo 1 > staged; git add staged")
		w.change("echo 2 > new; git add new; git commit -qm 2")
		require.Equal(t, []string{".git/refs/heads/main"}, listConflictPaths(r.failRebase(chooseOurs(".git"))))
		r.rebase(chooseTheirs(".git"))
		require.Equal(t, "a=1 main=2", describeRepository(t, r.Path))
		require.Equal(t, "?? staged\n", runShell(t, r.Path, "git status --short"))
	})
}

// TestConcurrentGitBranches has each run commit to a branch of its own and switch back. Every third one also pushes it to a bare repository.
func TestConcurrentGitBranches(t *testing.T) {
	testcluster.RequireIntegration(t)
	requireTools(t, "git")
	t.Parallel()
	w := newWorkspace(t, testcluster.GetShared(t, ""), createRepository+"git init -q --bare remote.git")
	results := commitConcurrently(w, plain, func(index int, directory string) error {
		script := fmt.Sprintf("%swork run-%d %d", gitFunctions, index, index)
		if index%3 == 0 {
			script += fmt.Sprintf("; git push -q remote.git run-%d", index)
		}
		return newShell(directory, script).Run()
	})
	requireConsecutive(t, results, len(results))
	expected, attemptCount := []string{"main=first"}, 0
	for index, result := range results {
		expected = append(expected, fmt.Sprintf("run-%d=%d", index, index))
		attemptCount += result.Attempts
	}
	require.Less(t, attemptCount, 4*len(results), "each needs two, and a change of leader adds one")
	head := w.mount(0, `test -z "$(git status --short -uno)"; git -C remote.git fsck --full`)
	require.ElementsMatch(t, expected, strings.Fields(describeRepository(t, head.Path)))
	require.Len(t, strings.Fields(runShell(t, head.Path, "git -C remote.git branch")), (len(results)+2)/3)
}
