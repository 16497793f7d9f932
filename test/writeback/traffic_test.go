package writeback

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

var trafficRunCount = flag.Int("runs", 40, "number of runs in each case of TestToolTraffic")

const (
	trafficFileCount = 50
	// trafficWaveSize runs mount one generation, work, and then commit in turn.
	trafficWaveSize = 4
	// createProject has a Python module and a make target for each number.
	createProject = `mkdir src out package; git init -q -b main .; printf 'out/\n__pycache__/\n' > .gitignore
		for n in $(seq %d); do echo 100000 > src/$n; echo 'VALUE = 100000' > package/m$n.py; printf 'all: out/%%s\n' $n >> Makefile; done
		printf '.PHONY: all\nout/%%%%: src/%%%%\n\t@mkdir -p out; cp $< $@\n' >> Makefile
		cat > check.py <<'END'
import importlib, os
for n in os.listdir("src"):
    if open(f"src/{n}").read() != open(f"out/{n}").read():
        print("stale output", n)
    if f"VALUE = {importlib.import_module(f'package.m{n}').VALUE}\n" != open(f"package/m{n}.py").read():
        print("stale bytecode", n)
END
		git add .; git commit -q -m first; ` + useTools
	useTools = "make -s; python3 -S check.py; git status > /dev/null"
)

// chooseTrafficScript returns a run that only uses the tools, adds a note, or edits a source before or without using them.
func chooseTrafficScript(random *rand.Rand, index int) string {
	number, value := 1+random.IntN(trafficFileCount), 100001+index
	edit := []string{fmt.Sprintf("echo %d > src/%d\n", value, number), fmt.Sprintf("echo 'VALUE = %d' > package/m%d.py\n", value, number)}[random.IntN(2)]
	switch choice := random.IntN(100); {
	case choice < 30:
		return useTools
	case choice < 45:
		return fmt.Sprintf("echo 1 > note-%d\n", index) + useTools
	case choice < 60:
		return edit
	default: // In any directory, Python misses an edit that keeps the size and the second.
		return edit + fmt.Sprintf("grep -q %d src/%d || rm -f package/__pycache__/m%d.*\n", value, number, number) + useTools
	}
}

// TestToolTraffic counts what runs that use git, make and Python cost, and requires that none of them sees a stale output.
// A run that conflicts is executed again in the next wave.
func TestToolTraffic(t *testing.T) {
	testcluster.RequireIntegration(t)
	requireTools(t, "git", "make", "python3")
	t.Parallel()
	for name, c := range map[string]struct {
		options client.CommitOptions
		rules   client.PathRules
	}{
		"default":             {},
		"declared":            {rules: client.PathRules{Regenerable: []string{"out/"}}},
		"declared and merged": {text, client.PathRules{Regenerable: []string{"out/"}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Config{})
			w := newWorkspace(t, cluster, fmt.Sprintf(createProject, trafficFileCount))
			_, err := w.getClient(0).SetRules(t.Context(), w.name, c.rules)
			require.NoError(t, err)
			random, scripts := rand.New(rand.NewPCG(1, 0)), make([]string, *trafficRunCount)
			for index := range scripts {
				scripts[index] = chooseTrafficScript(random, index)
			}
			var conflictCount, staleCount int
			initialCalls := countStorageCalls(cluster)
			for len(scripts) > 0 {
				wave := scripts[:min(len(scripts), trafficWaveSize)]
				refused, waveStaleCount := playWave(w, wave, c.options)
				scripts, conflictCount, staleCount = append(refused, scripts[len(wave):]...), conflictCount+len(refused), staleCount+waveStaleCount
			}
			callCount := countStorageCalls(cluster) - initialCalls
			t.Logf("runs=%d conflicts=%d generations=%d round_trips=%.0f stale_runs=%d",
				*trafficRunCount, conflictCount, w.readLog()[0].Generation-1, callCount, staleCount)
			require.Zero(t, staleCount)
		})
	}
}

// playWave returns the scripts whose commits conflicted, and the number of runs that saw a stale output.
func playWave(w *workspace, scripts []string, options client.CommitOptions) (refused []string, staleCount int) {
	runs, outputs := make([]*run, len(scripts)), make([][]byte, len(scripts))
	var shells errgroup.Group
	for index, script := range scripts {
		runs[index] = w.mount(index, "")
		shells.Go(func() (err error) {
			outputs[index], err = testcommand.LogErrors(w.t, newShell(runs[index].Path, script)).Output()
			return err
		})
	}
	require.NoError(w.t, shells.Wait())
	for index, r := range runs {
		if strings.Contains(string(outputs[index]), "stale") {
			staleCount++
			w.t.Logf("in generation %d, %q printed %q", r.Generation, scripts[index], outputs[index])
		}
		if _, err := r.client.Commit(w.t.Context(), r.Path, options); errors.Is(err, client.ErrConflict) {
			refused = append(refused, scripts[index])
		} else {
			require.NoError(w.t, err)
		}
		require.NoError(w.t, r.client.Unmount(w.t.Context(), r.Path, client.UnmountOptions{Discard: true}))
		_ = os.Remove(r.Path) // The executor may have removed it.
	}
	return refused, staleCount
}

// countStorageCalls counts the calls for which a mount or commit waits.
func countStorageCalls(cluster *testcluster.Cluster) (count float64) {
	for _, node := range cluster.Storage {
		for _, operation := range []string{"open_mount", "commit"} {
			count += node.ReadMetric("snapws_storage_results_total", "operation="+operation)
		}
		for _, method := range []string{"Reserve", "ReadEntries", "LookupRequest"} {
			count += node.ReadMetric("snapws_storage_request_duration_seconds", "method="+method)
		}
	}
	return count
}
