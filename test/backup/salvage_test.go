package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/admin/backup"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/test/testcluster"
)

func startWithDamagedPack(t *testing.T, fileSize int, storageFlags ...string) (_ *testcluster.Cluster, contents [][]byte) {
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, StorageFlags: storageFlags})
	return cluster, createDamagedWorkspace(t, cluster, fileSize)
}

// createDamagedWorkspace creates the workspace "ws" with the files "0" to "2", and corrupts the only copy of "1".
func createDamagedWorkspace(t *testing.T, cluster *testcluster.Cluster, fileSize int) (contents [][]byte) {
	source, random := cluster.NewDirectory(), rand.NewChaCha8([32]byte{})
	contents = make([][]byte, 3)
	for index := range contents {
		contents[index] = make([]byte, fileSize)
		_, _ = random.Read(contents[index])
		require.NoError(t, os.WriteFile(filepath.Join(source, fmt.Sprint(index)), contents[index], 0o644))
	}
	cluster.Create("ws", source)
	_, err := cluster.Executors[0].Client.Collect(t.Context(), "")
	require.NoError(t, err)
	marker := contents[1][fileSize/2:][:16]
	require.NoError(t, filepath.WalkDir(filepath.Join(cluster.Storage[0].DataDirectory, packstore.DirectoryName), func(path string, _ fs.DirEntry, _ error) error {
		if data, err := os.ReadFile(path); err == nil && bytes.Contains(data, marker) {
			data[bytes.Index(data, marker)] ^= 1
			return os.WriteFile(path, data, 0o600)
		}
		return nil
	}))
	return contents
}

func TestBackupKeepsTheIntactFramesOfADamagedPack(t *testing.T) {
	t.Parallel()
	cluster, contents := startWithDamagedPack(t, chunk.MaxSize)
	location := t.TempDir()
	var summary backup.Summary
	for range 2 { // The second backup prunes the first, and keeps their common objects.
		output, exitCode := cluster.RunCLI(cluster.Executors[0], "backup", "create", location,
			"--json", "--keep=1", "--identity-dir", cluster.Storage[0].IdentityDirectory)
		require.Equal(t, 1, exitCode, output)
		require.NoError(t, json.Unmarshal([]byte(output), &summary))
		require.Len(t, summary.DamagedPacks, 1)
	}
	require.Equal(t, []string{summary.Name}, listBackups(t, cluster, location))
	output, exitCode := cluster.RunCLI(cluster.Executors[0], "backup", "verify", location)
	require.Equal(t, 1, exitCode, output)
	require.Contains(t, output, summary.DamagedPacks[0])

	restored := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, BackupLocation: location, BackupName: summary.Name})
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	problems, err := restored.Executors[0].Client.Verify(ctx, "")
	require.NoError(t, err)
	require.Len(t, problems, 1)
	_, err = restored.Executors[0].Client.Collect(ctx, "")
	require.NoError(t, err)
	_, exitCode = restored.RunCLI(restored.Executors[0], "cat", "ws", "1")
	require.Equal(t, 1, exitCode)
	for _, index := range []int{0, 2} {
		file := restored.NewPath()
		output, exitCode := restored.RunCLI(restored.Executors[0], "cat", "ws", fmt.Sprint(index), "--output", file)
		require.Zero(t, exitCode, output)
		content, err := os.ReadFile(file)
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents[index], content))
	}

	later := t.TempDir()
	summary = createBackup(t, restored, later)
	require.Len(t, summary.LostPacks, 1)
	output, exitCode = restored.RunCLI(restored.Executors[0], "backup", "verify", later)
	require.Equal(t, 1, exitCode, output)
	require.Contains(t, output, summary.LostPacks[0])

	// The loss ends with the last generation that needs the missing chunk.
	output, exitCode = restored.RunCLI(restored.Executors[0], "put", "ws", "1", "--delete", "--base-generation=1",
		"--generation-id", testcluster.GetGenerationID(t, restored.Executors[0].Client, "ws", 1))
	require.Zero(t, exitCode, output)
	testcluster.WaitUntil(t, "collection drops the lost part", func() bool {
		_, _ = restored.Executors[0].Client.Purge(t.Context(), "ws", 2) // It is busy until the put has released its pin.
		return len(createBackup(t, restored, t.TempDir()).LostPacks) == 0
	})
	problems, err = restored.Executors[0].Client.Verify(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, problems)
}
