//go:build integration

package membership

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestNodeAtItsLimitOfDescriptorsAcceptsOnlyStorageNodes(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	storage := cluster.Storage[0]
	storage.Argv = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, descriptorLimit)}, storage.Argv...)
	storage.Start()
	storage.WaitReady()
	// The connection stays open.
	connectAs := func(node *testcluster.Node) error {
		self, err := identity.Load(node.IdentityDirectory)
		require.NoError(t, err)
		httpClient := transport.NewClient(self, identity.Storage)
		t.Cleanup(httpClient.CloseIdleConnections)
		_, err = pbconnect.NewStorageServiceClient(httpClient, "https://"+storage.Address).GetNodeStatus(t.Context(), &pb.GetNodeStatusRequest{})
		return err
	}
	testcluster.WaitUntil(t, "a storage node connects after an executor was refused", func() bool {
		for connectAs(cluster.Executors[0]) == nil {
		}
		log, err := os.ReadFile(storage.LogFile)
		require.NoError(t, err)
		return strings.Contains(string(log), "at the limit of open files") && connectAs(storage) == nil
	})
}
