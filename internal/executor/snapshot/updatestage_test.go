package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// An executor without root reaches a path only if each ancestor that it may not search has a step.
func TestUnchangedAncestorKeepsItsStepUnlessItIsSearchable(t *testing.T) {
	for mode, expected := range map[uint32][]string{0o555: {"a/b", "a/b/file"}, 0o444: {"a", "a/b", "a/b/file"}} {
		from := manifest.Tree{}.Apply([]manifest.Entry{{Path: "a", Kind: manifest.Directory, Mode: mode}, {Path: "a/b", Kind: manifest.Directory, Mode: 0o755}})
		to := from.Apply([]manifest.Entry{{Path: "a/b/file", Kind: manifest.File, Mode: 0o644}})
		s := &stager{Update: Update{Capture: &Capture{root: &node{}}, From: from, To: to}, Updater: &Updater{}}
		s.layer, _ = NewLayer(from, to)
		s.addDirectory(manifest.Entry{Kind: manifest.Directory, Mode: 0o700})
		var paths []string
		for _, step := range s.steps {
			paths = append(paths, string(step.GetEntry().GetPath()))
		}
		require.Equal(t, expected, paths)
	}
}
