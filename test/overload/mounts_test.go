package overload

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// commitFiles commits changes on the newest generation.
func commitFiles(t *testing.T, writer *client.Client, workspace string, changes ...client.FileChange) {
	t.Helper()
	head, err := writer.ListFiles(t.Context(), workspace, "", client.ListOptions{})
	require.NoError(t, err)
	_, err = writer.CommitFiles(t.Context(), workspace, changes, client.CommitFilesOptions{BaseGeneration: head.Generation, GenerationID: head.GenerationID})
	require.NoError(t, err)
}

func TestConcurrentWarmMountsShareOneDifference(t *testing.T) {
	t.Parallel()
	const mountCount, commitCount, fileBytes = 12, 20, 10_000
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorFlags: []string{"--no-catch-up"}})
	writer, reader := cluster.Executors[0], cluster.Executors[1]
	cluster.Create("ws", "")
	cluster.Mount(reader, "ws", client.MountOptions{})
	content := make([]byte, fileBytes)
	for index := range commitCount {
		_, _ = rand.Read(content) // It never fails.
		commitFiles(t, writer.Client, "ws", client.FileChange{Path: fmt.Sprint(index), Content: bytes.NewReader(content)})
	}
	bytesBefore := reader.ReadMetric("snapws_fetch_bytes_total")

	replies := cluster.Storage[0].BlockAt("storage.mount-applied")
	var mounts sync.WaitGroup
	for range mountCount {
		mounts.Go(func() {
			mount, err := reader.Client.Mount(t.Context(), "ws", cluster.NewPath(), client.MountOptions{})
			if assert.NoError(t, err) {
				actual, _ := os.ReadFile(filepath.Join(mount.Path, fmt.Sprint(commitCount-1)))
				assert.True(t, bytes.Equal(content, actual))
			}
		})
	}
	replies.WaitForHits(mountCount)
	replies.Disable()
	mounts.Wait()
	// One reply has the whole difference, and one shared read may overlap with it. Each other reply has at most 32 KiB.
	require.Less(t, reader.ReadMetric("snapws_fetch_bytes_total")-bytesBefore, float64(3*commitCount*fileBytes+mountCount*32<<10))
}
