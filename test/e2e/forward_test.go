package e2e

import (
	"bytes"
	"go/build"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

// startCommand returns a function that waits for the command.
func startCommand(t *testing.T, binary, directory string, executor *testcluster.Node, arguments ...string) func() commandResult {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), binary, append([]string{"--socket", executor.Socket}, arguments...)...)
	command.Dir, command.Stdout, command.Stderr = directory, &stdout, &stderr
	require.NoError(t, command.Start())
	return func() commandResult {
		_ = command.Wait() // The exit code tells.
		return commandResult{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
	}
}

// Any other import would delay the package's initialization until after the servers' packages.
func TestForwardImportsOnlySyscall(t *testing.T) {
	source, err := build.ImportDir("../../internal/forward", 0)
	require.NoError(t, err)
	require.Equal(t, []string{"syscall", "unsafe"}, source.Imports)
}

// The executor declines the commands of a copy of its executable, which therefore run in the caller's process.
func TestForwardedCommandsEqualLocalOnes(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	executor, binaryCopy, directory := cluster.Executors[0], cluster.NewPath(), cluster.NewDirectory()
	testcluster.RunTool(t, "install", "-m", "755", cluster.Binary, binaryCopy)
	var results [2][]commandResult
	for index, binary := range []string{cluster.Binary, binaryCopy} {
		run := func(expectedExitCode int, arguments ...string) {
			wait := startCommand(t, binary, directory, executor, arguments...)
			result := wait()
			require.Equal(t, expectedExitCode, result.exitCode, "%q: %+v", arguments, result)
			results[index] = append(results[index], result)
		}
		run(0, "create", "notes")
		run(0, "mount", "notes", "relative")
		// The list of changes exceeds what the start-up code prints itself.
		for number := range 200 {
			writeFile(t, filepath.Join(directory, "relative"), "a file with a rather long name "+string(rune('À'+number)), "text")
		}
		run(0, "status", "./relative/")
		run(0, "--json", "status", "relative")
		run(1, "unmount", "relative")
		run(1, "unmount", "relative", "--json")
		run(2, "commit", "relative", "--merge", "other")
		run(2, "mount", "notes", "")
		run(0, "commit", "--help")
		run(0, "commit", "-m", "--socket", "relative", "--json")
		run(0, "commit", "relative")
		run(0, "unmount", "relative")
		run(1, "mount", "absent", "relative")
		if index == 0 {
			cluster = testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
			executor = cluster.Executors[0]
		}
	}
	require.Equal(t, results[1], results[0])
}

func TestForwardedCommitWithoutReplyIsUnknown(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	executor := cluster.Executors[0]
	cluster.Create("notes", "")
	mount := cluster.Mount(executor, "notes", client.MountOptions{})
	// A reply that takes long lets the program initialize, so the command is repeated.
	testcluster.WaitUntil(t, "a status command ends before net/http is initialized", func() bool {
		output := testcluster.RunTool(t, "env", "GODEBUG=inittrace=1", cluster.Binary, "--socket", executor.Socket, "status", mount.Path)
		return strings.Contains(output, "no uncommitted changes") && !strings.Contains(output, "init net/http ")
	})
	writeFile(t, mount.Path, "file", "text")
	cluster.Storage[0].Pause()
	wait := startCommand(t, cluster.Binary, "", executor, "commit", mount.Path)
	testcluster.WaitUntil(t, "the commit is running", func() bool { return executor.ReadMetric("snapws_executor_running_requests") == 1 })
	executor.Kill()
	result := wait()
	require.Equal(t, 76, result.exitCode, "%+v", result)
	require.Contains(t, result.stderr, "snapws commit DIR")

	wait = startCommand(t, cluster.Binary, "", executor, "commit", mount.Path)
	require.Equal(t, 75, wait().exitCode)
}
