package manifest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAncestorCounterCountsEachDirectoryOnce(t *testing.T) {
	var counter AncestorCounter
	for _, path := range []string{"a", "a.b/c", "a/b", "a/b/c", "a/b/d", "a/bc/d", "b"} {
		require.True(t, counter.AddPath(path))
	}
	require.Equal(t, []int{4, len("a.b" + "a" + "a/b" + "a/bc")}, []int{counter.count, counter.byteCount})
	require.True(t, new(AncestorCounter).AddPath(strings.Repeat("d/", MaxPathBytes/2)+"f"), "the deepest path fits a batch")
}
