package fault

import (
	"flag"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

var (
	seed         = flag.Uint64("seed", 1, "seed of the faults and the workload")
	duration     = flag.Duration("duration", 0, "inject longer faults under more load and for at least this long")
	faultCount   = flag.Int("faults", 16, "inject at least this many faults, and then each kind that is still missing")
	clockBinary  = flag.String("clock-binary", os.Getenv("SNAPWS_CLOCK_BINARY"), "the executable that test/mutate built, for clock steps")
	faultPattern = flag.String("only", "", "inject only the faults whose name matches this regular expression")
)

// clockVariable names the file from which the executable of -clock-binary reads the offset of its wall clock.
const clockVariable = "SNAPWS_TEST_CLOCK_FILE"

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

func selectFaults(t *testing.T, pattern string) []fault {
	expression, err := regexp.Compile(pattern)
	require.NoError(t, err)
	kinds := slices.Clone(faults)
	if *duration > 0 {
		kinds = append(kinds, slowFaults...)
	}
	if pattern != "" || *duration > 0 {
		kinds = append(kinds, slowExecutorFaults...)
	}
	kinds = slices.DeleteFunc(kinds, func(kind fault) bool { return !expression.MatchString(kind.name) })
	require.NotEmpty(t, kinds, "no fault matches %q", pattern)
	return kinds
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	config, maxHoldTime := suiteConfig{seed: *seed, binary: *clockBinary, hasClockSteps: *clockBinary != "", workersPerExecutor: 3}, 1200*time.Millisecond
	if *duration > 0 {
		require.NotEmpty(t, *clockBinary, "-duration needs -clock-binary PATH: build it with go run ./test/mutate -clock-binary PATH")
		config.workersPerExecutor, maxHoldTime = 5, 4*time.Second
	}
	s := startSuite(t, config)
	s.startFileWorkers()
	s.startJobWorkers()
	s.startTransactionWorkers()
	s.waitForRecovery()
	s.waitForFileCalls()
	kinds, deadline := selectFaults(t, *faultPattern), time.Now().Add(*duration)
	s.injectFaults(kinds, maxHoldTime, func() bool { return s.countFaults() >= *faultCount && time.Now().After(deadline) })
	// A pattern can leave out the kill that saves an old disk. Without privilege, nodes have no disks of their own and no device servers.
	// A killed node replays the whole run's log, which with the race detector would take most of WaitTimeout.
	if *faultPattern == "" && testcluster.HasPrivilege() && !testcluster.IsRaceEnabled {
		s.injectMissingFaults(slices.DeleteFunc(kinds, func(kind fault) bool { return kind.name == "clock-step" && !s.hasClockSteps }), maxHoldTime)
	}
	s.waitForAcceptedTransaction()
	require.NoError(t, s.checkHistory())
	s.checkJobs()
	s.checkTransactions()
	s.checkStorage()
	if testcluster.HasPrivilege() && os.Getenv("SNAPWS_TEST_BINARY") == "" {
		require.Positive(t, s.catchUpCount.Load(), "catch-ups")
		for _, executor := range s.cluster.Executors[:2] {
			require.Positive(t, s.executors[executor].IncompleteMountCount.Load(), "incomplete mounts on %s", executor.Name)
		}
	}
}
