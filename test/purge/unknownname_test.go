//go:build integration

package purge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestPurgeOfAMistypedNameSaysThatNoWorkspaceHasIt(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 1})
	f.Create("notes", "")
	require.True(t, f.runPurge("delete", "ntoes", "--purge").UnknownName)
	f.waitForRemaining(nil, "delete", "ntoes", "--purge")
	output, exitCode := f.RunCLI(f.Executors[0], "delete", "ntoes", "--purge")
	require.Zero(t, exitCode)
	require.Regexp(t, `^No workspace has this name, so none was purged.*\nExpired content is erased`, output)
}
