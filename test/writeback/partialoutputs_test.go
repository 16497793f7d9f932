package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestOutputCommittedWithoutItsInputIsStale(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const base = `mkdir -p p/build; echo 1 | tee input notes out; touch -d 2020-01-01 input out; printf 'out: input\n\tcp input out\n' >Makefile`
		for _, c := range []struct {
			script, output string
			paths          []string
			isStale        bool
		}{
			{"echo 2 | tee input out", "out", []string{"out"}, true},
			{"echo 2 >input; touch out", "out", []string{"out"}, true},
			{"echo 2 | tee input out notes", "out", []string{"out", "input"}, false},
			{"echo 2 | tee input a.o", "a.o", []string{"a.o"}, true},
			{"echo 2 | tee input p/build/a", "p/build/a", []string{"p"}, true},
			{"echo 2 | tee input p/build/a", "p/build/a", []string{"p/build"}, true},
			{"echo 2 | tee a.o p/build/a", "p/build/a", []string{"p"}, false},
		} {
			w := newWorkspace(t, cluster, base).setRules(regenerableBuild)
			r := w.mount(0, c.script)
			skipped := listSkippedPaths(r.commit(client.CommitOptions{Paths: c.paths}).Skipped)
			year := runShell(t, w.mount(1, "").Path, "date -ur "+c.output+" +%Y")
			require.Equal(t, c.isStale, year == "1980\n", "%s, committing %v", c.script, c.paths)
			require.Equal(t, c.isStale, len(skipped) == 1 && skipped[0] == c.output, "%s skips %v", c.script, skipped)
		}
	})
}
