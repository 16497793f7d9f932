//go:build integration

package upgrade

import (
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// addCell adds cell 1 while the last executor still runs the release, and then calls upgradeLast.
func (f *fixture) addCell(upgradeLast func()) {
	ctx, upgraded, last := f.t.Context(), f.Executors[0].Client, f.Executors[2]
	added := f.FoundCell(1, "", "") // Its nodes get the executable of the first storage node.
	testcluster.RunTool(f.t, f.currentBinary, "cluster", "add-cell", "--identity-dir", added[0].IdentityDirectory)
	for _, name := range []string{"existing/second", "added/fork"} {
		_, err := upgraded.Fork(ctx, "existing/fork", name, client.ForkOptions{})
		require.NoError(f.t, err)
	}
	namespaces, err := upgraded.ListNamespaces(ctx)
	require.NoError(f.t, err)
	require.Equal(f.t, []client.Namespace{{Name: "added", Cell: 1}, {Name: "existing", Cell: 0}}, namespaces)

	// The release knows only cell 0, and must report neither a part as the whole nor another cell's workspace as missing.
	f.runRelease(last, 0, "log", "existing/second")
	f.runRelease(last, 75, "log", "added/fork", "--timeout=1s")
	f.runRelease(last, 75, "fork", "base", "added/second")
	_, err = last.Client.ListWorkspaces(ctx)
	require.ErrorContains(f.t, err, "upgrade it")
	upgradeLast()
	require.NoError(f.t, tree.CompareListings(f.content, f.scanTree(f.Mount(last, "added/fork", client.MountOptions{}).Path)))
}
