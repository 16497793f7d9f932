//go:build integration

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// With parts of 1 MiB, a small tree takes the path of an import of many gigabytes.
func TestImportOfManyPartsIsExact(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{Overrides: map[string]int64{"upload.max-part-bytes": 1 << 20}})
	directory := generateTree(t, cluster, tree.NewSpec(1, 500, 20e6))
	cluster.Create("parts", directory)
	require.NoError(t, tree.Compare(directory, cluster.Mount(cluster.Executors[1], "parts", client.MountOptions{}).Path))
}
