//go:build integration

package ondemand

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The executor of a replaced container inherits segments that are open on another mount of the data directory, as under a bind mount.
func TestSegmentsOfAnotherMountOfTheDataDirectoryStayUsable(t *testing.T) {
	forEachAttachmentWithConfig(t, []injection{withoutBackgroundDownloads}, newSmallConfig(), smallSpec, func(f *fixture) {
		first := f.mountIncomplete()
		f.executor.Kill()
		cacheDirectory := f.executor.DataDirectory + "/cache"
		testcluster.RunTool(f, "mount", "--bind", cacheDirectory, cacheDirectory)
		f.executor.Restart()
		require.NoError(f, <-f.startComparison(first))
		for range 2 {
			require.NoError(f, <-f.startComparison(f.Mount(f.executor, workspace, client.MountOptions{Complete: true})))
			require.NoError(f, <-f.startComparison(first))
			require.Empty(f, f.describe(first).Problem)
			f.executor.Kill()
			f.executor.Restart()
		}
		require.NoError(f, f.commitFile(first, client.CommitOptions{}))
	})
}
