package ondemand

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// startWithWrappers returns a fixture whose default mounts read ahead across files, and stay incomplete.
func startWithWrappers(t *testing.T) *fixture {
	requireStandbySupport(t)
	t.Parallel()
	config := newSmallConfig("--retention=1ms")
	config.Backend = testcluster.Overlay
	cluster := testcluster.Init(t, config)
	f := &fixture{T: t, Cluster: cluster, executor: cluster.Executors[1], spec: smallSpec, source: cluster.NewPath()}
	withoutBackgroundDownloads(f.executor)
	cluster.StartAll()
	require.NoError(t, tree.Generate(f.source, f.spec))
	cluster.Create(workspace, f.source)
	return f
}

// deleteNeighbors deletes three of every four files, from the workspace and from f.source.
func (f *fixture) deleteNeighbors() {
	writer := f.Executors[0]
	mount := f.Mount(writer, workspace, client.MountOptions{Complete: true})
	for index := range f.spec.FileCount {
		if path := f.spec.GetFile(index).Path; index%4 != 0 {
			require.NoError(f, os.Remove(filepath.Join(mount.Path, path)))
			require.NoError(f, os.Remove(filepath.Join(f.source, path)))
		}
	}
	_, err := writer.Client.Commit(f.Context(), mount.Path, client.CommitOptions{})
	require.NoError(f, err)
	require.NoError(f, writer.Client.Unmount(f.Context(), mount.Path, client.UnmountOptions{}))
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
			f.deleteNeighbors()
			if collectsFirst {
				f.collectUntilSwept()
			}
			mount := f.Mount(f.executor, workspace, client.MountOptions{})
			f.collectUntilSwept()
			require.NoError(t, f.readAndCommit(mount))
		})
	}
}

func TestNeighborsThatLoseTheirMountFailAnotherMount(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startWithWrappers(t)
	previous := f.mountIncomplete()
	f.deleteNeighbors()
	mount := f.mountIncomplete()
	f.discardMount(previous)
	f.collectUntilSwept()
	expectedfailure.Run(t, "collected-neighbors-fail-a-read", `input/output error|a read of its base failed`, func() error { return f.readAndCommit(mount) })
	require.NoError(t, f.commitFile(mount, client.CommitOptions{ToFork: "saved"}))
}
