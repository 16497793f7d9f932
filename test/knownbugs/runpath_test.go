//go:build integration

package knownbugs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRunReadsTheHostsDirectoryAfterItsPathIsReplaced(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"file": "snapshot"})
	path, signals := f.NewDirectory(), f.NewDirectory()
	script := `touch "$2/started"; read line; cat "$1/file" >"$2/content"; touch "$2/read"`
	command := f.newCommand("run", "ws", "--scratch-dir", f.NewDirectory(), "--at", path, "--", "sh", "-c", script, "sh", path, signals)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	exited := f.startProcess(command)
	testcluster.WaitUntil(t, "the command has started", func() bool { return os.Remove(filepath.Join(signals, "started")) == nil })
	// A stopped run stands for the time until its next check of the path.
	require.NoError(t, command.Process.Signal(unix.SIGSTOP))
	require.NoError(t, unix.Waitid(unix.P_PID, command.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	require.NoError(t, os.Remove(path))
	f.writeFile(path, "file", "host")
	require.NoError(t, input.Close())
	testcluster.WaitUntil(t, "the command has read the file", func() bool { return os.Remove(filepath.Join(signals, "read")) == nil })
	require.NoError(t, command.Process.Signal(unix.SIGCONT))
	testcluster.WaitUntil(t, "the run has ended", func() bool { return isClosed(exited) })
	expectedfailure.Run(t, "run-reaches-a-replaced-path", `^the command read "host"`, func() error {
		if content := f.readFile(signals, "content"); content != "snapshot" {
			return fmt.Errorf("the command read %q at its --at path", content)
		}
		return nil
	})
}
