package writeback

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// TestRebaseInGitDirectory gives each case's refs as name=subject. The sides' scripts use branch, which commits to a ref without a checkout.
func TestRebaseInGitDirectory(t *testing.T) {
	requireTools(t, "git")
	const branch = "branch() { git update-ref refs/heads/$1 $(git commit-tree -p main -m $2 'main^{tree}'); }\n"
	const gc = "; git reflog expire --expire=now --all; git gc -q --prune=now"
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, c := range map[string]struct{ base, ours, theirs, withOurs, withTheirs string }{
			"distinct branches": {"", "branch a ours", "branch b theirs", "a=ours b=theirs main=first", "a=ours b=theirs main=first"},
			"one branch moved on both sides": {
				"branch a base", "branch a ours; git tag -am tag t a", "branch a theirs; branch b theirs",
				"a=ours b=theirs main=first t=tag", "a=theirs b=theirs main=first t=tag",
			},
			"both packed": {
				"branch a base; branch c base" + gc, "branch x/a ours; git branch -D c" + gc, "branch a theirs; branch b theirs" + gc,
				"a=theirs b=theirs main=first x/a=ours", "a=theirs b=theirs main=first x/a=ours",
			},
			"deleted here and packed upstream": {"branch a base", "git branch -D a", "branch b theirs" + gc, "b=theirs main=first", "b=theirs main=first"},
			"deleted here and moved upstream":  {"branch a base", "git branch -D a", "branch a theirs", "conflict", "a=theirs main=first"},
			"a ref and a directory":            {"", "branch a ours" + gc, "branch a/b theirs", "conflict", "conflict"},
			"deleted repository":               {"", "rm -rf .git", "branch b theirs", "conflict", "b=theirs main=first"},
			"checked out and deleted upstream": {"branch a base", "git checkout -q a", "git branch -D a" + gc, "a=base main=first", "a=base main=first"},
			"status here and commit upstream": {
				"", "git status; branch a ours", "echo 2 > new; git add new; git commit -qm theirs", "a=ours main=theirs", "a=ours main=theirs",
			},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				w := newWorkspace(t, cluster, createRepository+branch+c.base)
				runs := []*run{w.mount(0, branch+c.ours), w.mount(0, branch+c.ours)}
				w.change(branch + c.theirs)
				for index, options := range []client.RebaseOptions{chooseOurs(".git"), chooseTheirs(".git")} {
					expected := []string{c.withOurs, c.withTheirs}[index]
					if expected == "conflict" {
						runs[index].failRebase(options)
						continue
					}
					runs[index].rebase(options)
					output := runShell(t, runs[index].Path, "git fsck --full --no-dangling; git status --short; git for-each-ref '--format=%(refname:short)=%(subject)'")
					require.Equal(t, expected, strings.Join(strings.Fields(output), " "), options)
				}
			})
		}
	})
}
