package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestResumedImportListsSkippedPaths(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	parent := cluster.NewDirectory()
	runShell(t, parent, "mkdir source; mkfifo source/queue")
	for _, status := range []string{"created", "identical"} {
		output, exitCode := cluster.RunCLI(cluster.Executors[0], "import", parent, "--json")
		require.Zero(t, exitCode, output)
		require.Regexp(t, `(?s)"`+status+`".*"skipped".*"queue"`, output)
	}
}
