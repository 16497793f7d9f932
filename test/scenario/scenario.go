// Package scenario runs policy and protocol scenarios: in the test's process, or with -tags integration on real processes.
// It is apart from testcluster because it imports the nodes, whose own tests import testcluster.
package scenario

import (
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"

	"github.com/quillfern/snapws/internal/cli"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/runner"
	"github.com/quillfern/snapws/test/testcluster"
)

const minParallelism = 4

// isCLI reports whether the test's executable was started as Cluster.Binary.
func isCLI() bool { return filepath.Base(os.Args[0]) == testcluster.BinaryName }

func init() {
	if isCLI() {
		runtime.LockOSThread() // As in cmd/snapws.
	}
}

// RunTests is the body of a TestMain. Without -tags integration, the test's executable is also the CLI of its clusters.
func RunTests(m *testing.M) {
	runner.RunHelper()
	snapshot.RunSourceChild()
	snapshot.RunOpenerChild()
	if isCLI() {
		os.Exit(cli.Main())
	}
	if !testcluster.IsIntegration {
		// Many scenarios wait for timeouts. The command line is parsed later, and overrides this valid default.
		_ = flag.Set("test.parallel", strconv.Itoa(max(minParallelism, runtime.GOMAXPROCS(0))))
		debug.SetGCPercent(200)
		testcluster.UseGoroutines(cli.RunNode)
	}
	testcluster.RunInMountNamespace(m)
}
