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
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRepairOfAForkNeedsVersion3(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 5, ExecutorCount: 2})
	f := &fixture{Cluster: cluster, t: t, currentBinary: cluster.Binary}
	newNode, oldNode := f.Storage[0], f.Storage[1]
	oldNode.Argv[0] = testcluster.BuildCommit(t, version2Commit)
	f.StartAll()
	testcluster.WaitUntil(t, "format version 2 is active", func() bool { return f.readFormatVersion() == format.StateVersion2 })
	writer, source, content := f.Executors[0].Client, f.NewDirectory(), make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(filepath.Join(source, "file"), content, 0o644))
	f.Create("source", source)
	_, err := writer.Fork(t.Context(), "source", "fork", client.ForkOptions{})
	require.NoError(t, err)
	_, err = writer.Collect(t.Context(), "") // The pack is then coded, so two nodes cannot rebuild it.
	require.NoError(t, err)
	f.waitForEqualStates()

	arguments := []string{"cluster", "declare-lost", "--accept-data-loss", "--identity-dir", newNode.IdentityDirectory}
	for _, lostNode := range f.Storage[2:] {
		lostNode.Kill()
		arguments = append(arguments, lostNode.Name)
	}
	testcluster.RunTool(t, f.currentBinary, arguments...)
	newNode.Restart()
	_, err = writer.Put(t.Context(), "fork", "file", bytes.NewReader(content), client.PutOptions{BaseGeneration: 1})
	require.ErrorContains(t, err, "repairing the lost content of a fork needs format version 3")

	oldNode.Stop()
	f.startBinary(oldNode, f.currentBinary)
	oldNode.WaitReady()
	testcluster.WaitUntil(t, "format version 3 is active", func() bool { return f.readFormatVersion() >= format.StateVersion3 })
	_, err = writer.Put(t.Context(), "fork", "file", bytes.NewReader(content), client.PutOptions{BaseGeneration: 1})
	require.NoError(t, err)
	output, exitCode := f.RunCLI(f.Executors[1], "cat", "fork", "file", "--output", f.NewPath())
	require.Zero(t, exitCode, output)
}
