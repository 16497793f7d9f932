package pidfile

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestIsKilled(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, command.Start())
	pid := command.Process.Pid
	require.False(t, isKilled(pid))
	require.NoError(t, command.Process.Kill())
	// A daemon whose other threads are still in the kernel shows as a zombie too.
	require.NoError(t, unix.Waitid(unix.P_PID, pid, &unix.Siginfo{}, unix.WEXITED|unix.WNOWAIT, nil))
	require.True(t, isKilled(pid))
	require.Error(t, command.Wait())
}
