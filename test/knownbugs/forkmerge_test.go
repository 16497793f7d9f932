//go:build integration

package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestForkConflictsWithItsSkippedCheckout(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"file": "base"})
	commitScript := func(workspace, script string) {
		directory := f.mountWorkspace(workspace)
		testcluster.RunTool(t, "env", "--chdir", directory, "sh", "-ec", script)
		f.commitMount(directory)
	}
	commitScript("ws", "git init -qb main; git config user.name a; git config user.email a@b; git config maintenance.auto false; git add .; git commit -qm base")
	_, err := f.client.Fork(t.Context(), "ws", "fork", client.ForkOptions{})
	require.NoError(t, err)
	_, err = f.client.UpdateConfiguration(t.Context(), "ws", client.ConfigurationUpdate{GitCheckout: "private"})
	require.NoError(t, err)
	commitAndMerge := func(script string) error {
		commitScript("fork", script+" > file; git commit -qam next")
		_, err := f.client.Merge(t.Context(), "ws", client.MergeOptions{Fork: "fork"})
		return err
	}
	require.NoError(t, commitAndMerge("echo 1"))
	require.NoError(t, commitAndMerge("git switch -qc fix; echo 2"))
	expectedfailure.Run(t, "fork-conflicts-with-its-skipped-checkout", `"\.git/index"`, func() error { return commitAndMerge("echo 3") })
}
