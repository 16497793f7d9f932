package backup_test

import (
	"context"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestRestoredNodeRefusesARetentionThatFreesHistory(t *testing.T) {
	t.Parallel()
	source, location := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}), t.TempDir()
	source.Create("ws", "")
	_, err := commitFile(t.Context(), source.Executors[0].Client, "ws", "file", []byte("content"))
	require.NoError(t, err)
	name := createBackup(t, source, location).Name
	restored := testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, BackupLocation: location, BackupName: name})
	node := restored.Storage[0]

	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, restored.Binary, append(slices.Clone(node.Argv[1:]), "--retention=0s")...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the restored backup kept for 168h")

	restored.StartAll()
	scanGeneration(t, restored, "ws", 1)
	node.Kill() // Its state on disk may still be the backup's.
	node.Argv = append(node.Argv, "--retention=0s")
	node.Start()
	node.WaitReady()
}
