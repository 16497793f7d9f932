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
		{"no-conflict-check", "state/delta.go", "if head.generation > base {", "if head.generation > base && !old.Exists() {", "pause-storage", "P3: missed conflict"},
		{"false-conflict", "state/delta.go", "if changed > base {", `if changed > base || path != "" {`, "pause-storage", "P3: (false conflict|the conflict)"},
		{"no-result-record", "state/request.go", "record != nil {", "record != nil && false {", "drop-replies", "I5: no client was told"},
		{"no-log-fsync", "consensus/store/log.go", "s.log.ApplyNoSyncWait(batch, pebble.Sync); err != nil {", "s.log.Apply(batch, pebble.NoSync); true {", "power-loss-cluster", `P[124]: |workspace .* does not exist`},
	} {
		t.Run(mutant.name, func(t *testing.T) {
			if mutant.faultPattern == "power-loss-cluster" {
				testcluster.RequirePrivilege(t)
			}
			path := filepath.Join(testcluster.GetModuleRoot(t), "internal", "storage", mutant.path)
			binary := testcluster.BuildPatchedBinary(t, map[string]string{path: replaceOnce(t, path, mutant.original, mutant.replacement)})
			s := startSuite(t, suiteConfig{seed: *seed, binary: binary, workersPerExecutor: 3})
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
