package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func runGitScript(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = directory
	command.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1",
		"GIT_AUTHOR_NAME=test", "GIT_AUTHOR_EMAIL=test@example.invalid", "GIT_COMMITTER_NAME=test", "GIT_COMMITTER_EMAIL=test@example.invalid")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, output)
}

// TestGitMergingBesideTheRelease runs one current executor with the release's storage and second executor.
func TestGitMergingBesideTheRelease(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{Binary: testcluster.BuildCommit(t, releaseCommit), ExecutorCount: 2})
	current, release := cluster.Executors[0], cluster.Executors[1]
	current.Argv[0] = filepath.Join(cluster.Directory, "snapws-current")
	testcluster.RunTool(t, "install", "-m", "755", testcluster.GetBinary(t), current.Argv[0])
	cluster.StartAll()
	source := cluster.NewDirectory()
	runGitScript(t, source, "git init -q -b main; git commit -qm 0 --allow-empty; git commit-tree -m dangling 'main^{tree}' > dangling")
	const prune, rescue = "git prune", "git branch rescued $(cat dangling)"
	for name, c := range map[string]struct {
		first, second             *node
		firstScript, secondScript string
		expected                  error
	}{
		"merged":         {release, current, rescue, "git branch other", nil},
		"release-prunes": {release, current, prune, rescue, client.ErrConflict},
		"release-adds":   {release, current, rescue, prune, client.ErrConflict},
		"current-prunes": {current, release, prune, rescue, client.ErrConflict},
		"current-adds":   {current, release, rescue, prune, client.ErrConflict},
	} {
		_, exitCode := cluster.RunCLI(release, "create", name, "--from", source)
		require.Zero(t, exitCode)
		first, second := cluster.Mount(c.first, name, client.MountOptions{}), cluster.Mount(c.second, name, client.MountOptions{})
		runGitScript(t, first.Path, c.firstScript)
		runGitScript(t, second.Path, c.secondScript)
		_, err := c.first.Client.Commit(t.Context(), first.Path, client.CommitOptions{})
		require.NoError(t, err)
		_, err = c.second.Client.Commit(t.Context(), second.Path, client.CommitOptions{})
		require.ErrorIs(t, err, c.expected, name)
		runGitScript(t, cluster.Mount(current, name, client.MountOptions{}).Path, "git fsck --full")
	}

	// The release's executor would save everything.
	mount := cluster.Mount(release, "merged", client.MountOptions{})
	runGitScript(t, mount.Path, "git log rescued other; touch a b")
	_, err := release.Client.Commit(t.Context(), mount.Path, client.CommitOptions{Paths: []string{"a"}})
	require.ErrorContains(t, err, "does not implement this call")
}
