//go:build integration

package purge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestWhatTheReleaseWroteIsMeteredAndLeavesNodesAndBackups(t *testing.T) {
	f := startFixture(t, testcluster.Config{Binary: testcluster.BuildCommit(t, "1e12859")})
	ctx, first, second := t.Context(), f.Executors[0], f.Executors[1]
	packed, packedContent := f.newSecret()
	inline, inlineContent := f.newSecret()
	kept, source, location := map[string]string{"large": f.newRandomText(2 << 20)}, f.NewDirectory(), f.NewDirectory()
	f.writeFiles(source, map[string]string{"packed": packedContent, "large": kept["large"]})
	f.Create("ws", source)
	f.commitFiles(second, "ws", "", map[string]string{"inline": inlineContent})
	f.commitFiles(first, "ws", "", map[string]string{"packed": "", "inline": ""})
	// The fork's generation has neither secret, but it copies the inline chunks and shares the pack.
	_, err := f.api.Fork(ctx, "ws", "fork", client.ForkOptions{})
	require.NoError(t, err)
	f.requireFiles(second, "fork", kept)

	f.UpgradeStopped()
	second.Stop()
	var usages []client.Usage
	testcluster.WaitUntil(t, "format version 2 is active", func() bool { usages, err = f.api.ListUsage(ctx, ""); return err == nil })
	require.Len(t, usages, 2)
	for _, usage := range usages {
		require.Equal(t, [2]int64{1, 2 << 20}, [2]int64{usage.EntryCount, usage.LogicalBytes})
		require.InEpsilon(t, 2<<20, usage.StoredBytes, 0.05)
	}
	searchBackup := func() map[string][]string {
		testcluster.RunTool(t, f.Binary, "backup", "create", location, "--keep=1", "--identity-dir", f.Storage[0].IdentityDirectory)
		return newSearcher(t, packed, inline).searchDirectory(location)
	}
	require.Len(t, searchBackup(), 2)
	require.Len(t, findMarkers(t, f.ListNodes(), packed, inline), 2)

	require.EqualValues(t, 2, f.runPurge("purge", "ws", "--before=3").PurgedGenerations)
	f.waitForRemaining([]string{"unknown_origin fork", "unknown_origin ws", "executor " + second.Name}, "purge", "ws", "--before=3")
	require.JSONEq(t, `{"confirmed": false, "workspace_count": 2, "origins": [{"workspace": "fork", "source": "ws", "generation": 3}, {"workspace": "ws"}]}`,
		f.runAsOperator("declare-origins", "--json"))
	require.Contains(t, f.runAsOperator("declare-origins", "--fork=fork=ws@2"), "fork of ws at generation 2")
	require.NotContains(t, f.runAsOperator("declare-origins", "--import=fork"), "fork of")
	f.runAsOperator("declare-origins", "--confirm")
	f.waitForRemaining([]string{"executor " + second.Name}, "purge", "ws", "--before=3")
	f.StartAll()
	f.waitForRemaining(nil, "purge", "ws", "--before=3")
	require.Empty(t, findMarkers(t, f.ListNodes(), packed, inline))
	require.Empty(t, searchBackup())
	f.requireFiles(second, "fork", kept)
	f.requireVerified()
}
