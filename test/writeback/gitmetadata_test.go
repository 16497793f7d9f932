package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestDisjointGitMetadataMerges(t *testing.T) {
	requireTools(t, "git")
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const script = ";git config user.name agent; git branch -q --track $name main; git worktree add -qb tree-$name trees/$name"
		const describe = "git config --get-regexp '^(branch.*merge|user)'; ls .git/worktrees; stat -c %a .git/config; git fsck --full --no-dangling"
		w := newWorkspace(t, cluster, createRepository+"chmod 600 .git/config")
		r := w.mount(0, "name=a"+script)
		w.change("name=b" + script)
		r.commit(plain)
		require.Equal(t, "user.name agent\nbranch.b.merge refs/heads/main\nbranch.a.merge refs/heads/main\na\nb\n600\n", runShell(t, w.mount(1, "").Path, describe))

		// The mount lacks the section of b, and its next change must not remove that.
		r.execute("git branch -qD a; git branch -q --track c main").commit(plain)
		require.Equal(t, "user.name agent\nbranch.b.merge refs/heads/main\nbranch.c.merge refs/heads/main\na\nb\n600\n", runShell(t, w.mount(1, "").Path, describe))
	})
}

func TestChoiceDecidesOnlyTheContendedSectionsOfGitConfig(t *testing.T) {
	requireTools(t, "git")
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for winner, choice := range map[string]client.RebaseOptions{"ours": chooseOurs(".git"), "theirs": chooseTheirs(".git")} {
			w := newWorkspace(t, cluster, createRepository)
			r := w.mount(0, "git config both.side ours; git config first.side ours")
			w.change("git config both.side theirs; git config second.side theirs")
			require.Equal(t, []string{".git", ".git/config"}, listConflictPaths(r.failCommit(plain, client.ErrConflict)))
			r.rebase(choice)
			require.Equal(t, "both.side "+winner+"\nsecond.side theirs\nfirst.side ours\n", runShell(t, r.Path, "git config --get-regexp side"))
		}
	})
}
