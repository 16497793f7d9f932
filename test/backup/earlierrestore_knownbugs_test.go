package backup_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestSalvagedLossOfAnEarlierRestorePassesBackupVerify(t *testing.T) {
	t.Parallel()
	const releaseCommit = "9f07e9e"
	config := testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy, Binary: testcluster.BuildCommit(t, releaseCommit)}
	source, location := testcluster.Start(t, config), t.TempDir()
	createDamagedWorkspace(t, source, chunk.MaxSize)
	output, exitCode := source.RunCLI(source.Executors[0], "backup", "create", location, "--identity-dir", source.Storage[0].IdentityDirectory)
	require.Equal(t, 1, exitCode, output)
	config.BackupLocation, config.BackupName = location, listBackups(t, source, location)[0]
	restored := testcluster.Init(t, config)
	// Init has restored the backup with the current build.
	storage := restored.Storage[0]
	for _, path := range []string{storage.DataDirectory, storage.IdentityDirectory + "/consensus", storage.IdentityDirectory + "/consensus-copy"} {
		require.NoError(t, os.RemoveAll(path))
	}
	testcluster.RunTool(t, config.Binary, "cluster", "bootstrap",
		"--identity-dir", storage.IdentityDirectory, "--data-dir", storage.DataDirectory, "--backup-location", location)
	restored.StartAll()
	restored.Binary = testcluster.GetBinary(t)
	for _, node := range restored.ListNodes() {
		node.Stop()
		node.Argv[0] = restored.Binary
		node.Restart()
	}
	problems, err := restored.Executors[0].Client.Verify(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, problems, 1)

	later := t.TempDir()
	createBackup(t, restored, later)
	expectedfailure.Run(t, "earlier-restore-hides-a-salvaged-loss", `^backup verify exited 0`, func() error {
		if output, exitCode := restored.RunCLI(restored.Executors[0], "backup", "verify", later); exitCode != 1 {
			return fmt.Errorf("backup verify exited %d, expected 1: %s", exitCode, output)
		}
		return nil
	})
}
