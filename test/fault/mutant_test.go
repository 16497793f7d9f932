package fault

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var expectedViolation = flag.String("expect", "", "a regular expression of the violation that the faults of -only must show; test/mutate sets it")

func TestSuiteFindsADeliberateBug(t *testing.T) {
	if *expectedViolation == "" {
		t.Skip("go run ./test/mutate runs this test")
	}
	s := startSuite(t, suiteConfig{seed: *seed, workersPerExecutor: 3})
	s.startFileWorkers()
	s.waitForRecovery()
	s.injectFaults(selectFaults(t, *faultPattern), 2*time.Second, func() bool { return s.countFaults() >= 6 })
	s.stopWorkers()
	err := s.history.Check()
	require.Error(t, err)
	require.Regexp(t, *expectedViolation, err.Error())
	t.Logf("%.600s", err)
}
