package writeback

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// randomCheckoutCommands use $path, $other and $unique. Any of them may fail.
var randomCheckoutCommands = []string{
	"put $path", "put $path", "put $path; git add $path; git commit -qm $unique", "put $path; git add $path; git commit -qm $unique",
	"git show main:$path > $unique && mv $unique $path",
	"rm -r $path", "git rm -qrf $path; git commit -qm $unique", "git mv $path $other; git commit -qm $unique", "mv $path $other", "chmod +x $path",
	"rm -rf $path; ln -s $unique $path", "git add -A", "git rm -qr --cached $path; git commit -qm $unique", "git stash -q", "git gc -q --prune=now",
	"git switch -qc $unique", "git switch -q main", "git switch -q packed", "git branch -f main", "git reset -q --soft HEAD~", "git merge -q packed",
	"put dist/out", "rm -r dist", "put node_modules/p/index.js", "put memory/log.md", "git config section-$unique.key 1",
}

const (
	putFunction = "put() { rm -rf $1; mkdir -p $(dirname $1); echo $unique > $1; }\n"
	// listWorkTree prints each file and link that is neither an output nor shared, with its content and executable bit.
	listWorkTree = `find . \( -name .git -o -path ./dist -o -path ./node_modules -o -path ./memory \) -prune -o \
		-type l -printf '%p->%l\n' -o -type f -perm -100 -printf '%p+x\n' -exec cksum {} + -o -type f -exec cksum {} + | sort;`
	listRefs      = "git for-each-ref | grep -v refs/heads/upstream; git config --get-regexp section- || :; cat memory/log.md 2>/dev/null || :;"
	describeIndex = "cat .git/HEAD; git ls-files --stage;"
)

// TestRandomPrivateCheckouts requires that a commit loses nothing which `git checkout` does not restore from it,
// and that it keeps the workspace's checkout whenever Git calls the run's clean and no untracked path is in its way.
func TestRandomPrivateCheckouts(t *testing.T) {
	testcluster.RequireIntegration(t)
	requireTools(t, "git")
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		base := newAgentWorkspace(t, cluster,
			"git switch -qc packed; echo packed | tee src/a > new; git add new src; git commit -qm packed; git switch -q main; git gc -q")
		baseCheckout := base.inspectHead(describeIndex + "git status -suno -- . ':!memory'")
		for seed := range uint64(*seedCount * 8) {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				t.Parallel()
				w := &workspace{t: t, cluster: cluster, name: fmt.Sprint(base.name, "-", seed)}
				_, err := w.getClient(0).Fork(t.Context(), base.name, w.name, client.ForkOptions{})
				require.NoError(t, err)
				random := rand.New(rand.NewPCG(seed, 0))
				pick := func(values ...string) string { return values[random.IntN(len(values))] }
				paths := []string{"src/a", "src/a/x", "src/deep", "src/deep/b", "src/deep/c", "new", "new/x", "new/y/z", "notes"}
				script := putFunction + "git switch -qc job\n"
				for step := range 1 + random.IntN(6) {
					script += fmt.Sprintf("unique=u%d path=%s other=%s; (%s) || :\n", step, pick(paths...), pick(paths...), pick(randomCheckoutCommands...))
				}
				script += pick(":", "git add -A; git commit -qm last || :", "git commit -qam last || :")
				t.Log(script)
				r := w.mount(0, script)
				inspect := func(script string) string { return strings.Join(strings.Fields(runShell(t, r.Path, script)), " ") }
				branch, isMainMoved := inspect("git branch --show-current"), inspect("git log -1 --format=%s main") != "base"
				hasUpstream := random.IntN(2) == 0 && !strings.Contains(script, "git gc")
				if hasUpstream {
					w.change("git switch -qc upstream; echo upstream | tee src/a > dist/out; git commit -qam upstream")
				}
				isClean := inspect("git status -suall -- . ':!memory' | grep -v '^?? notes$' || :; ls .git | grep MERGE_HEAD || :") == ""
				if _, err := r.client.Commit(t.Context(), r.Path, plain); errors.Is(err, client.ErrConflict) {
					require.True(t, isMainMoved && branch != "main", err)
					require.NotEmpty(t, inspect("git diff --name-only main HEAD"))
					return
				} else {
					require.NoError(t, err)
				}
				require.Empty(t, r.listChangesOfContent())
				require.Equal(t, inspect(listRefs), w.inspectHead(listRefs))
				switch {
				case w.inspectHead("git branch --show-current") == branch:
					require.Equal(t, inspect(describeIndex+listWorkTree), w.inspectHead(describeIndex+listWorkTree))
					require.False(t, isClean && branch != "main" && inspect("git ls-files notes") == "" && !strings.Contains(script, "--cached"), "it is not private")
				case isMainMoved:
					require.Equal(t, inspect(listWorkTree), w.inspectHead("git diff --quiet main -- . ':!memory';"+listWorkTree))
				default:
					require.Equal(t, baseCheckout+" base", w.inspectHead(describeIndex+"git status -suno -- . ':!memory'; cat dist/*; test ! -e node_modules"))
					// After `git rm --cached`, the checkout deletes a file that the run has left unchanged.
					const keepUnchanged = `git diff --no-renames --name-only --diff-filter=A HEAD main | while read path; do
						if test -f %[1]s/$path && git cat-file blob main:$path | cmp -s - %[1]s/$path; then git checkout -q main $path; fi; done;`
					restore := "git checkout -qf " + branch + ";" + fmt.Sprintf(keepUnchanged, r.Path)
					require.Equal(t, inspect(listWorkTree), w.inspectHead(restore+listWorkTree))
				}
			})
		}
	})
}

func (r *run) listChangesOfContent() (paths []string) {
	for _, change := range r.listChanges() {
		if change.Kind != "touched" {
			paths = append(paths, change.Path)
		}
	}
	return paths
}
