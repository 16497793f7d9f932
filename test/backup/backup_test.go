// Package backup_test takes backups of a running cluster and restores them into new ones.
package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/admin/backup"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

var updateFixture = flag.Bool("update-fixture", false, "write testdata/version1; only for a format that no release has written")

func createBackup(t *testing.T, cluster *testcluster.Cluster, location string, flags ...string) backup.Summary {
	output, exitCode := cluster.RunCLI(cluster.Executors[0],
		append([]string{"backup", "create", location, "--json", "--identity-dir", cluster.Storage[0].IdentityDirectory}, flags...)...)
	require.Zero(t, exitCode, output)
	var summary backup.Summary
	require.NoError(t, json.Unmarshal([]byte(output), &summary))
	return summary
}

func commitFile(ctx context.Context, executor *client.Client, workspace, name string, content []byte) (uint64, error) {
	result, err := executor.Run(ctx, workspace, client.RunOptions{}, func(_ context.Context, mount client.Mount) error {
		return os.WriteFile(filepath.Join(mount.Path, name), content, 0o644)
	})
	return result.Generation, err
}

func scanGeneration(t *testing.T, cluster *testcluster.Cluster, workspace string, generation uint64) tree.Listing {
	executor := cluster.Executors[0]
	mount := cluster.Mount(executor, workspace, client.MountOptions{Generation: generation})
	listing, err := tree.Scan(mount.Path)
	require.NoError(t, err)
	require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{}))
	return listing
}

func checkBackupUnderLoad(t *testing.T, location string) {
	source := testcluster.Start(t, testcluster.Config{StorageFlags: []string{"--seal-age=1s"}})
	seed := source.NewDirectory()
	require.NoError(t, tree.Generate(seed, tree.NewSpec(1, 100, 8<<20)))
	workspaces := []string{"first", "fork"}
	source.Create(workspaces[0], seed)
	writer := source.Executors[1].Client
	_, err := writer.Fork(t.Context(), workspaces[0], workspaces[1], client.ForkOptions{})
	require.NoError(t, err)
	source.Mount(source.Executors[1], "fork", client.MountOptions{}) // Its pin must not outlive the cluster.

	// Commits, inline and in packs, race with the backup, and collection keeps replacing the packs that it reads.
	var isDone atomic.Bool
	var load errgroup.Group
	acknowledged := make([]atomic.Uint64, len(workspaces))
	for index, workspace := range workspaces {
		load.Go(func() error {
			random := rand.NewChaCha8([32]byte{byte(index)})
			for step := 0; !isDone.Load(); step++ {
				content := make([]byte, []int{100, 600_000}[step%2])
				_, _ = random.Read(content)
				generation, err := commitFile(t.Context(), writer, workspace, fmt.Sprint("file", step%5), content)
				if err != nil {
					return err
				}
				acknowledged[index].Store(generation)
			}
			return nil
		})
	}
	load.Go(func() (err error) {
		for err == nil && !isDone.Load() {
			_, err = writer.Collect(t.Context(), "")
		}
		return err
	})
	testcluster.WaitUntil(t, "ten generations", func() bool { return acknowledged[0].Load() >= 10 && acknowledged[1].Load() >= 10 })
	createBackup(t, source, location)
	minimums := []uint64{acknowledged[0].Load(), acknowledged[1].Load()}
	underLoad := createBackup(t, source, location)
	isDone.Store(true)
	require.NoError(t, load.Wait())

	_, err = writer.Collect(t.Context(), "")
	require.NoError(t, err)
	createBackup(t, source, location)
	require.Less(t, createBackup(t, source, location, "--keep=3").WrittenBytes, int64(4<<20), "an idle cluster's packs are not copied again")
	output, _ := source.RunCLI(source.Executors[0], "backup", "list", location)
	require.Len(t, strings.Fields(output), 3)

	restored := testcluster.Start(t, testcluster.Config{StorageCount: 5, ExecutorCount: 1, BackupLocation: location, BackupName: underLoad.Name})
	reader := restored.Executors[0].Client
	problems, err := reader.Verify(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, problems)
	restored.Storage[0].Kill()
	restored.Storage[1].Kill()
	for index, workspace := range workspaces {
		expected, err := writer.ReadLog(t.Context(), workspace, client.LogOptions{})
		require.NoError(t, err)
		actual, err := reader.ReadLog(t.Context(), workspace, client.LogOptions{})
		require.NoError(t, err)
		require.GreaterOrEqual(t, uint64(len(actual)), minimums[index])
		require.Equal(t, expected[len(expected)-len(actual):], actual)
		for _, entry := range actual {
			require.NoError(t, tree.CompareListings(scanGeneration(t, source, workspace, entry.Generation), scanGeneration(t, restored, workspace, entry.Generation)))
		}
		generation, err := commitFile(t.Context(), reader, workspace, "after", []byte("restore"))
		require.NoError(t, err)
		require.Equal(t, actual[0].Generation+1, generation)
	}
	testcluster.WaitUntil(t, "the release of the old cluster's pins", func() bool {
		_, err := reader.Delete(t.Context(), "fork")
		return err == nil
	})
}

