package fault

import (
	"flag"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

var hasMutants = flag.Bool("mutants", false, "build binaries with deliberate bugs, and require that the suite finds each")

func TestSuiteFindsDeliberateBugs(t *testing.T) {
	if !*hasMutants {
		t.Skip("run with -mutants")
	}
	for _, mutant := range []struct{ name, path, original, replacement, faultPattern, expected string }{
		{"no-conflict-check", "state/delta.go", "entry); changedGeneration > base {",
			"entry); changedGeneration > base && !old.Exists() {", "pause-storage", "P3: missed conflict"},
		{"false-conflict", "state/preconditions.go", "if changed <= base {", `if changed <= base && path == "" {`,
			"pause-storage", "P3: (false conflict|the conflict)"},
		{"no-result-record", "state/request.go", "record != nil {", "record != nil && false {", "drop-replies", "I5: no client was told"},
		{"no-log-fsync", "consensus/store/log.go", "s.log.ApplyNoSyncWait(batch, pebble.Sync); err != nil {",
			"s.log.Apply(batch, pebble.NoSync); true {", "power-loss-cluster", `P[124]: |workspace .* does not exist`},
		{"stale-ls-and-cat", "readpath.go", "request.GetMinIndex()", "1", "isolate-zone|one-way", `P2: a newer generation .*\n.*"Kind":"(ls|cat)"`},
		{"ls-of-deleted-path", "state/view_path.go", "if version.getKind() == manifest.Absent {",
			"if version.RowRecord == nil {", "pause-storage", "P2: ls returned"},
		{"cat-of-newest", "state/view_path.go", "findVersion(path, generation)", "findVersion(path, workspace.Head)", "pause-storage", "P2: cat returned"},
		{"unconditional-put", "../executor/upload.go", "\tp, err := s.openPin(",
			"\tif head, err := s.getWorkspace(ctx, request.Workspace); err == nil { request.BaseGeneration = head.Generation }\n\tp, err := s.openPin(",
			"pause-storage", "P3: missed conflict"},
		{"watch-skips", "../executor/watch.go", "path); selected != nil {", "path); selected != nil && afterGeneration%20 != 0 {",
			"kill-leader", "P4: watch skipped"},
	} {
		t.Run(mutant.name, func(t *testing.T) {
			if mutant.faultPattern == "power-loss-cluster" {
				testcluster.RequirePrivilege(t)
			}
			path := filepath.Join(testcluster.GetModuleRoot(t), "internal", "storage", mutant.path)
			binary := buildSuiteBinary(t, map[string]string{path: replaceOnce(t, path, mutant.original, mutant.replacement)})
			s := startSuite(t, suiteConfig{seed: *seed, binary: binary, workersPerExecutor: 3})
			s.startFileWorkers()
			s.waitForRecovery()
			s.injectFaults(selectFaults(t, mutant.faultPattern), 2*time.Second, func() bool { return s.countFaults() >= 6 })
			s.stopWorkers()
			err := s.history.Check()
			require.Error(t, err)
			require.Regexp(t, mutant.expected, err.Error())
			t.Logf("%.600s", err)
		})
	}
}
