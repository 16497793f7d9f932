package overload

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The nodes of these tests take their memory to be totalBytes, and their heap to have a fixed size.
const totalBytes = 2 << 20

func restartWithHeap(node *testcluster.Node, liveBytes int64) {
	node.SetOverrides(map[string]int64{"memorylimit.total-bytes": totalBytes, "memorylimit.heap-bytes": liveBytes})
	node.Restart()
}

func makeDirectories(t *testing.T, parent string, count int) {
	for index := range count {
		require.NoError(t, os.MkdirAll(filepath.Join(parent, fmt.Sprint(index)), 0o755))
	}
}

func TestWorkBeyondTheMemoryLimitIsRejected(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy})
	executor, ctx := cluster.Executors[0], t.Context()
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for index := range 15_000 {
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: fmt.Sprint("file", index)}))
	}
	require.NoError(t, writer.Close())
	_, err := executor.Client.Create(ctx, "large", client.CreateOptions{FromTar: bytes.NewReader(archive.Bytes())})
	require.NoError(t, err)
	cluster.Create("small", "")
	source := cluster.NewDirectory()
	makeDirectories(t, source, 1500)
	cluster.Create("medium", source)
	restartWithHeap(executor, 0)

	_, err = executor.Client.Create(ctx, "copy", client.CreateOptions{FromTar: &archive})
	require.ErrorIs(t, err, client.ErrLimitExceeded)
	_, err = executor.Client.Mount(ctx, "large", cluster.NewPath(), client.MountOptions{})
	require.ErrorIs(t, err, client.ErrLimitExceeded)
	_, err = executor.Client.Mount(ctx, "medium", cluster.NewPath(), client.MountOptions{})
	require.ErrorIs(t, err, client.ErrLimitExceeded)
	require.ErrorContains(t, err, "a copy of the workspace")
	require.ErrorIs(t, executor.Client.Export(ctx, "large", 0, io.Discard), client.ErrLimitExceeded)
	for _, err = range executor.Client.Watch(ctx, "large", client.WatchOptions{After: new(uint64(0))}) {
		break
	}
	require.ErrorIs(t, err, client.ErrLimitExceeded)

	// The mount retains its changes, and can save them once they fit.
	directory := cluster.Mount(executor, "small", client.MountOptions{}).Path
	makeDirectories(t, filepath.Join(directory, "excess"), 2100)
	makeDirectories(t, directory, 100)
	_, err = executor.Client.Commit(ctx, directory, client.CommitOptions{})
	require.ErrorIs(t, err, client.ErrLimitExceeded)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "excess")))
	result, err := executor.Client.Commit(ctx, directory, client.CommitOptions{})
	require.NoError(t, err)
	require.True(t, result.Changed)
}

func TestFullHeapDelaysNewMountsAndNoCommit(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy})
	executor := cluster.Executors[0]
	cluster.Create("ws", "")
	directory := cluster.Mount(executor, "ws", client.MountOptions{}).Path
	makeDirectories(t, directory, 100)
	restartWithHeap(executor, totalBytes*62/100)

	testcluster.WaitUntil(t, "a new mount waits for memory until its deadline", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := executor.Client.Mount(ctx, "ws", cluster.NewPath(), client.MountOptions{})
		require.Error(t, err)
		return strings.Contains(err.Error(), "another mount does not fit")
	})
	result, err := executor.Client.Commit(t.Context(), directory, client.CommitOptions{})
	require.NoError(t, err)
	require.True(t, result.Changed)
}
