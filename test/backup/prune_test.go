package backup_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/admin/backup"
	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/testcluster"
)

// faultyStore stores what edit returns for each object of one kind, or nothing for nil.
type faultyStore struct {
	objectstore.Store
	kind string
	edit func([]byte) []byte
}

func (s faultyStore) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, s.kind) {
		if data = s.edit(bytes.Clone(data)); data == nil {
			return nil
		}
	}
	return s.Store.Put(ctx, name, data)
}

func TestBackupThatDoesNotRestorePrunesNothing(t *testing.T) {
	cluster := startWithPack(t, 1)
	self, err := identity.Load(cluster.Storage[0].IdentityDirectory)
	require.NoError(t, err)
	dropObject, flipBit := func([]byte) []byte { return nil }, func(data []byte) []byte { data[len(data)/2] ^= 1; return data }
	for _, faulty := range []faultyStore{{kind: "packs", edit: dropObject}, {kind: "packs", edit: flipBit}, {kind: "state", edit: flipBit}} {
		location := t.TempDir()
		intact := createBackup(t, cluster, location).Name
		replacePack(t, cluster)
		faulty.Store, err = objectstore.Open(location)
		require.NoError(t, err)
		_, err = backup.Create(t.Context(), self, faulty, 1)
		require.ErrorContains(t, err, "object "+faulty.kind)
		require.Contains(t, listBackups(t, cluster, location), intact)
	}

	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	_, err = backup.Create(t.Context(), self, faultyStore{Store: store, edit: dropObject}, 0)
	require.True(t, apierror.HasCode(err, apierror.InvalidArgument), err)
}

func TestBackupsOfTwoClustersDoNotShareALocation(t *testing.T) {
	first, location := startWithPack(t, 1), t.TempDir()
	self, err := identity.Load(first.Storage[0].IdentityDirectory)
	require.NoError(t, err)
	store, err := objectstore.Open(location)
	require.NoError(t, err)
	isDelayed, resume, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		_, err := backup.Create(t.Context(), self, &delayingStore{Store: store, prefix: "put backups", delay: func() { close(isDelayed); <-resume }}, 1)
		result <- err
	}()
	select {
	case <-isDelayed:
	case err := <-result:
		t.Fatalf("the first backup ended without its record: %v", err)
	}
	var name string
	t.Run("second cluster", func(t *testing.T) {
		name = createBackup(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}), location, "--keep=1").Name
	})
	close(resume)
	require.Error(t, <-result)
	require.Equal(t, []string{name}, listBackups(t, first, location))
}

func TestDamagedRecordOfTheFirstReleaseDoesNotRestore(t *testing.T) {
	t.Parallel()
	for intact, damaged := range map[string]string{
		`"state/`: `"stbte/`, `"objects"`: `"objectr"`, `"log_index"`: `"log_indey"`, `"log_index": "`: `"log_index": "1`,
	} {
		location := t.TempDir()
		require.NoError(t, os.CopyFS(location, os.DirFS("testdata/version1")))
		path := findFile(t, filepath.Join(location, "backups", "*"))
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		record := strings.Join(strings.Fields(string(data)), " ")
		require.Contains(t, record, intact)
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(record, intact, damaged, 1)), 0o600))
		store, err := objectstore.Open(location)
		require.NoError(t, err)
		membership := &pb.Membership{BackupName: filepath.Base(path), Members: []*pb.Member{{Id: 1, Name: "storage-0", Zone: "a", Address: "127.0.0.1:1"}}}
		require.ErrorContains(t, backup.Restore(t.Context(), store, t.TempDir(), t.TempDir(), 1, membership), "its record is damaged", damaged)
		report, err := backup.Verify(t.Context(), store)
		require.NoError(t, err)
		require.False(t, report.IsIntact, damaged)
	}
}

// startTwoCells also returns the identity of a storage node, and a location with its path.
func startTwoCells(t *testing.T) (*testcluster.Cluster, *identity.Identity, objectstore.Store, string) {
	t.Parallel()
	cluster, location := testcluster.Start(t, testcluster.Config{CellCount: 2, StorageCount: 1, ExecutorCount: 1}), t.TempDir()
	self, err := identity.Load(cluster.Storage[0].IdentityDirectory)
	require.NoError(t, err)
	store, err := objectstore.Open(location)
	require.NoError(t, err)
	return cluster, self, store, location
}

func TestDamageInALaterCellPrunesNoCell(t *testing.T) {
	cluster, self, store, _ := startTwoCells(t)
	valid, err := backup.Create(t.Context(), self, store, 1)
	require.NoError(t, err)
	_, err = cluster.Executors[0].Client.CreateNamespace(t.Context(), "acme", client.NamespaceOptions{Cell: new(1)}) // It changes a page.
	require.NoError(t, err)
	flipBit := func(data []byte) []byte { data[len(data)/2] ^= 1; return data }
	_, err = backup.Create(t.Context(), self, faultyStore{store, "cell-1/state", flipBit}, 1)
	require.ErrorContains(t, err, "no backup was pruned")
	names, _, err := backup.List(t.Context(), store)
	require.NoError(t, err)
	require.Contains(t, names, valid.Name)
}

func TestSecondBackupEntersNoLaterCell(t *testing.T) {
	_, self, store, location := startTwoCells(t)
	runSecond := sync.OnceFunc(func() {
		_, err := backup.Create(t.Context(), self, store, 0)
		assert.True(t, apierror.HasCode(err, apierror.Busy), err)
		assert.NoDirExists(t, filepath.Join(location, "cell-1"))
	})
	_, err := backup.Create(t.Context(), self, faultyStore{store, "state", func(data []byte) []byte { runSecond(); return data }}, 0)
	require.NoError(t, err)
}
