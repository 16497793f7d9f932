package backup_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestBackupVerifyFindsALossThatNoLostPackRecords(t *testing.T) {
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
	restored.UpgradeStopped()
	problems, err := restored.Executors[0].Client.Verify(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, problems, 1)

	later := t.TempDir()
	require.Empty(t, createBackup(t, restored, later).LostPacks)
	output, exitCode = restored.RunCLI(restored.Executors[0], "backup", "verify", later)
	require.Equal(t, 1, exitCode, output)
	require.Contains(t, output, `workspace "ws": 1 chunk(s) are missing, the first in generation 1, file "1"`)
}

func TestBackupVerifyIgnoresALostPackThatNoRetainedFileNeeds(t *testing.T) {
	t.Parallel()
	cluster, _ := restoreSalvagedBackup(t, "--retention=1s")
	ctx, executor := t.Context(), cluster.Executors[0]
	_, err := executor.Client.Fork(ctx, "ws", "fork", client.ForkOptions{})
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the source has no pin", func() bool {
		_, err = executor.Client.Delete(ctx, "ws")
		return !errors.Is(err, client.ErrBusy)
	})
	require.NoError(t, err)
	output, exitCode := cluster.RunCLI(executor, "put", "fork", "1", "--delete", "--base-generation=1",
		"--generation-id", testcluster.GetGenerationID(t, executor.Client, "fork", 1))
	require.Zero(t, exitCode, output)
	testcluster.WaitUntil(t, "no retained file needs the lost part", func() bool {
		deleted, listErr := executor.Client.ListDeletedWorkspaces(ctx)
		_, collectErr := executor.Client.Collect(ctx, "")
		problems, verifyErr := executor.Client.Verify(ctx, "")
		return errors.Join(listErr, collectErr, verifyErr) == nil && len(deleted) == 0 && len(problems) == 0
	})
	location := t.TempDir()
	require.Len(t, createBackup(t, cluster, location).LostPacks, 1, "the fork's hidden base has the file")
	output, exitCode = cluster.RunCLI(executor, "backup", "verify", location)
	require.Zero(t, exitCode, output)
}
