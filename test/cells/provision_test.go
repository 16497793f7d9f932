package cells

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/testcluster"
)

// The test starts none of the nodes that it provisions.
func TestEveryIdentityListsEveryCell(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}), t: t}
	authority := f.NewPath()
	runCluster := func(expectedCode int, arguments ...string) {
		f.runJSON(expectedCode, nil, append([]string{"cluster", arguments[0], "--dir", authority}, arguments[1:]...)...)
	}
	runCluster(1, "init", "--cell", "1", "b,a,127.0.0.1:2")
	runCluster(0, "init", "a,a,127.0.0.1:1")
	for _, refused := range [][]string{{"0", "b,a,127.0.0.1:2"}, {"2", "b,a,127.0.0.1:2"}, {"1", "a,a,127.0.0.1:2"}, {"1", "b,a,127.0.0.1:1"}} {
		runCluster(1, "init", "--cell", refused[0], refused[1])
	}
	runCluster(0, "init", "--cell", "1", "b,a,127.0.0.1:2")
	runCluster(0, "issue", "--zone", "a", "executor")
	runCluster(1, "issue", "--zone", "b", "--role", "storage", "--address", "127.0.0.1:3", "--cell", "2", "c")
	runCluster(0, "issue", "--zone", "b", "--role", "storage", "--address", "127.0.0.1:3", "--cell", "1", "c")
	for range 2 {
		for name, homeCell := range map[string]int{"a": 0, "b": 1, "c": 1, "executor": 0} {
			directory := filepath.Join(authority, "nodes", name)
			for cell, path := range map[int]string{homeCell: directory, 1 - homeCell: identity.GetCellDirectory(directory, 1-homeCell)} {
				membership, err := identity.ReadMembership(path)
				require.NoError(t, err)
				require.Equal(t, cell, format.GetCell(membership.GetClusterId()), path)
			}
		}
		runCluster(0, "renew")
	}
}
