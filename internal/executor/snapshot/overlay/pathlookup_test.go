package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
)

func TestPathLookupTellsLayersWithEqualNumbersApart(t *testing.T) {
	newTable := func(samplePath, path string) *inodeTable {
		paths := map[uint32]string{7: path, 8: samplePath}
		return &inodeTable{samples: []erofs.Inode{{Path: samplePath, Number: 8}}, getPaths: func() map[uint32]string { return paths }}
	}
	numbers := map[string]uint64{"in-base": 2<<62 | 8, "in-delta": 1<<62 | 8, "hidden": 1<<62 | 9}
	tables := []*inodeTable{newTable("in-base", "data"), newTable("hidden", "other"), newTable("in-delta", "policy")}
	listPaths := newPathLookup(tables, func(path string) uint64 { return numbers[path] })
	require.Equal(t, []string{"data"}, listPaths(2<<62|7))
	require.Equal(t, []string{"policy"}, listPaths(1<<62|7))
	require.Equal(t, []string{"other"}, listPaths(3<<62|7))
}
