package changeset

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/snapshot/reads"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestOutwardLinkTracksEveryPathAfterAShortSandbox(t *testing.T) {
	tree := manifest.Tree{}.Apply([]manifest.Entry{
		{Path: "notes", Kind: manifest.File}, {Path: "python", Kind: manifest.Symlink, Target: "/usr/bin/python3"},
	})
	areNotesTracked := func(root string) bool {
		filter, err := NewReadFilter([]string{"/python"}, tree, []string{root})
		require.NoError(t, err)
		return filter.IsTracked("notes")
	}
	require.False(t, areNotesTracked("/mnt"))
	expectedfailure.Run(t, "unknown-root-tracks-every-path", `^notes is tracked`, func() error {
		if areNotesTracked(reads.UnknownRoot) {
			return errors.New("notes is tracked, although no glob or link leads to it")
		}
		return nil
	})
}
