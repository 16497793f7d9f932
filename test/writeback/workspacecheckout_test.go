package writeback

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// runGitScenario runs test on the shared cluster of each backend.
func runGitScenario(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster)) {
	testcluster.RequireIntegration(t)
	requireTools(t, "git")
	runOnSharedClusters(t, test)
}

func TestCheckoutThatMustFollowTheJobIsSavedWithAWarning(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for reason, scripts := range map[string][2]string{
			"an outer repository tracks": {
				"git init -q -b main library; cd library; git commit -q --allow-empty -m 1; cd ..; git submodule add -q ./library library; git commit -qm 2",
				"cd library; git switch -qc fix; git commit -q --allow-empty -m 3; cd ..; git commit -qam 4",
			},
			"is a symbolic ref": {
				"git symbolic-ref refs/heads/master refs/heads/main; git symbolic-ref HEAD refs/heads/master", "git switch -q main; echo 2 > src/a; git commit -qam 2",
			},
			"a filter converts it": {"git config filter.f.clean 'head -1'; echo 'a filter=f' > .git/info/attributes", startJob + "seq 2 > src/a; git commit -qam 2"},
		} {
			w := newAgentWorkspace(t, cluster, scripts[0])
			warnings := w.mount(0, scripts[1]).commit(plain).Warnings
			require.Len(t, warnings, 1)
			require.Contains(t, warnings[0], reason)
			require.Empty(t, w.inspectHead("git status -suno"), reason)
		}
		w := newAgentWorkspace(t, cluster, "")
		require.Empty(t, w.mount(0, startJob).commit(plain).Warnings)
		require.Empty(t, w.mount(0, "git switch -q job").commit(client.CommitOptions{Save: []string{".git"}}).Warnings)
	})
}

func TestCommitOfATrackedPathOnAnotherBranchIsRefused(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "")
		r := w.mount(0, startJob+"echo draft | tee src/draft >> memory/log.md")
		require.Contains(t, r.failCommit(client.CommitOptions{Paths: []string{"src"}}, client.ErrInvalidArgument).Message, `--path ".git"`)
		r.commit(client.CommitOptions{Paths: []string{"src/draft", "memory"}})
		r.commit(client.CommitOptions{Paths: []string{"src", ".git"}})
		require.Equal(t, "base draft base draft job", w.inspectHead("cat src/a src/draft memory/log.md; git show job:src/a"))
	})
}

func TestJobsThatLeaveTheStateOfAnOperationDoNotConflict(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "")
		const job = "git switch -qc job-%d; echo %[1]d > src/a; git commit -qam job; git rev-parse HEAD > .git/REBASE_HEAD"
		for _, r := range []*run{w.mount(0, fmt.Sprintf(job, 1)), w.mount(0, fmt.Sprintf(job, 2))} {
			require.Contains(t, listSkippedPaths(r.commit(plain).Skipped), ".git/REBASE_HEAD")
		}
	})
}

func TestJobsThatFirstPullTheWorkspacesBranchAreSaved(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		remote := cluster.NewPath()
		w := newAgentWorkspace(t, cluster, "git clone -q . "+remote+"; git remote add origin "+remote)
		runShell(t, remote, "echo remote > src/deep/b; git commit -qam remote")
		const job = "git pull -q origin main; git switch -qc job-%d; echo %[1]d > src/a; git commit -qam job"
		for _, r := range []*run{w.mount(0, fmt.Sprintf(job, 1)), w.mount(0, fmt.Sprintf(job, 2))} {
			require.Contains(t, listSkippedPaths(r.commit(plain).Skipped), ".git/refs/heads/main")
			r.unmount()
		}
		require.Equal(t, "base job remote base", w.inspectHead("git status -suno; git log --format=%s; git log --format=%s job-2"))
		runShell(t, remote, "git switch -q --detach")
		w.mount(0, "git pull -q origin main; git commit -q --allow-empty -m own; git push -q origin main;"+startJob).failCommit(plain, client.ErrConflict)
	})
}

func TestUndeclaredOutputOfABranchIsOlderThanTheWorkspacesSource(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "")
		r := w.mount(0, startJob+"cp src/a generated")
		w.change("echo other > dist/out")
		r.commit(plain)
		r.unmount()
		require.Equal(t, "src/a base", w.inspectHead("find src -type f -newer generated; cat src/a"))
	})
}

func TestHooksAreSavedWithTheSettingThatNamesThem(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const install = "mkdir -p .husky/_; echo '*' > .husky/_/.gitignore; echo 'exit 1' > .husky/_/pre-commit; git config core.hooksPath .husky/_"
		for _, scripts := range [][2]string{{"git switch -qc first;", "git switch -qc second;"}, {"", ""}} {
			w := newAgentWorkspace(t, cluster, "")
			runs := []*run{w.mount(0, scripts[0]+install), w.mount(0, scripts[1]+install)}
			w.change("echo other > other")
			for _, r := range runs {
				r.commit(plain)
				require.Equal(t, "exit 1", w.inspectHead("cat $(git config core.hooksPath)/pre-commit"))
			}
		}
	})
}

