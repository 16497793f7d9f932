package backup_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/admin/backup"
	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/test/testcluster"
)

func startWithPack(t *testing.T, storageCount int) *testcluster.Cluster {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: storageCount, ExecutorCount: 1, StorageFlags: []string{"--retention=0s"}})
	cluster.Create("ws", "")
	replacePack(t, cluster)
	return cluster
}

// replacePack leaves one new pack in the catalog.
func replacePack(t *testing.T, cluster *testcluster.Cluster) {
	content := make([]byte, 600_000)
	_, _ = rand.Read(content)
	_, err := commitFile(t.Context(), cluster.Executors[0].Client, "ws", "file", content)
	require.NoError(t, err)
	_, err = cluster.Executors[0].Client.Collect(t.Context(), "")
	require.NoError(t, err)
}

func checkRestores(t *testing.T, location, name string) {
	restored := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, BackupLocation: location, BackupName: name})
	problems, err := restored.Executors[0].Client.Verify(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, problems)
}

func listBackups(t *testing.T, cluster *testcluster.Cluster, location string) []string {
	output, exitCode := cluster.RunCLI(cluster.Executors[0], "backup", "list", location)
	require.Zero(t, exitCode)
	return strings.Fields(output)
}

func findFile(t *testing.T, pattern string) string {
	paths, _ := filepath.Glob(pattern)
	require.NotEmpty(t, paths)
	return paths[0]
}

func TestTruncatedObjectsDoNotCorruptLaterBackups(t *testing.T) {
	cluster := startWithPack(t, 1)
	for _, kind := range []string{"packs", "state", "backups"} {
		location := t.TempDir()
		createBackup(t, cluster, location)
		require.NoError(t, os.Truncate(findFile(t, filepath.Join(location, kind, "*")), 20))
		checkRestores(t, location, createBackup(t, cluster, location, "--keep=1").Name)
	}
}

func TestVerifyNamesEachDamagedObject(t *testing.T) {
	cluster, location := startWithPack(t, 1), t.TempDir()
	name := createBackup(t, cluster, location).Name
	verify := func(location string, expectedExitCode int) (report backup.Report) {
		output, exitCode := cluster.RunCLI(cluster.Executors[0], "backup", "verify", "--json", location)
		require.Equal(t, expectedExitCode, exitCode, output)
		require.NoError(t, json.Unmarshal([]byte(output), &report))
		return report
	}
	require.Equal(t, backup.Report{IsIntact: true, Backups: []string{name}, ObjectCount: verify(location, 0).ObjectCount, Problems: []string{}},
		verify(location, 0))
	verify("testdata/version1", 0)
	verify(t.TempDir(), 1)
	for _, kind := range []string{"packs", "state", "backups"} {
		path := findFile(t, filepath.Join(location, kind, "*"))
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		flipped := append([]byte{data[0] ^ 1}, data[1:]...)
		for _, damaged := range [][]byte{flipped, data[:len(data)/2], nil} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			problems := verify(location, 1).Problems
			require.Len(t, problems, 1)
			require.Contains(t, problems[0], filepath.Base(path))
		}
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	require.NoError(t, os.Remove(findFile(t, filepath.Join(location, "packs", "*"))))
	require.Len(t, verify(location, 1).Problems, 1)
	createBackup(t, cluster, location)
	require.Len(t, verify(location, 0).Backups, 2, "the next backup copies a missing pack again")
}

func TestPruningDoesNotDependOnTheClock(t *testing.T) {
	cluster, location := startWithPack(t, 1), t.TempDir()
	records := filepath.Join(location, "backups")
	require.NoError(t, os.Rename(filepath.Join(records, createBackup(t, cluster, location).Name), filepath.Join(records, "20990101T000000.000Z-aaaa")))
	expected := []string{createBackup(t, cluster, location).Name, createBackup(t, cluster, location, "--keep=2").Name}
	require.Equal(t, expected, listBackups(t, cluster, location))
}

// delayingStore calls delay before the first write or deletion of an object whose "OPERATION NAME" has prefix.
type delayingStore struct {
	objectstore.Store
	prefix string
	delay  func()
	once   sync.Once
}

func (s *delayingStore) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix("put "+name, s.prefix) {
		s.once.Do(s.delay)
	}
	return s.Store.Put(ctx, name, data)
}

func (s *delayingStore) Delete(ctx context.Context, name string) error {
	if strings.HasPrefix("delete "+name, s.prefix) {
		s.once.Do(s.delay)
	}
	return s.Store.Delete(ctx, name)
}

