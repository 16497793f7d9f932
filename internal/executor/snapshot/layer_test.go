package snapshot

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// generateEntries uses names that sort between a directory and its descendants.
func generateEntries(random *rand.Rand, directory string, depth int) (entries []manifest.Entry) {
	for _, name := range []string{"a", "a.b", "a.b.c", "a0"} {
		entry := manifest.Entry{Path: manifest.JoinPath(directory, name), Kind: manifest.File, Mode: uint32(random.IntN(8) / 7)}
		switch choice := random.IntN(6); {
		case choice == 0:
			continue
		case choice > 1 && depth > 0:
			entry.Kind, entries = manifest.Directory, append(entries, generateEntries(random, entry.Path, depth-1)...)
		}
		entries = append(entries, entry)
	}
	return entries
}

func TestLayerHasEachVisibleChangeAndItsAncestors(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 500 {
		from, to := manifest.Tree{}, manifest.Tree{}.Apply(generateEntries(random, "", 3))
		if round%5 > 0 {
			from = from.Apply(generateEntries(random, "", 3))
		}
		paths := map[string]bool{}
		for _, after := range manifest.Diff(from, to) {
			if parent, _ := manifest.SplitPath(after.Path); parent == "" || to.Get(parent).Kind == manifest.Directory {
				paths[after.Path] = true
				for ancestor := range manifest.Ancestors(after.Path) {
					paths[ancestor] = true
				}
			}
		}
		delete(paths, "")
		expected := Layer{"": nil}
		for path := range paths {
			parent, _ := manifest.SplitPath(path)
			expected[parent] = append(expected[parent], new(to.Get(path)))
			if slices.SortFunc(expected[parent], compareChildren); to.Get(path).Kind == manifest.Directory {
				expected[path] = slices.Clip(expected[path]) // An empty directory has a key too.
			}
		}
		actual, entryCount := NewLayer(from, to)
		require.Equal(t, expected, actual)
		require.Len(t, paths, entryCount)
	}
}
