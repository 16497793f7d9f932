//go:build integration

package ondemand

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// startWithWrappers returns a fixture whose default mounts read ahead across files, and stay incomplete.
func startWithWrappers(t *testing.T, executorFlags ...string) *fixture {
	requireStandbySupport(t)
	t.Parallel()
	config := newSmallConfig("--retention=1ms")
	config.Backend, config.ExecutorFlags = testcluster.Overlay, append(config.ExecutorFlags, executorFlags...)
	cluster := testcluster.Init(t, config)
	f := &fixture{T: t, Cluster: cluster, executor: cluster.Executors[1], spec: smallSpec, source: cluster.NewPath()}
	f.downloads = f.executor.BlockAt("fetch.before-completion")
	cluster.StartAll()
	require.NoError(t, tree.Generate(f.source, f.spec))
	cluster.Create(workspace, f.source)
	return f
}

func isThreeOfFour(index int, _ tree.File) bool { return index%4 != 0 }

// deleteFiles deletes the files that isSelected accepts, from the workspace and from f.source.
func (f *fixture) deleteFiles(isSelected func(index int, file tree.File) bool) (deletedBytes int64) {
	writer := f.Executors[0]
	mount := f.Mount(writer, workspace, client.MountOptions{Complete: true})
	for index := range f.spec.FileCount {
		if file := f.spec.GetFile(index); isSelected(index, file) {
			require.NoError(f, os.Remove(filepath.Join(mount.Path, file.Path)))
			require.NoError(f, os.Remove(filepath.Join(f.source, file.Path)))
			deletedBytes += file.Size
		}
	}
	_, err := writer.Client.Commit(f.Context(), mount.Path, client.CommitOptions{})
	require.NoError(f, err)
	require.NoError(f, writer.Client.Unmount(f.Context(), mount.Path, client.UnmountOptions{}))
	return deletedBytes
}

func (f *fixture) readAndCommit(mount client.Mount) error {
	return cmp.Or(tree.Compare(f.source, mount.Path), f.commitFile(mount, client.CommitOptions{}))
}

// An ended mount leaves an incomplete segment, in which the chunks of deleted files lie between those of the next generation.
func TestCollectedNeighborsFailNoReadOfALaterGeneration(t *testing.T) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	for name, collectsFirst := range map[string]bool{"collected before the mount": true, "collected after the mount": false} {
		t.Run(name, func(t *testing.T) {
			f := startWithWrappers(t)
			f.discardMount(f.mountIncomplete())
			f.deleteFiles(isThreeOfFour)
			if collectsFirst {
				f.collectUntilSwept()
			}
			mount := f.Mount(f.executor, workspace, client.MountOptions{})
			f.collectUntilSwept()
			require.NoError(t, f.readAndCommit(mount))
		})
	}
}

func TestNeighborsThatLoseTheirMountFailNoRead(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startWithWrappers(t)
	previous := f.mountIncomplete()
	f.deleteFiles(isThreeOfFour)
	mount := f.mountIncomplete()
	f.discardMount(previous)
	f.collectUntilSwept()
	require.NoError(t, f.readAndCommit(mount))
}

// Such a mount keeps its readahead, so it must not depend on the previous mount's pin.
func TestMountFetchesSmallNeighborsFirst(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startWithWrappers(t)
	f.mountIncomplete()
	deletedBytes := f.deleteFiles(func(index int, file tree.File) bool { return index%4 == 0 && file.Size < 16<<10 })
	f.mountIncomplete()
	require.GreaterOrEqual(t, f.executor.ReadMetric("snapws_fetch_bytes_total"), float64(deletedBytes))
}
