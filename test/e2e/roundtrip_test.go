//go:build integration

package e2e

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

var isLarge = flag.Bool("large", false, "also round-trip a tree of 2 GB and 80,000 files, which needs 16 GB of disk")

// checkImport imports source through one executor and compares a mount on the other with it.
func checkImport(t *testing.T, cluster *testcluster.Cluster, backend, source string) client.Mount {
	cluster.Create("imported", source)
	mount := cluster.Mount(cluster.Executors[1], "imported", client.MountOptions{})
	require.Equal(t, backend, mount.Backend)
	require.NoError(t, tree.Compare(source, mount.Path))
	require.False(t, commitMount(t, cluster.Executors[1], mount).Changed)
	return mount
}

func TestGoSourceRoundTrips(t *testing.T) {
	source := filepath.Join(strings.TrimSpace(testcluster.RunTool(t, "go", "env", "GOROOT")), "src")
	source, err := filepath.EvalSymlinks(source)
	require.NoError(t, err)
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		checkImport(t, testcluster.Start(t, testcluster.Config{Backend: backend}), backend, source)
	})
}

func TestLargeTreeRoundTrips(t *testing.T) {
	if !*isLarge {
		t.Skip("run with -large")
	}
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend})
		checkImport(t, cluster, backend, generateTree(t, cluster, tree.Large(1)))
	})
}

// The tree goes in through a commit here, and then moves and goes away through commits of the other executor.
func TestCommittedTreeRoundTrips(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend})
		cluster.Create("ws", "")
		reference := cluster.NewDirectory()
		for index, change := range []func(root string) error{
			func(root string) error { return tree.Generate(filepath.Join(root, "old"), tree.Small(1)) },
			func(root string) error { return os.Rename(filepath.Join(root, "old"), filepath.Join(root, "new")) },
			func(root string) error { return os.RemoveAll(filepath.Join(root, "new")) },
		} {
			writer, reader := cluster.Executors[index%2], cluster.Executors[1-index%2]
			mount := cluster.Mount(writer, "ws", client.MountOptions{})
			require.NoError(t, change(reference))
			require.NoError(t, change(mount.Path))
			require.EqualValues(t, index+2, commitMount(t, writer, mount).Generation)
			require.NoError(t, tree.Compare(reference, cluster.Mount(reader, "ws", client.MountOptions{}).Path))
		}
	})
}

func TestRevertedFileKeepsItsNewModificationTime(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend})
		source := cluster.NewDirectory()
		writeFile(t, source, "file", "original")
		cluster.Create("ws", source)
		mount := cluster.Mount(cluster.Executors[0], "ws", client.MountOptions{})
		for _, content := range []string{"edited", "original"} {
			writeFile(t, mount.Path, "file", content)
			require.True(t, commitMount(t, cluster.Executors[0], mount).Changed)
		}
		require.NoError(t, tree.Compare(mount.Path, cluster.Mount(cluster.Executors[1], "ws", client.MountOptions{}).Path))
	})
}
