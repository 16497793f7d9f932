package snapshot

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

// The test runs itself again as an executor that is not root, but may read every file.
func TestCallerGetsNoCapabilityOfTheExecutor(t *testing.T) {
	const pathVariable, executorUID = "SNAPWS_TEST_PRIVATE_FILE", 2001
	if path := os.Getenv(pathVariable); path != "" {
		readFile := func() error {
			_, err := os.ReadFile(path)
			return err
		}
		require.ErrorIs(t, RunAs(Credentials{UID: executorUID}, readFile), fs.ErrPermission)
		require.True(t, apierror.HasCode(RunAs(Credentials{UID: executorUID + 1}, readFile), apierror.PermissionDenied))
		require.NoError(t, readFile(), "the executor keeps its capability")
		return
	}
	if os.Geteuid() != 0 {
		t.Skip("the test changes its user, which needs root")
	}
	path := filepath.Join(t.TempDir(), "private")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	command := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), pathVariable+"="+path)
	command.SysProcAttr = &syscall.SysProcAttr{
		Credential: &syscall.Credential{Uid: executorUID, Gid: executorUID}, AmbientCaps: []uintptr{unix.CAP_DAC_OVERRIDE},
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
