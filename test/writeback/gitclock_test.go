package writeback

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

// A file's change time can lead the coarse clock, and so lie in a second that this clock has not reached. The patch makes that certain.
func TestGitSeesAnEditWhileTheCoarseClockLags(t *testing.T) {
	requireTools(t, "git")
	t.Parallel()
	const reading = "time.Unix(0, GetFileClock())"
	path := filepath.Join(testcluster.GetModuleRoot(t), "internal/executor/snapshot/gitindexes.go")
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(source), reading)
	binary := testcluster.BuildPatchedBinary(t, map[string]string{path: strings.Replace(string(source), reading, "time.Unix(-1, GetFileClock())", 1)})
	cluster := testcluster.Start(t, testcluster.Config{Binary: binary, Backend: testcluster.Copy, StorageCount: 1, ExecutorCount: 1})
	w := newWorkspace(t, cluster, "git init -q .;"+commitOldFiles)
	for range 3 {
		require.Equal(t, " M a\n", runShell(t, w.mount(0, "name=a;"+editInvisibly).Path, "git status --porcelain"))
	}
}
