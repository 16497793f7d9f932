//go:build integration

package knownbugs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRunAtAMountsPathMakesThatMountBusy(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.Create("ws", "")
	directory, signals := f.mountWorkspace("ws"), f.NewDirectory()
	command := f.newCommand("run", "ws", "--scratch-dir", f.NewDirectory(), "--at", directory, "--", "sh", "-c", `touch "$1/started"; cat`, "sh", signals)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	exited := f.startProcess(command)
	testcluster.WaitUntil(t, "the command has started", func() bool { return os.Remove(filepath.Join(signals, "started")) == nil })
	expectedfailure.Run(t, "host-mount-is-busy-under-run-at", `^busy: .*process`, func() error {
		if err := f.client.Unmount(t.Context(), directory, client.UnmountOptions{}); err != nil {
			return fmt.Errorf("%w: %w", client.GetCode(err), err)
		}
		return nil
	})
	require.NoError(t, input.Close())
	testcluster.WaitUntil(t, "the run has ended", func() bool { return isClosed(exited) })
}
