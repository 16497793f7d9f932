//go:build integration

package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestEndpointsRefuseTheWrongRole(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	storage, executor := cluster.Storage[0], cluster.Executors[0]
	requireRefusal := func(sender, receiver *testcluster.Node, path, body string) {
		self, err := identity.Load(sender.IdentityDirectory)
		require.NoError(t, err)
		httpClient := transport.NewClient(self, receiver.Role)
		defer httpClient.CloseIdleConnections()
		response, err := httpClient.Post("https://"+receiver.Address+path, "application/json", strings.NewReader(body))
		require.NoError(t, err)
		defer response.Body.Close()
		message, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusForbidden, response.StatusCode, "%s: %s", path, message)
		require.Contains(t, string(message), string(sender.Role), path)
	}
	for _, path := range []string{
		"/consensus/snapshot/open", pbconnect.BackupServiceReadStateProcedure, pbconnect.BackupServiceHoldPacksProcedure,
		pbconnect.PackServiceMaintainStoreProcedure, pbconnect.PackServiceCheckShardProcedure,
		pbconnect.StorageServiceAddMemberProcedure, pbconnect.StorageServiceRemoveMemberProcedure,
	} {
		requireRefusal(executor, storage, path, "{}")
	}
	for _, operation := range []string{"tick", "update_pack", "expire_generations", "prune_records", "compact_workspace", "finish_collection"} {
		requireRefusal(executor, storage, pbconnect.StorageServiceProposeProcedure, `{"command": {"`+operation+`": {}}}`)
	}
	requireRefusal(storage, storage, pbconnect.TrackerServiceAnnounceProcedure, "{}")
	requireRefusal(storage, executor, pbconnect.PeerServiceReadPeerChunksProcedure, "{}")
}
