package upgrade

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRepairOfAForkNeedsVersion3(t *testing.T) {
	t.Parallel()
	f := startFiveNodesAtVersion2(t, "")
	writer, source, content := f.Executors[0].Client, f.NewDirectory(), make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(filepath.Join(source, "file"), content, 0o644))
	f.Create("source", source)
	_, err := writer.Fork(t.Context(), "source", "fork", client.ForkOptions{})
	require.NoError(t, err)
	_, err = writer.Collect(t.Context(), "") // The pack is then coded, so two nodes cannot rebuild it.
	require.NoError(t, err)
	f.declareMajorityLost()
	_, err = writer.Put(t.Context(), "fork", "file", bytes.NewReader(content), client.PutOptions{BaseGeneration: 1})
	require.ErrorContains(t, err, "repairing the lost content of a fork needs format version 3")

	f.upgradeToVersion3(f.Storage[1])
	_, err = writer.Put(t.Context(), "fork", "file", bytes.NewReader(content), client.PutOptions{BaseGeneration: 1})
	require.NoError(t, err)
	output, exitCode := f.RunCLI(f.Executors[1], "cat", "fork", "file", "--output", f.NewPath())
	require.Zero(t, exitCode, output)
}

func TestForkWithALostPackRefusesAnUnrelatedCommitAtVersion2(t *testing.T) {
	t.Parallel()
	f := startFiveNodesAtVersion2(t, testcluster.Copy)
	writer, source, content := f.Executors[0].Client, f.NewDirectory(), make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	// The pack of "large" makes the fork inherit its source's rows. The chunk of "intact" is inline, so it survives the loss.
	require.NoError(t, os.WriteFile(filepath.Join(source, "large"), content[1:], 0o644))
	f.Create("source", source)
	_, err := writer.Put(t.Context(), "source", "intact", bytes.NewReader(content[:8]), client.PutOptions{BaseGeneration: 1})
	require.NoError(t, err)
	deleteLargeFile := func(workspace string) {
		output, exitCode := f.RunCLI(f.Executors[0], "put", workspace, "large", "--delete", "--base-generation=2")
		require.Zero(t, exitCode, output)
	}
	deleteLargeFile("source")
	_, err = writer.Fork(t.Context(), "source", "fork", client.ForkOptions{})
	require.NoError(t, err)
	_, err = writer.Put(t.Context(), "fork", "large", bytes.NewReader(content), client.PutOptions{BaseGeneration: 1})
	require.NoError(t, err)
	_, err = writer.Collect(t.Context(), "fork") // The pack is then coded, so two nodes cannot rebuild it.
	require.NoError(t, err)
	deleteLargeFile("fork")
	f.declareMajorityLost()

	mount := f.Mount(f.Executors[1], "fork", client.MountOptions{})
	require.NoError(t, os.Mkdir(filepath.Join(mount.Path, "unrelated"), 0o755))
	commitMount := func() error {
		_, err := f.Executors[1].Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
		return err
	}
	expectedfailure.Run(t, "damaged-fork-refuses-unrelated-commits", `repairing the lost content of a fork needs format version 3`, commitMount)
	f.upgradeToVersion3(f.Storage[1])
	require.NoError(t, commitMount())
}

// startFiveNodesAtVersion2 starts a cluster whose second storage node runs version2Commit.
func startFiveNodesAtVersion2(t *testing.T, backend string) *fixture {
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 5, ExecutorCount: 2, Backend: backend})
	f := &fixture{Cluster: cluster, t: t, currentBinary: cluster.Binary}
	f.Storage[1].Argv[0] = testcluster.BuildCommit(t, version2Commit)
	f.StartAll()
	testcluster.WaitUntil(t, "format version 2 is active", func() bool { return f.readFormatVersion() == format.StateVersion2 })
	return f
}

// declareMajorityLost keeps only the first two storage nodes.
func (f *fixture) declareMajorityLost() {
	f.waitForEqualStates()
	arguments := []string{"cluster", "declare-lost", "--accept-data-loss", "--identity-dir", f.Storage[0].IdentityDirectory}
	for _, lostNode := range f.Storage[2:] {
		lostNode.Kill()
		arguments = append(arguments, lostNode.Name)
	}
	testcluster.RunTool(f.t, f.currentBinary, arguments...)
	f.Storage[0].Restart()
}

func (f *fixture) upgradeToVersion3(oldNode *node) {
	oldNode.Stop()
	f.startBinary(oldNode, f.currentBinary)
	oldNode.WaitReady()
	testcluster.WaitUntil(f.t, "format version 3 is active", func() bool { return f.readFormatVersion() >= format.StateVersion3 })
}
