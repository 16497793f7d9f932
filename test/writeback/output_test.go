package writeback

import (
	"context"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestCommandEndsWhileBothOutputsAreBlocked(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Copy, StorageCount: 1, ExecutorCount: 1})
	w := newWorkspace(t, cluster, "echo 1 > a")
	for name, arguments := range map[string][]string{
		"result": {"ls", w.name}, "stream": {"cat", w.name, "a"}, "error": {"log", w.name, "--json", "--socket", cluster.NewPath()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
			require.NoError(t, err)
			_, err = writer.Write(make([]byte, capacity))
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
			defer cancel()
			command := exec.CommandContext(ctx, cluster.Binary, append([]string{"--socket", cluster.Executors[0].Socket, "--timeout=1s"}, arguments...)...)
			command.Stdout, command.Stderr = writer, writer
			require.Error(t, command.Run())
			require.Equal(t, 75, command.ProcessState.ExitCode())
		})
	}
}
