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

// A sandbox inside the run has a mount namespace of its own, which no later cover reaches. So this case needs no race.
func TestSandboxInARunReadsALaterCopy(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.Create("ws", "")
	f.createWorkspace("other", map[string]string{"file": "private"})
	owner, directory := &client.Owner{UID: 54321, GID: 54321}, f.NewDirectory()
	require.NoError(t, os.Chmod(directory, 0o777))
	script := `touch "$1/started"; read line; cat "$1/later/file" >"$1/content"`
	command := f.newCommand("run", "ws", "--owner", "54321:54321", "--scratch-dir", directory, "--",
		"unshare", "--user", "--map-current-user", "--mount", "sh", "-c", script, "sh", directory)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	exited := f.startProcess(command)
	testcluster.WaitUntil(t, "the command has started", func() bool { return os.Remove(filepath.Join(directory, "started")) == nil })
	_, err = f.client.Mount(t.Context(), "other", filepath.Join(directory, "later"), client.MountOptions{Owner: owner})
	require.NoError(t, err)
	require.NoError(t, input.Close())
	testcluster.WaitUntil(t, "the run has ended", func() bool { return isClosed(exited) })
	expectedfailure.Run(t, "run-races-with-isolation", `^the command read "private"`, func() error {
		if content := f.readFile(directory, "content"); content != "" {
			return fmt.Errorf("the command read %q in another mount", content)
		}
		return nil
	})
}
