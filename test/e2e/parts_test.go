package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// With parts of 1 MiB, a small tree takes the path of an import of many gigabytes.
func TestImportOfManyPartsIsExact(t *testing.T) {
	path := filepath.Join(testcluster.GetModuleRoot(t), "internal/executor/writeback/plan.go")
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	patched := strings.Replace(string(source), "maxPartBytes = 512 << 20", "maxPartBytes = 1 << 20", 1)
	require.NotEqual(t, string(source), patched)
	cluster := testcluster.Start(t, testcluster.Config{Binary: testcluster.BuildPatchedBinary(t, map[string]string{path: patched})})
	directory := generateTree(t, cluster, tree.NewSpec(1, 500, 20e6))
	cluster.Create("parts", directory)
	require.NoError(t, tree.Compare(directory, cluster.Mount(cluster.Executors[1], "parts", client.MountOptions{}).Path))
}
