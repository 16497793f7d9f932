package writeback

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCommitWithManyAncestorsIsSplitIntoBatches(t *testing.T) {
	t.Parallel()
	const depth = 64
	var directories, paths []string
	expected := files{}
	for chain := range manifest.MaxBatchAncestors/depth + 1 {
		directories = append(directories, fmt.Sprintf("%03d/%s", chain, strings.Repeat("d/", depth-1)))
		paths = append(paths, directories[chain]+"f")
		expected[paths[chain]] = ""
	}
	cluster := testcluster.Start(t, testcluster.Config{})
	w := newWorkspace(t, cluster, "mkdir -p "+strings.Join(directories, " "))
	w.change("touch " + strings.Join(paths, " "))
	require.Equal(t, expected, w.readHead())

	// The release's executor sends those changes in one log entry.
	self, err := identity.Load(cluster.Executors[0].IdentityDirectory)
	require.NoError(t, err)
	httpClient := transport.NewClient(self, identity.Storage)
	defer httpClient.CloseIdleConnections()
	storage, err := storageclient.New(self, httpClient)
	require.NoError(t, err)
	require.NoError(t, storage.Refresh(t.Context()))
	delta := statetest.NewDelta(strings.Fields(strings.Join(paths, "= ") + "=")...)
	_, err = storage.Submit(t.Context(), statetest.NewCommand(&pb.Commit{Payload: &pb.Payload{Delta: delta}}))
	require.True(t, apierror.HasCode(err, apierror.LimitExceeded), err)
}
