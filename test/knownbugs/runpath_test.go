package knownbugs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRunReadsTheHostsDirectoryAfterItsPathIsReplaced(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"file": "snapshot"})
	path, signals := f.NewDirectory(), f.NewDirectory()
	script := `touch "$2/started"; read line; cat "$1/file" >"$2/content"`
	command := f.newCommand("run", "ws", "--scratch-dir", f.NewDirectory(), "--at", path, "--", "sh", "-c", script, "sh", path, signals)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	exited := f.startProcess(command)
	testcluster.WaitUntil(t, "the command has started", func() bool { return os.Remove(filepath.Join(signals, "started")) == nil })
	require.NoError(t, os.Remove(path))
	f.writeFile(path, "file", "host")
	require.NoError(t, input.Close())
	testcluster.WaitUntil(t, "the run has ended", func() bool { return isClosed(exited) })
	expectedfailure.Run(t, "run-reaches-a-replaced-path", `^the command read "host"`, func() error {
		if content := f.readFile(signals, "content"); content != "snapshot" {
			return fmt.Errorf("the command read %q at its --at path", content)
		}
		return nil
	})
}
