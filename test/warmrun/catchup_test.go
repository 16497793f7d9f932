//go:build integration

package warmrun

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestLargeCommitOfARecentWorkspaceIsFetchedWithoutAMount(t *testing.T) {
	f := startFixture(t, 2)
	f.executor.Stop()
	f.executor.EnableCatchUp()
	f.executor.Restart()
	f.editFile()
	f.editFile()
	content, other := make([]byte, 17<<20), f.Executors[1]
	rand.Read(content)
	path := f.Mount(other, "ws", client.MountOptions{}).Path
	require.NoError(t, os.WriteFile(filepath.Join(path, "large"), content, 0o644))
	_, err := other.Client.Commit(t.Context(), path, client.CommitOptions{})
	require.NoError(t, err)

	testcluster.WaitUntil(t, "the first executor has the new content", func() bool {
		return f.executor.ReadMetric("snapws_fetch_bytes_total") >= float64(len(content))
	})
	actual, err := os.ReadFile(filepath.Join(f.Mount(f.executor, "ws", client.MountOptions{}).Path, "large"))
	require.NoError(t, err)
	require.Equal(t, content, actual)
}
