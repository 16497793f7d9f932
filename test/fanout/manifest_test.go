//go:build integration

package fanout

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestColdMountsReadTheManifestInParts(t *testing.T) {
	t.Parallel()
	const entryCount, scanMetric = 8500, "snapws_storage_manifest_part_scans_total"
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 5, Backend: testcluster.Overlay})
	source := cluster.NewDirectory()
	for index := range entryCount {
		directory := filepath.Join(source, fmt.Sprint("directory", index%100))
		require.NoError(t, os.MkdirAll(directory, 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint("file", index)), fmt.Append(nil, index%7), 0o644))
	}
	cluster.Create("ws", source)
	// The fork has inherited rows, rows that replace them, and tombstones that hide them.
	_, err := cluster.Executors[0].Client.Fork(t.Context(), "ws", "fork", client.ForkOptions{})
	require.NoError(t, err)
	writer := cluster.Mount(cluster.Executors[0], "fork", client.MountOptions{Lazy: true})
	require.NoError(t, os.RemoveAll(filepath.Join(writer.Path, "directory7")))
	require.NoError(t, os.WriteFile(filepath.Join(writer.Path, "directory8", "file8"), []byte("changed"), 0o644))
	_, err = cluster.Executors[0].Client.Commit(t.Context(), writer.Path, client.CommitOptions{})
	require.NoError(t, err)

	scanCount := sumMetric(cluster.Storage, scanMetric)
	var group errgroup.Group
	for _, executor := range cluster.Executors[1:4] {
		path := cluster.NewPath()
		group.Go(func() error {
			if _, err := executor.Client.Mount(t.Context(), "fork", path, client.MountOptions{Lazy: true}); err != nil {
				return err
			}
			return tree.Compare(writer.Path, path)
		})
	}
	require.NoError(t, group.Wait())
	require.GreaterOrEqual(t, sumMetric(cluster.Storage, scanMetric)-scanCount, 3.0)

	// The other nodes send the part of a node that does not answer, also of a generation that has been superseded.
	leader := cluster.WaitForLeader()
	for _, node := range cluster.Storage {
		if node != leader {
			node.Pause()
			defer node.Resume()
			break
		}
	}
	require.NoError(t, tree.Compare(source, cluster.Mount(cluster.Executors[4], "fork", client.MountOptions{Generation: 1, Lazy: true}).Path))
}
