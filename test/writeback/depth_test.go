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
	"github.com/quillfern/snapws/test/testcluster"
)

// TestLeaderRefusesOnlyExcessiveAncestors sends the batches of the release's executor, which does not count them.
func TestLeaderRefusesOnlyExcessiveAncestors(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	self, err := identity.Load(cluster.Executors[0].IdentityDirectory)
	require.NoError(t, err)
	httpClient := transport.NewClient(self, identity.Storage)
	defer httpClient.CloseIdleConnections()
	storage, err := storageclient.New(self, httpClient)
	require.NoError(t, err)
	require.NoError(t, storage.Refresh(t.Context()))
	// An admitted commit reaches apply, which finds no mount.
	for depth, expected := range map[int]apierror.Code{30: apierror.BaseExpired, 100: apierror.LimitExceeded} {
		var texts []string
		for index := range manifest.MaxBatchChanges {
			texts = append(texts, fmt.Sprintf("%04d/%sf=", index, strings.Repeat("d/", depth)))
		}
		mount := statetest.Mount{ID: statetest.NewID(), WorkspaceID: statetest.NewID()}
		_, err = storage.Submit(t.Context(), mount.NewCommit(statetest.NewDelta(texts...)))
		require.True(t, apierror.HasCode(err, expected), err)
	}
}

func TestCommitWithManyAncestorsIsSaved(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	const depth = 64
	var directories, paths []string
	expected := files{}
	for chain := range manifest.MaxBatchAncestors/depth + 1 {
		directories = append(directories, fmt.Sprintf("%03d/%s", chain, strings.Repeat("d/", depth-1)))
		paths = append(paths, directories[chain]+"f")
		expected[paths[chain]] = ""
	}
	w := newWorkspace(t, testcluster.GetShared(t, ""), "mkdir -p "+strings.Join(directories, " "))
	w.change("touch " + strings.Join(paths, " "))
	require.Equal(t, expected, w.readHead())
}
