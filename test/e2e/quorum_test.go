//go:build integration

package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMinorityFailureIsToleratedAndMajorityFailureFailsClosed(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{StorageCount: 5, ExecutorCount: 3, Backend: backend})
		writer, reader := cluster.Executors[1], cluster.Executors[2]
		reference := generateTree(t, cluster, tree.NewSpec(1, 200, 5_000_000))
		cluster.Create("ws", reference)
		// No peer may serve what storage has to.
		cluster.Executors[0].Kill()
		leaderIndex := slices.Index(cluster.Storage, cluster.WaitForLeader())
		cluster.Storage[leaderIndex].Kill()
		cluster.Storage[(leaderIndex+1)%5].Kill()

		mount := cluster.Mount(writer, "ws", client.MountOptions{})
		require.NoError(t, tree.Compare(reference, mount.Path))
		for _, directory := range []string{reference, mount.Path} {
			require.NoError(t, tree.Generate(directory+"/added", tree.NewSpec(2, 20, 3_000_000)))
		}
		require.EqualValues(t, 2, commitMount(t, writer, mount).Generation)
		writer.Kill()
		require.NoError(t, tree.Compare(reference, cluster.Mount(reader, "ws", client.MountOptions{}).Path))
		require.Zero(t, cluster.Mount(reader, "ws", client.MountOptions{}).MissingBytes)

		// The leader stays, and must not answer alone.
		leader := cluster.WaitForLeader()
		cluster.Storage[slices.IndexFunc(cluster.Storage, func(node *testcluster.Node) bool { return node != leader && node.IsRunning() })].Kill()
		target := cluster.NewPath()
		output, exitCode := cluster.RunCLI(reader, "mount", "ws", target, "--json")
		require.Equal(t, 75, exitCode, output)
		require.Contains(t, output, `"code":"unavailable"`)
		// A slow executor may miss the deadline, and only it knows that nothing was mounted.
		output, exitCode = cluster.RunCLI(reader, "mount", "ws", target, "--json", "--timeout", "2s")
		require.True(t, exitCode == 75 || exitCode == 76 && strings.Contains(output, "no reply from executor"), output)
		require.NoDirExists(t, target)
		mounts, err := reader.Client.ListMounts(t.Context())
		require.NoError(t, err)
		require.Len(t, mounts, 2)

		cluster.StartAll()
		require.NoError(t, tree.Compare(reference, cluster.Mount(reader, "ws", client.MountOptions{}).Path))
	})
}
