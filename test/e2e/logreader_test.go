//go:build integration

package e2e

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	executor := cluster.Executors[0]
	executor.Stop()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	command := exec.CommandContext(t.Context(), executor.Argv[0], executor.Argv[1:]...)
	command.Stderr = writer
	require.NoError(t, command.Start())
	result := make(chan error, 1)
	go func() { result <- command.Wait() }()
	testcluster.WaitUntil(t, "the executor answers or has exited", func() bool {
		_, err := executor.Client.ListMounts(t.Context())
		return err == nil || len(result) > 0
	})
	_ = command.Process.Signal(syscall.SIGTERM) // result tells whether it had exited.
	require.NoError(t, <-result)
}
