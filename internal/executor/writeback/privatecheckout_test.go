package writeback

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const gitEnvironment = `export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1 GIT_AUTHOR_NAME=a GIT_AUTHOR_EMAIL=a@example.invalid
	export GIT_COMMITTER_NAME=a GIT_COMMITTER_EMAIL=a@example.invalid
`

// inspectTree writes tree to a new directory, and returns the output of script there.
func inspectTree(t *testing.T, tree manifest.Tree, read func(manifest.Entry) ([]byte, error), script string) string {
	directory := t.TempDir()
	for entry := range tree.All() {
		if entry.Kind == manifest.Directory {
			require.NoError(t, os.Mkdir(filepath.Join(directory, entry.Path), 0o755))
			continue
		}
		content, err := read(entry)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, entry.Path), content, 0o644))
	}
	command := exec.Command("sh", "-ec", gitEnvironment+script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestRandomPrivateCommitsLeaveTheWorkspacesCheckoutValid(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	const createRepository = `git init -q -b main --template= .; mkdir conf; echo local.ini > .gitignore; echo 1 | tee a task conf/base.ini > conf/local.ini
		git add .gitignore a conf; git commit -qm base;`
	earlierScripts := []string{
		"echo staged >> a; git add a", "git switch -q --detach; echo detached >> a; git commit -qam detached", "git commit -q --amend -m amended",
		"echo undone >> a; git commit -qam undone; git reset -q --hard HEAD~",
	}
	jobScripts := []string{
		"git reflog expire --expire=now --all; git gc -q --prune=now", "git repack -adq; git prune", "echo 2 >> a; git stash -q; git stash pop -q",
		"test ! -d conf || git mv conf settings", "rm -f task", "git reset -q --hard main",
	}
	const describeCheckout = `git fsck --full --no-dangling; git status --porcelain --ignored -uall -- . ':!task'
		cat .git/HEAD .git/logs/HEAD .git/COMMIT_EDITMSG conf/*; cat .git/ORIG_HEAD 2>&1 || :; git ls-files --stage`
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, script := rand.New(rand.NewPCG(seed, 4)), "git switch -qfc job main"
			for range 3 {
				script += "\necho job >> a; git commit -qam job\n" + jobScripts[random.IntN(len(jobScripts))] + "\ngit commit -qa --allow-empty -m job"
			}
			rules := &pb.PathRules{GitCheckout: pathrules.GitCheckoutPrivate}
			l, mount := editDirectory(t, rules, gitEnvironment+createRepository+earlierScripts[seed%4], gitEnvironment+script)
			l.indexConversions = map[string]indexConversion{}
			capture, err := mount.Capture(t.Context(), snapshot.CaptureOptions{})
			require.NoError(t, err)
			defer capture.Close()
			changes, _, private, err := l.findCommittedChanges(t.Context(), capture)
			require.NoError(t, err)
			require.Empty(t, private.Warnings, script)

			result := (&commit{CommitState: l, capture: capture, changes: changes}).buildSavedTree()
			require.NoError(t, result.ValidateSince(l.savedTree), script)
			readResult := func(entry manifest.Entry) ([]byte, error) {
				if entry.HasSameContent(l.savedTree.Get(entry.Path)) {
					return l.readSaved(t.Context(), entry)
				}
				return readCaptured(t.Context(), capture, entry)
			}
			require.Equal(t, inspectTree(t, l.savedTree, readResult, describeCheckout), inspectTree(t, result, readResult, describeCheckout), script)
			require.Equal(t, !strings.Contains(script, "rm -f task"), result.Get("task").Exists(), script)
		})
	}
}
