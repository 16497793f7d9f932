package testcluster

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/platform/failpoint"
)

// errorRecorder collects the errors that would fail a test.
type errorRecorder struct {
	testing.TB
	messages []string
}

func (r *errorRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func TestHandlerPanicIsLoggedCountedAndFailsTheLogCheck(t *testing.T) {
	cluster := Start(t, Config{StorageCount: 1, ExecutorCount: 1})
	executor := cluster.Executors[0]
	executor.FailAt("executor.list-workspaces", failpoint.ErrPanic)
	cluster.Storage[0].FailAt("storage.verify", failpoint.ErrPanic)
	_, exitCode := cluster.RunCLI(executor, "list")
	require.NotZero(t, exitCode)
	// The executor repeats this call until its timeout.
	WaitUntil(t, "the storage node's handler has panicked", func() bool {
		_, exitCode := cluster.RunCLI(executor, "verify", "--timeout", "1s")
		require.NotZero(t, exitCode)
		return cluster.Storage[0].ReadMetric("snapws_handler_panics_total") > 0
	})
	require.Zero(t, executor.ReadMetric("snapws_executor_request_seconds", "method=ListWorkspaces", "code=ok"))
	require.NotZero(t, executor.ReadMetric("snapws_executor_request_seconds", "method=ListWorkspaces", "code=internal"))
	cluster.Create("served-afterwards", "")

	for _, node := range cluster.ListNodes() {
		require.NotZero(t, node.ReadMetric("snapws_handler_panics_total"), node.Name)
		node.Kill()
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		require.Regexp(t, `level=ERROR msg="request handler panicked".*panic="?injected`, string(log))
		recorder := &errorRecorder{TB: t}
		(&Node{Node: node.Node, t: recorder}).checkLog()
		require.Len(t, recorder.messages, 1, node.Name)
		require.NoError(t, os.Remove(node.LogFile))
	}
}