// The restart makes the node forget the first backup's hold, as a pause of 30 s would.
func TestDelayedBackupDoesNotDamageALaterOne(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"put state", "put backups", "delete backups", "delete state"} {
		t.Run(prefix, func(t *testing.T) {
			cluster, location := startWithPack(t, 1), t.TempDir()
			createBackup(t, cluster, location)
			replacePack(t, cluster)
			self, err := identity.Load(cluster.Storage[0].IdentityDirectory)
			require.NoError(t, err)
			store, err := objectstore.Open(location)
			require.NoError(t, err)
			isDelayed, resume, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
			go func() {
				_, err := backup.Create(t.Context(), self, &delayingStore{Store: store, prefix: prefix, delay: func() { close(isDelayed); <-resume }}, 1)
				result <- err
			}()
			select {
			case <-isDelayed:
			case err := <-result:
				t.Fatalf("the first backup ended without the delayed request: %v", err)
			}
			var second backup.Summary
			replacePack(t, cluster)
			testcluster.WaitUntil(t, "the second backup gets the hold", func() bool {
				cluster.Storage[0].Restart() // It forgets the first backup's hold until the next renewal, so no slow step may follow.
				second, err = backup.Create(t.Context(), self, store, 1)
				return !apierror.HasCode(err, apierror.Busy)
			})
			close(resume)
			firstErr := <-result
			require.NoError(t, err)
			if strings.HasPrefix(prefix, "put") {
				require.True(t, firstErr != nil && apierror.From(firstErr).Code.IsRetryable(), firstErr)
			}
			require.Equal(t, []string{second.Name}, listBackups(t, cluster, location))
			checkRestores(t, location, second.Name)
		})
	}
}

func TestOneOfSimultaneousBackupsSucceeds(t *testing.T) {
	cluster := startWithPack(t, 3)
	self, err := identity.Load(cluster.Storage[0].IdentityDirectory)
	require.NoError(t, err)
	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	for range 30 {
		errs := make([]error, 3)
		var backups sync.WaitGroup
		for index := range errs {
			backups.Go(func() {
				_, errs[index] = backup.Create(t.Context(), self, store, 1)
				assert.True(t, errs[index] == nil || apierror.HasCode(errs[index], apierror.Busy), errs[index])
			})
		}
		backups.Wait()
		require.Contains(t, errs, nil)
	}
}

func TestNodeUserRestoresTheBackupOfRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this test needs root")
	}
	const nodeUser, otherUser = 12345, 12346
	cluster := startWithPack(t, 1)
	testcluster.RunTool(t, "chown", "-R", "12345:12345", cluster.Storage[0].IdentityDirectory)
	location := filepath.Join(cluster.NewPath(), "backups")
	name := createBackup(t, cluster, location).Name
	runAs := func(userID uint32, arguments ...string) error {
		command := exec.CommandContext(t.Context(), cluster.Binary, arguments...)
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
		output, err := command.CombinedOutput()
		t.Logf("%s", output)
		return err
	}
	require.Error(t, runAs(otherUser, "backup", "verify", location), "other users cannot read the backup")

	// Root can restore too, for a node whose user did not get the backup.
	for callerID, owner := range map[uint32]string{nodeUser: "12345", 0: "12346"} {
		directory := cluster.NewDirectory()
		testcluster.RunTool(t, cluster.Binary, "cluster", "init", "--dir", directory+"/ca", "--backup", name, "storage-0,a,127.0.0.1:1")
		testcluster.RunTool(t, "chown", "-R", owner+":"+owner, directory)
		require.NoError(t, runAs(callerID, "cluster", "bootstrap",
			"--identity-dir", directory+"/ca/nodes/storage-0", "--data-dir", directory+"/data", "--backup-location", location))
		require.Empty(t, testcluster.RunTool(t, "find", directory, "!", "-user", owner))
	}
}

func TestPackWithoutAnIntactCopyDoesNotBlockTheBackupOfOtherData(t *testing.T) {
	cluster, location := startWithPack(t, 1), t.TempDir()
	complete := createBackup(t, cluster, location)
	replacePack(t, cluster)
	require.NoError(t, filepath.WalkDir(filepath.Join(cluster.Storage[0].DataDirectory, packstore.DirectoryName), func(path string, _ fs.DirEntry, _ error) error {
		if data, err := os.ReadFile(path); err == nil && len(data) > 500_000 { // Collection may delete the earlier pack meanwhile.
			data[len(data)/2] ^= 1
			return os.WriteFile(path, data, 0o600)
		}
		return nil
	}))
	cluster.Create("other", "")
	_, err := commitFile(t.Context(), cluster.Executors[0].Client, "other", "note", []byte("kept"))
	require.NoError(t, err)

	output, exitCode := cluster.RunCLI(cluster.Executors[0], "backup", "create", location,
		"--json", "--keep=1", "--identity-dir", cluster.Storage[0].IdentityDirectory)
	require.Equal(t, 1, exitCode, output)
	var summary backup.Summary
	require.NoError(t, json.Unmarshal([]byte(output), &summary))
	require.Len(t, summary.DamagedPacks, 1)
	require.Equal(t, summary.DamagedPacks, summary.LostPacks)
	require.Equal(t, []string{complete.Name, summary.Name}, listBackups(t, cluster, location))
	restored := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, BackupLocation: location, BackupName: summary.Name})
	require.Equal(t, scanGeneration(t, cluster, "other", 2), scanGeneration(t, restored, "other", 2))
}
