package writeback

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// Only its time in the base tells the source of a file that an overlay copied up, so these scripts control the times.
const (
	equalTimesScript    = "mkdir build; for f in r q o build/o build/p; do seq -f \"$f %g\" 9 > $f; touch -d 2020-01-01 $f; done"
	distinctTimesScript = equalTimesScript + "; i=0; for f in r q o build/o build/p; do i=$((i+1)); touch -d 2020-01-0$i $f; done"
)

func TestMovedFileIsSavedBesideOtherEditedFiles(t *testing.T) {
	const archive = "mv r old/r; mv q r"
	tests := map[string]func(*testing.T, *testcluster.Cluster){}
	for name, c := range map[string]struct{ base, committed, script, target string }{
		"replaced by a committed edit":   {equalTimesScript, "echo y >> q", archive, "old/r"},
		"edited beside a committed edit": {equalTimesScript, "echo y >> q", "echo x > r; " + archive, "old/r"},
		"both edits committed":           {equalTimesScript, "echo y | tee -a q r", archive, "old/r"},
		"replaced by an edited file":     {distinctTimesScript, "", "echo x >> r; mv r build/o; echo y >> q; mv q r", "build/o"},
		"replaced by a touched file":     {distinctTimesScript, "", "echo x >> r; mv r build/o; touch q; mv q r", "build/o"},
		"replaced by a touched edit":     {distinctTimesScript, "", "echo x >> r; mv r build/o; echo y >> q; touch q; mv q r", "build/o"},
		"replaced by a touched copy":     {distinctTimesScript + "; cp r q", "", "echo x > r; mv r build/o; touch -d 2021-01-01 q; mv q r", "build/o"},
		"replaced by a touched output":   {distinctTimesScript, "", "echo x >> r; echo 2 > build/p; mv r build/a; touch build/o; mv build/o r", "build/a"},
		"replaced by an output":          {distinctTimesScript, "", "echo x >> r; echo 2 | tee build/o build/p; mv r build/previous; mv build/o r", "build/previous"},
		"exchanged with an output":       {distinctTimesScript, "", "echo x >> r; echo 2 > build/o; mv r t; mv build/o r; mv t build/o", "build/o"},
	} {
		tests[name] = func(t *testing.T, cluster *testcluster.Cluster) {
			w := newWorkspace(t, cluster, c.base).setRules(moveRules)
			r := w.mount(0, c.committed)
			r.commit(plain)
			w.change("echo 1 > other")
			r.execute("mkdir old; " + c.script).commit(plain)
			if strings.HasPrefix(c.target, "old/") {
				require.NotContains(t, w.readHead(), c.target, "a move whose source exists again is an overwrite")
				r.commit(client.CommitOptions{Save: []string{c.target}})
			}
			requireSaved(w, r, name, c.target)
		}
	}
	runInParallel(t, tests)
}

func TestRewrittenOutputIsNoMove(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, script := range []string{
			"ln build/o build/a; rm o", "ln build/o old/a; rm o", "ln build/o old/a; sed -i 1d r", "touch build/o; ln build/o old/a", "echo x >> r; touch r build/o",
			"cp -p r build/o; touch r", "cp -p r build/o; sed -i s/nomatch/x/ r", "sed -i s/9/x/ r; cp -p q build/o; ln build/o old/a; ln build/o build/a",
		} {
			w := newWorkspace(t, cluster, distinctTimesScript).setRules(moveRules)
			r := w.mount(0, "mkdir old; echo own > build/o; "+script)
			w.change("echo upstream | tee build/o build/a")
			r.commit(plain)
			for path, content := range w.readHead() {
				require.False(t, strings.HasPrefix(path, "old/") || content == "own\n", "%s after %s", path, script)
			}
		}
	})
}
