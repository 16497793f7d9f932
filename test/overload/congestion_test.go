package overload

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestContentBypassesACongestedLog(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Overrides: map[string]int64{"linkpacer.log-congested": 1}})
	cluster.Create("ws", "")
	// commitFile reports whether storage has a pack afterwards.
	commitFile := func(byteCount int) (hasPack bool) {
		content := make([]byte, byteCount)
		_, _ = rand.Read(content) // It never fails.
		commitFiles(t, cluster.Executors[0].Client, "ws", client.FileChange{Path: "file", Content: bytes.NewReader(content)})
		actual, err := os.ReadFile(filepath.Join(cluster.Mount(cluster.Executors[1], "ws", client.MountOptions{}).Path, "file"))
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, actual))
		require.NoError(t, filepath.WalkDir(cluster.Storage[0].DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			_, err := pack.ParseShardID(filepath.Base(path))
			hasPack = hasPack || err == nil
			return nil
		}))
		return hasPack
	}
	require.False(t, commitFile(manifest.MaxCongestedInlineBytes/2))
	require.True(t, commitFile(manifest.MaxCongestedInlineBytes*2))
}