func TestBackupToDirectory(t *testing.T) {
	checkBackupUnderLoad(t, filepath.Join(t.TempDir(), "new", "backups"))
}

func TestBackupToS3(t *testing.T) { checkBackupUnderLoad(t, startS3Server(t)+"/some/prefix") }

func TestFixtureRestoresAndDamageIsRefused(t *testing.T) {
	fixture, err := filepath.Abs("testdata/version1")
	require.NoError(t, err)
	content := bytes.Repeat([]byte("fixture\n"), 100_000)
	if *updateFixture {
		source := testcluster.Start(t, testcluster.Config{StorageCount: 1})
		source.Create("notes", "")
		_, err := commitFile(t.Context(), source.Executors[0].Client, "notes", "file", content)
		require.NoError(t, err)
		_, err = source.Executors[0].Client.Collect(t.Context(), "")
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(fixture))
		createBackup(t, source, fixture)
	}
	records, _ := filepath.Glob(fixture + "/backups/*")
	name := filepath.Base(records[0])
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, BackupLocation: fixture, BackupName: name})
	actual, err := os.ReadFile(filepath.Join(cluster.Mount(cluster.Executors[0], "notes", client.MountOptions{}).Path, "file"))
	require.NoError(t, err)
	require.Equal(t, content, actual)

	for kind, expected := range map[string]string{"state": "does not match its hash", "packs": "corrupt", "backups": "format version 2"} {
		damaged := t.TempDir()
		require.NoError(t, os.CopyFS(damaged, os.DirFS(fixture)))
		objects, _ := filepath.Glob(filepath.Join(damaged, kind, "*"))
		data, err := os.ReadFile(objects[0])
		require.NoError(t, err)
		if data[len(data)/2] ^= 1; kind == "backups" {
			data = []byte(`{"format_version": 2, "new_field": 1}`)
		}
		require.NoError(t, os.WriteFile(objects[0], data, 0o600))
		output, exitCode := cluster.RunCLI(cluster.Executors[0], "dev", "up", "--json", "--detach",
			"--storage=1", "--dir", cluster.NewPath(), "--backup", name, "--backup-location", damaged)
		require.Equal(t, 1, exitCode)
		require.Contains(t, output, expected)
	}
}

func TestImportResumes(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	parent := cluster.NewDirectory()
	for index, name := range []string{"a", "b c"} {
		require.NoError(t, tree.Generate(filepath.Join(parent, name), tree.NewSpec(uint64(index), 20, 1<<20)))
	}
	output, exitCode := cluster.RunCLI(cluster.Executors[0], "import", parent, "--prefix=team/")
	require.Equal(t, 1, exitCode)
	require.Regexp(t, `created +team/a\s+failed +team/b c +.*name`, output)

	require.NoError(t, os.Rename(filepath.Join(parent, "b c"), filepath.Join(parent, "b")))
	output, exitCode = cluster.RunCLI(cluster.Executors[0], "import", parent, "--prefix=team/")
	require.Zero(t, exitCode)
	require.Regexp(t, `identical +team/a\s+created +team/b`, output)
	require.NoError(t, tree.Compare(filepath.Join(parent, "b"), cluster.Mount(cluster.Executors[0], "team/b", client.MountOptions{}).Path))
}
