package backup_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/testcluster"
)

// It sends the second cluster the requests of an executor that has followed the first.
func TestSecondRestoreOfABackupEndsWatchesAndListsItsPurges(t *testing.T) {
	t.Parallel()
	ctx, location := t.Context(), t.TempDir()
	source := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	source.Create("ws", "")
	backupName := createBackup(t, source, location).Name
	restoreAndPurge := func() *storageclient.Client {
		cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, BackupLocation: location, BackupName: backupName})
		executor := cluster.Executors[0]
		head, err := commitFile(ctx, executor.Client, "ws", "file", []byte(cluster.Directory))
		require.NoError(t, err)
		testcluster.WaitUntil(t, "the purge has finished", func() bool {
			result, err := executor.Client.Purge(ctx, "ws", head)
			return err == nil && len(result.Remaining) > 0 && result.Remaining[0].Kind == "unknown_executors"
		})
		self, err := identity.Load(executor.IdentityDirectory)
		require.NoError(t, err)
		httpClient := transport.NewClient(self, identity.Storage)
		t.Cleanup(httpClient.CloseIdleConnections)
		storage, err := storageclient.New(self, httpClient)
		require.NoError(t, err)
		return storage
	}
	getCounter := func(storage *storageclient.Client) *pb.PurgeCounter {
		counter, err := storageclient.Read(ctx, storage, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.PurgeCounter, error) {
			return api.GetPurgeCounter(ctx, &pb.GetPurgeCounterRequest{})
		})
		require.NoError(t, err)
		return counter
	}
	first, second := getCounter(restoreAndPurge()), restoreAndPurge()
	listPurges := func(counter *pb.PurgeCounter) (*pb.ListCachePurgesResponse, error) {
		return storageclient.Read(ctx, second, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.ListCachePurgesResponse, error) {
			return api.ListCachePurges(ctx, &pb.ListCachePurgesRequest{Counter: counter})
		})
	}
	workspace, err := storageclient.Read(ctx, second, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.WorkspaceInfo, error) {
		return api.GetWorkspace(ctx, &pb.GetWorkspaceRequest{Workspace: "ws"})
	})
	require.NoError(t, err)
	_, err = second.PollChanges(ctx, workspace.Id, 2, &first.FenceIndex)
	assert.True(t, apierror.HasCode(err, apierror.BaseExpired), "%v", err)
	_, err = listPurges(first)
	assert.True(t, apierror.HasCode(err, apierror.Conflict), "%v", err)
	response, err := listPurges(getCounter(second))
	require.NoError(t, err)
	assert.Len(t, response.Purges, 1)
}
