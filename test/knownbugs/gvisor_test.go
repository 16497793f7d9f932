//go:build integration

package knownbugs

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

// sandboxConfiguration is an OCI bundle's config.json, with a verb for the mount's path. The sandbox ends with its standard input.
const sandboxConfiguration = `{
	"ociVersion": "1.0.2", "root": {"path": "rootfs"},
	"mounts": [
		{"destination": "/usr", "type": "bind", "source": "/usr", "options": ["rbind", "ro"]},
		{"destination": "/workspace", "type": "bind", "source": %q, "options": ["rbind", "rw"]}],
	"process": {"user": {"uid": 0, "gid": 0}, "cwd": "/workspace", "env": ["PATH=/usr/bin"], "args": ["sh", "-c", "(echo fact >memory.md); echo; cat"]},
	"linux": {"namespaces": [{"type": "pid"}, {"type": "network"}, {"type": "ipc"}, {"type": "uts"}, {"type": "mount"}]}
}`

func TestClosedFileIsBusyUnderGVisor(t *testing.T) {
	if _, err := exec.LookPath("runsc"); err != nil {
		t.Skip(err)
	}
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	f.Create("ws", "")
	directory, bundle := f.mountWorkspace("ws"), f.NewDirectory()
	f.writeFile(bundle, "config.json", fmt.Sprintf(sandboxConfiguration, directory))
	for _, name := range []string{"usr", "workspace"} {
		require.NoError(t, os.MkdirAll(filepath.Join(bundle, "rootfs", name), 0o755))
	}
	for _, name := range []string{"bin", "lib", "lib64"} {
		require.NoError(t, os.Symlink("usr/"+name, filepath.Join(bundle, "rootfs", name)))
	}
	sandbox := exec.Command("runsc", "--root", f.NewDirectory(), "--network=none", "--ignore-cgroups", "run", "--bundle", bundle, filepath.Base(f.Directory))
	input, err := sandbox.StdinPipe()
	require.NoError(t, err)
	output, err := sandbox.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, testcommand.LogErrors(t, sandbox).Start())
	defer func() {
		assert.NoError(t, input.Close())
		assert.NoError(t, sandbox.Wait())
	}()
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	expectedfailure.Run(t, "closed-files-are-busy-under-gvisor", `"memory.md" is open for writing`, func() error {
		_, err := f.client.Commit(t.Context(), directory, client.CommitOptions{})
		return err
	})
}
