//go:build integration

package longrun

import (
	"flag"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

var usesBtrfs = flag.Bool("btrfs", false, "run the test that needs mkfs.btrfs, and a machine on which nothing else calls sync")

// A copy of the image holds what a power loss would leave. An fsync on Btrfs persists only the changes of that inode.
func TestLiveRebaseOnBtrfsIsDurableWithItsJournal(t *testing.T) {
	if !*usesBtrfs {
		t.Skip("this test needs -btrfs")
	}
	testcluster.RequirePrivilege(t)
	group := testcluster.NewCgroup(t, cgroup.AnyVersion)
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
	executor, source, directory := cluster.Executors[0], cluster.NewDirectory(), cluster.NewDirectory()
	runShell(t, source, "mkdir d; touch d/deleted; echo old >file")
	cluster.Create("ws", source)
	runShell(t, directory, "truncate -s 200M image; mkfs.btrfs -q image; mkdir disk; mount -o loop,commit=300 image disk")
	mount, err := executor.Client.Mount(t.Context(), "ws", filepath.Join(directory, "disk/mount"), client.MountOptions{Cgroup: group.Path})
	require.NoError(t, err)
	commitUpstream(t, cluster, cluster.Executors[1], "ws", func(directory string) { runShell(t, directory, "rm d/deleted; echo new >file") })
	runShell(t, directory, "sync -f disk")
	retryFreeze(t, func() error {
		_, err := executor.Client.Rebase(t.Context(), mount.Path, client.RebaseOptions{Live: true})
		return err
	})
	_, err = executor.Client.GetStatus(t.Context(), mount.Path) // It waits until the journal is durable.
	require.NoError(t, err)
	runShell(t, directory, "cp image copy")
	executor.Kill()
	require.Equal(t, "new\n", runShell(t, directory, "umount disk; mount -o loop copy disk; cat disk/mount/file; ls disk/mount/d"))
}
