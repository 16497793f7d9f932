package changeset

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
)

func TestOutputsLooksUpEachDirectoryOnce(t *testing.T) {
	const depth = 200
	deepPath := strings.Repeat("directory/", depth) + "file"
	paths := []string{"cache/CACHEDIR.TAG", "cache/a/b", "venv/CACHEDIR.TAG", "venv/pyvenv.cfg", "venv/a", "src/__pycache__/a.pyc", deepPath,
		"cache/a/clone/.git/HEAD", "cache/a/clone/file", "cache/" + deepPath, "__pycache__/" + deepPath}
	var tree manifest.Tree
	for _, path := range paths {
		entries := []manifest.Entry{{Path: path, Kind: manifest.File}}
		for ancestor := range manifest.Ancestors(path) {
			if ancestor != "" {
				entries = append(entries, manifest.Entry{Path: ancestor, Kind: manifest.Directory})
			}
		}
		slices.Reverse(entries)
		tree = tree.Apply(entries)
	}
	source := gitindex.Source{Tree: tree}
	isRegenerable := NewOutputs(t.Context(), pathrules.Default, source, source, source).IsRegenerablePath
	for _, path := range paths {
		isExpected := strings.Contains(path, "__pycache__/") || strings.HasPrefix(path, "cache/") && !strings.HasPrefix(path, "cache/a/clone/")
		require.Equal(t, isExpected, isRegenerable(path), path)
	}
	// Each lookup allocates its path.
	for _, path := range []string{deepPath, "cache/" + deepPath, "__pycache__/" + deepPath} {
		require.Less(t, testing.AllocsPerRun(1, func() { isRegenerable(path) }), float64(depth/2), path)
	}
}
