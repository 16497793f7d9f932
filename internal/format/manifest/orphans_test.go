package manifest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// parseTree reads paths that are separated by spaces. A directory ends with a slash.
func parseTree(paths string) (tree Tree) {
	for text := range strings.FieldsSeq(paths) {
		entry := Entry{Path: text, Kind: File, Mode: 0o644}
		if path, isDirectory := strings.CutSuffix(text, "/"); isDirectory {
			entry = Entry{Path: path, Kind: Directory, Mode: 0o755}
		}
		tree = tree.Apply([]Entry{entry})
	}
	return tree
}

func TestRepairOrphansKeepsEveryEntry(t *testing.T) {
	for paths, expected := range map[string]string{
		"d/ d/x":                "d/ d/x",
		"d/x d/e/f/y":           "d/ d/e/ d/e/f/ d/e/f/y d/x",
		"d d/e/ d/e/x":          "d d.recovered/ d.recovered/e/ d.recovered/e/x",
		"d d/e d/e/x":           "d d.recovered/ d.recovered/e d.recovered/e.recovered/ d.recovered/e.recovered/x",
		"d d.recovered/y d/x":   "d d.recovered/ d.recovered/y d.recovered2/ d.recovered2/x",
		"a/ a/d a/d/e/x a/d0 z": "a/ a/d a/d.recovered/ a/d.recovered/e/ a/d.recovered/e/x a/d0 z",
	} {
		tree := parseTree(paths)
		repaired, originalPaths := tree.RepairOrphans()
		require.Empty(t, ListChanges(parseTree(expected), repaired), paths)
		for path, originalPath := range originalPaths {
			require.True(t, repaired.Get(path).HasSameContent(tree.Get(originalPath)))
		}
	}
}

func TestValidateTrustsOnlyAValidatedTree(t *testing.T) {
	valid := parseTree("d/ d/x")
	require.NoError(t, valid.Validate(Tree{}))
	invalid := valid.Apply([]Entry{{Path: "d"}})
	require.Error(t, invalid.Validate(valid))
	require.Error(t, invalid.Apply([]Entry{{Path: "a", Kind: File}}).Validate(invalid))
}
