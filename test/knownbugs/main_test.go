//go:build integration

// Package knownbugs shows the open bugs of docs/known-issues.md, as expected failures.
package knownbugs

import (
	"bytes"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

type fixture struct {
	*testcluster.Cluster
	t        *testing.T
	executor *testcluster.Node
	client   *client.Client
}

// startFixture starts a cluster, by default of one storage node and one executor.
func startFixture(t *testing.T, config testcluster.Config) *fixture {
	t.Parallel()
	config.StorageCount, config.ExecutorCount = max(config.StorageCount, 1), max(config.ExecutorCount, 1)
	cluster := testcluster.Start(t, config)
	testcluster.WaitUntil(t, "format version 2 is active", func() bool {
		status, _ := cluster.Executors[0].Client.GetClusterStatus(t.Context()) // An error leaves FormatVersion 0.
		return status.FormatVersion >= 2
	})
	return &fixture{cluster, t, cluster.Executors[0], cluster.Executors[0].Client}
}

// createWorkspace creates workspace with files, which maps paths to contents.
func (f *fixture) createWorkspace(workspace string, files map[string]string) {
	f.t.Helper()
	source := f.NewDirectory()
	for path, content := range files {
		f.writeFile(source, path, content)
	}
	f.Create(workspace, source)
}

// mountWorkspace returns the path of a new mount on the first executor.
func (f *fixture) mountWorkspace(workspace string) string {
	f.t.Helper()
	return f.Mount(f.executor, workspace, client.MountOptions{}).Path
}

func (f *fixture) commitMount(directory string) {
	f.t.Helper()
	_, err := f.client.Commit(f.t.Context(), directory, client.CommitOptions{})
	require.NoError(f.t, err)
}

func (f *fixture) writeFile(directory, path, content string) {
	f.t.Helper()
	path = filepath.Join(directory, path)
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o755))
	// A child that another test starts meanwhile would hold the descriptor until its exec, and make the mount busy.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o644))
}

func (f *fixture) readFile(elements ...string) string {
	f.t.Helper()
	content, err := os.ReadFile(filepath.Join(elements...))
	require.NoError(f.t, err)
	return string(content)
}

// readHeadFile returns the content of path in the newest generation of workspace.
func (f *fixture) readHeadFile(workspace, path string) string {
	f.t.Helper()
	var content bytes.Buffer
	_, err := f.client.ReadFile(f.t.Context(), workspace, path, &content, client.ReadOptions{})
	require.NoError(f.t, err)
	return content.String()
}

// newCommand returns a snapws command for the first executor.
func (f *fixture) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(f.Binary, arguments...)
	command.Env = append(os.Environ(), "SNAPWS_SOCKET="+f.executor.Socket)
	return command
}

// startProcess starts command, and kills it when the test ends. The channel is closed when it has exited.
func (f *fixture) startProcess(command *exec.Cmd) <-chan struct{} {
	f.t.Helper()
	require.NoError(f.t, testcommand.LogErrors(f.t, command).Start())
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait() // Callers read command.ProcessState.
	}()
	f.t.Cleanup(func() {
		_ = command.Process.Kill() // It may have exited.
		<-exited
	})
	return exited
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// generateContent returns size incompressible bytes.
func generateContent(seed byte, size int) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content) // It never fails.
	return string(content)
}
