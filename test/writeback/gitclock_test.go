package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

// A file's change time can lead the coarse clock, and so lie in a second that this clock has not reached. The override ensures it.
func TestGitSeesAnEditWhileTheCoarseClockLags(t *testing.T) {
	requireTools(t, "git")
	t.Parallel()
	overrides := map[string]int64{"snapshot.git-clock-offset": -1}
	cluster := testcluster.Start(t, testcluster.Config{Overrides: overrides, Backend: testcluster.Copy, StorageCount: 1, ExecutorCount: 1})
	w := newWorkspace(t, cluster, "git init -q .;"+commitOldFiles)
	for range 3 {
		require.Equal(t, " M a\n", runShell(t, w.mount(0, "name=a;"+editInvisibly).Path, "git status --porcelain"))
	}
}
