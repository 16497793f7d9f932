package changeset

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
)

func TestMemoizeRegenerableLooksUpEachDirectoryOnce(t *testing.T) {
	const depth = 200
	deepPath := strings.Repeat("directory/", depth) + "file"
	paths := []string{"cache/CACHEDIR.TAG", "cache/a/b", "venv/CACHEDIR.TAG", "venv/pyvenv.cfg", "venv/a", "src/__pycache__/a.pyc", deepPath,
		"cache/.git/HEAD", "cache/" + deepPath, "__pycache__/" + deepPath}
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
	isRegenerable := MemoizeRegenerable(pathrules.Default, tree)
	for entry := range tree.All() {
		require.Equal(t, IsRegenerable(pathrules.Default, entry.Path, tree), isRegenerable(entry.Path), entry.Path)
	}
	require.True(t, isRegenerable("cache/a/b"))
	// Each lookup allocates its path.
	for _, path := range []string{deepPath, "cache/" + deepPath, "__pycache__/" + deepPath} {
		require.Less(t, testing.AllocsPerRun(1, func() { isRegenerable(path) }), float64(depth/2), path)
	}
}
