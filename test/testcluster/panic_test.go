package testcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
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
	files := map[string]string{}
	for _, role := range []string{"executor", "storage"} {
		paths, err := filepath.Glob(filepath.Join(GetModuleRoot(t), "internal", role, "*.go"))
		require.NoError(t, err)
		method := map[string]string{"executor": "ListWorkspaces", "storage": "Verify"}[role]
		signature := regexp.MustCompile(`(?m)^func \(\w+ \*service\) ` + method + `\(.*\{$`)
		for _, path := range paths {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			if signature.Match(source) {
				files[path] = signature.ReplaceAllString(string(source), `$0 panic("injected");`)
			}
		}
	}
	require.Len(t, files, 2)
	cluster := Start(t, Config{StorageCount: 1, ExecutorCount: 1, Binary: BuildPatchedBinary(t, files)})
	executor := cluster.Executors[0]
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
		require.Regexp(t, `level=ERROR msg="request handler panicked".*panic=injected`, string(log))
		recorder := &errorRecorder{TB: t}
		(&Node{Node: node.Node, t: recorder}).checkLog()
		require.Len(t, recorder.messages, 1, node.Name)
		require.NoError(t, os.Remove(node.LogFile))
	}
}
