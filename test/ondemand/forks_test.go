//go:build integration

package ondemand

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// Storage has each fork's own file only in that fork, while their mounts share incomplete segments.
func TestMissesOfForksAreResolvedInTheirOwnWorkspaces(t *testing.T) {
	forEachAttachment(t, onlyOnDemand, nil, func(f *fixture) {
		writer, expected := f.Executors[0], map[string]string{}
		for _, name := range []string{"first", "second"} {
			mount := f.Mount(writer, workspace, f.onDemand)
			testcluster.RunTool(f, "sh", "-c", "head -c 9000000 /dev/urandom > "+filepath.Join(mount.Path, name))
			_, err := writer.Client.Commit(f.Context(), mount.Path, client.CommitOptions{ToFork: name})
			require.NoError(f, err)
			expected[f.Mount(f.executor, name, f.onDemand).Path] = mount.Path
		}
		require.Less(f, f.executor.ReadMetric("snapws_fetch_bytes_total"), 2e6)
		f.executor.Kill()
		f.executor.Restart()
		for actual, original := range expected {
			require.NoError(f, tree.Compare(original, actual))
		}
	})
}
