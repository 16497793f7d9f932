package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestMoveThatNoFileShowsIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Overlay})
	for name, c := range map[string]struct{ script, target string }{
		"edited copy under no rule": {"sed 5d r > s; sed -i 6d r; mv r old/r", "old/r"},
		"hard link before the edit": {"ln r s; sed -i 1d r; mv r old/r", "old/r"},
		"linked onto an output":     {"echo x >> r; touch r; ln -f r build/o; mv r old/b", "old/b"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t, cluster, distinctTimesScript).setRules(moveRules)
			r := w.mount(0, "mkdir old; "+c.script)
			w.change("echo 1 > other")
			require.Equal(t, []string{c.target}, r.commitSavingMoves(plain))
			requireSaved(w, r, name, c.target)
		})
	}
}

func TestRebuiltOutputDoesNotConflictAsAMove(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Overlay})
	for name, script := range map[string]string{
		"copied with the time of a source": "cp -p r build/o; sed -i s/9/x/ r",
		"touched and rotated":              "sed -i s/nomatch/x/ r; touch build/o; mv build/o build/a; echo own > build/o",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t, cluster, distinctTimesScript).setRules(moveRules)
			r := w.mount(0, script)
			w.change("echo upstream | tee build/o build/a")
			r.commit(plain)
			require.Equal(t, "upstream\n", w.readHead()["build/o"])
		})
	}
}
