package fault

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// startOnOwnDisks starts three storage nodes and one executor, and mounts an empty workspace.
func startOnOwnDisks(t *testing.T, executorFlags ...string) (*testcluster.Cluster, map[*node]*disk, client.Mount) {
	testcluster.RequirePrivilege(t)
	cluster, disks := testcluster.Init(t, testcluster.Config{ExecutorCount: 1, ExecutorFlags: executorFlags}), map[*node]*disk{}
	for _, n := range cluster.ListNodes() {
		disks[n] = attachDisk(t, n)
	}
	cluster.StartAll()
	cluster.Create("ws", "")
	return cluster, disks, cluster.Mount(cluster.Executors[0], "ws", client.MountOptions{})
}

func TestFullStorageDisksGiveNoSpaceAndRecover(t *testing.T) {
	cluster, disks, mount := startOnOwnDisks(t)
	executor := cluster.Executors[0]
	commitUntil := func(expected client.Code) {
		testcluster.WaitUntil(t, "a commit gives the code "+string(expected), func() bool {
			require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "file"), []byte(rand.Text()), 0o644))
			_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
			require.True(t, err == nil || client.GetCode(err).IsRetryable() || client.GetCode(err) == client.ErrOutcomeUnknown, "%v", err)
			return client.GetCode(err) == expected
		})
	}
	leader := cluster.WaitForLeader()
	heals := []func(){disks[leader].fillUp()}
	testcluster.WaitUntil(t, "another node leads", func() bool { return cluster.WaitForLeader() != leader })
	commitUntil("")

	for _, n := range cluster.Storage {
		if n != leader {
			heals = append(heals, disks[n].fillUp())
		}
	}
	commitUntil(client.ErrNoSpace)
	for _, n := range cluster.Storage {
		n.Kill()
	}
	cluster.StartAll() // A start writes new files, for which each node uses its reserve.
	cluster.Mount(executor, "ws", client.MountOptions{})
	commitUntil(client.ErrNoSpace)

	for _, heal := range heals {
		heal()
	}
	commitUntil("")
}

func TestExecutorStartsAndUnmountsAfterARunFilledItsDisk(t *testing.T) {
	cluster, disks, mount := startOnOwnDisks(t, "--mount-size-limit", "none")
	executor := cluster.Executors[0]
	require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "large"), make([]byte, 64<<20), 0o644))
	disks[executor].syncFiles()
	executor.Kill()
	disks[executor].fillUp()
	var writeErr error
	for index := 0; writeErr == nil; index++ { // The pool's headroom takes the first writes.
		writeErr = os.WriteFile(filepath.Join(mount.Path, strconv.Itoa(index)), make([]byte, 1<<20), 0o644)
	}
	require.ErrorIs(t, writeErr, syscall.ENOSPC)
	executor.Restart()
	_, err := executor.Client.Mount(t.Context(), "ws", cluster.NewPath(), client.MountOptions{})
	require.ErrorIs(t, err, client.ErrNoSpace)
	require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{Discard: true}))
	testcluster.WaitUntil(t, "a mount succeeds", func() bool {
		_, err := executor.Client.Mount(t.Context(), "ws", cluster.NewPath(), client.MountOptions{})
		return err == nil
	})
}
