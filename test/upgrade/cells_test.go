//go:build integration

package upgrade

import (
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// addCell adds cell 1 while the last executor still runs the release, and then calls upgradeLast.
func (f *fixture) addCell(commit string, upgradeLast func()) {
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

	f.runRelease(last, 0, "log", "existing/second")
	if commit == releaseCommit {
		f.checkSingleCellRelease(last)
	} else {
		f.runRelease(last, 0, "log", "added/fork")
	}
	upgradeLast()
	require.NoError(f.t, tree.CompareListings(f.content, f.scanTree(f.Mount(last, "added/fork", client.MountOptions{}).Path)))
}

// checkSingleCellRelease requires that a release which knows only cell 0 reports neither a part as the whole, nor another cell's object as missing.
func (f *fixture) checkSingleCellRelease(executor *node) {
	f.runRelease(executor, 75, "log", "added/fork", "--timeout=1s")
	f.runRelease(executor, 75, "fork", "base", "added/second")
	mount := f.Mount(f.Executors[0], "added/fork", client.MountOptions{})
	f.runRelease(executor, 75, "checkpoint", "--delete", f.createCheckpoint(f.Executors[0], mount.Path))
	_, err := executor.Client.ListWorkspaces(f.t.Context())
	require.ErrorContains(f.t, err, "upgrade it")
	for cell := range 2 {
		output, exitCode := f.RunCLI(executor, "backup", "create", f.NewPath(), "--json", "--identity-dir", f.ListCell(cell)[0].IdentityDirectory)
		require.NotZero(f.t, exitCode, output)
	}
}