func TestGitCommandThatDropsSharedFilesIsRefused(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "git branch old; echo later > memory/later.md; git add memory; git commit -qm later")
		require.Contains(t, w.mount(0, "git switch -qc job old").failCommit(plain, client.ErrInvalidArgument).Message, `--save "memory/later.md"`)
		w.change("git rm -q memory/later.md; git commit -qm removed")
		w.change("git switch -qc first; echo first | tee memory/new.md >> memory/log.md; git commit -qm first memory/log.md")
		for script, path := range map[string]string{
			"git switch -qc job; echo job >> memory/log.md; git commit -qam job; git switch -q -": "memory/log.md",
			"git restore memory": "memory/log.md",
			"git switch -qc job; git add memory/new.md; git commit -qm job; git switch -q -": "memory/new.md",
			"rm -r memory": "memory",
			"rm -r memory; mkdir memory; echo job > memory/new.md": "memory",
		} {
			require.Contains(t, w.mount(0, script).failCommit(plain, client.ErrInvalidArgument).Message, fmt.Sprintf("--save %q", path), script)
		}
		w.change("git switch -qc second; echo second >> memory/log.md; git commit -qam second; rm memory/new.md")
		require.Equal(t, "base first second", w.inspectHead("cat memory/*"))
		w.mount(0, "git restore memory").commit(client.CommitOptions{Save: []string{"memory"}})
		w.change("git merge -q second")
		require.Equal(t, "base first second", w.inspectHead("cat memory/*"))
	})
}

func TestDeliberateRemovalOfATrackedNoteIsSaved(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for script, expected := range map[string]string{"git rm -q memory/log.md": "", ": > memory/log.md": "memory/log.md"} {
			w := newAgentWorkspace(t, cluster, "touch empty; git add empty; git commit -qm empty")
			w.change("git switch -qc job; " + script + "; git commit -qam job")
			require.Equal(t, expected, w.inspectHead("find . -name log.md -printf '%P\\n' -exec cat {} +"))
		}
	})
}

func TestAdviceForTheRebaseOfAPrivateCheckoutKeepsItPrivate(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "")
		r := w.mount(0, startJob)
		w.change("echo main > src/deep/b; git commit -qam main; echo note > memory/new.md")
		require.Contains(t, r.failRebase(client.RebaseOptions{}).Message, "git switch BRANCH")
		r.execute("git switch -q main").rebase(client.RebaseOptions{})
		require.Empty(t, r.execute("git switch -q -; test -e memory/new.md").commit(plain).Warnings)
		require.Equal(t, "main base main job", w.inspectHead("git branch --show-current; git status -suno; cat src/a src/deep/b; git show job:src/a"))
	})
}

func TestBranchThatRemovesAPackageSkipsTheDeletionOfItsOutputs(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "mkdir -p p/build; echo build/ > p/.gitignore; echo 1 > p/build/a; git add p; git commit -qm p")
		w.change("git switch -qc job; git rm -qr p; git commit -qm job; rm -r p")
		require.Equal(t, "1", w.inspectHead("cat p/build/a"))
	})
}

func TestUntrackedFileStaysOnlyIfItsDirectoryMoved(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for script, expected := range map[string]string{
			"git mv src/deep moved":                                  "./src/deep/task",
			"git mv src moved; echo edit >> moved/deep/task":         "./moved/deep/task ./src/deep/task",
			"mkdir done; mv src/deep/task done; git rm -qr src/deep": "./done/task",
		} {
			w := newAgentWorkspace(t, cluster, "echo 1 > src/deep/task")
			w.change("git switch -qc job; " + script + "; git commit -qam job")
			require.Equal(t, expected, w.inspectHead("find . -name task | sort"), script)
		}
	})
}

func TestOriginalHeadOfAnOlderBaseYields(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "")
		r := w.mount(0, "git reset -q --hard")
		w.change("git commit -q --allow-empty -m work; git commit -q --allow-empty -m undone; git reset -q HEAD~")
		require.Contains(t, listSkippedPaths(r.commit(plain).Skipped), ".git/ORIG_HEAD")
		require.Equal(t, "undone", w.inspectHead("git log -1 --format=%s ORIG_HEAD"))
	})
}

func TestImportLeavesOutALinkToARepositoryOfTheHost(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		host, executor := cluster.NewDirectory(), cluster.Executors[0].Client
		runShell(t, host, "git init -q main; cd main; git commit -q --allow-empty -m 1; git worktree add -q ../task; git worktree add -q inner")
		for source, expected := range map[string][]string{"task": {".git"}, "main": nil} {
			result, err := executor.Create(t.Context(), fmt.Sprint("w", workspaceCount.Add(1)), client.CreateOptions{From: host + "/" + source})
			require.NoError(t, err)
			require.Equal(t, expected, listSkippedPaths(result.Skipped))
		}
	})
}

func TestBranchThatTracksAnUntrackedFileOfTheWorkspaceIsRestoredWithForce(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "")
		w.change(startJob + "echo final > notes; git add -A; git commit -qm notes")
		require.Equal(t, "base final", w.inspectHead("cat notes; git switch -q --force job; cat notes"))
		expectedfailure.Run(t, "saved-branch-cannot-be-checked-out", `would be overwritten`, func() error {
			if output := w.inspectHead("LC_ALL=C git switch -q job 2>&1 || true"); output != "" {
				return errors.New(output)
			}
			return nil
		})
	})
}

func TestUntracedDeletionDoesNotMoveTheWorkspaceToTheJobsBranch(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "")
		r := w.mount(0, startJob+"mv notes dist; cat -n dist/notes > dist/numbered; rm dist/notes")
		require.Equal(t, []string{"notes"}, listConflictPaths(r.failCommit(plain, client.ErrConflict)))
		r.commit(client.CommitOptions{Save: []string{"dist/numbered"}})
		require.Equal(t, "main 1 base", w.inspectHead("git branch --show-current; cat dist/numbered"))
	})
}
