package backup_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/admin/backup"
	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/test/testcluster"
)

// blockingStore blocks every write until the first has called onFirstPut.
type blockingStore struct {
	objectstore.Store
	onFirstPut func()
}

func (s blockingStore) Put(ctx context.Context, name string, data []byte) error {
	s.onFirstPut()
	return s.Store.Put(ctx, name, data)
}

func TestPackThatARestartedNodeDeletedIsNotDamaged(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, StorageFlags: []string{"--retention=0s"}})
	executor, location := cluster.Executors[0].Client, t.TempDir()
	const workspaceCount = 8 // A backup has fewer transfers, so it reads the last packs after the restart.
	replacePacks := func() {
		for index := range workspaceCount {
			content := make([]byte, 600_000)
			_, _ = rand.Read(content)
			_, err := commitFile(t.Context(), executor, fmt.Sprint("ws", index), "file", content)
			require.NoError(t, err)
		}
		_, err := executor.Collect(t.Context(), "")
		require.NoError(t, err)
	}
	for index := range workspaceCount {
		cluster.Create(fmt.Sprint("ws", index), "")
	}
	replacePacks()
	self, err := identity.Load(cluster.Storage[0].IdentityDirectory)
	require.NoError(t, err)
	store, err := objectstore.Open(location)
	require.NoError(t, err)

	var summary backup.Summary
	isBlocked, result := make(chan struct{}), make(chan error, 1)
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	go func() {
		var err error
		summary, err = backup.Create(t.Context(), self, blockingStore{store, sync.OnceFunc(func() { close(isBlocked); <-blocked.Done() })}, 0)
		result <- err
	}()
	select {
	case <-isBlocked:
	case err := <-result:
		t.Fatalf("the backup ended before its first write: %v", err)
	}
	replacePacks()
	cluster.Storage[0].Restart()
	_, err = executor.Collect(t.Context(), "")
	require.NoError(t, err)
	unblock()
	require.NoError(t, <-result)
	require.Empty(t, summary.LostPacks)
	checkRestores(t, location, summary.Name)
}
