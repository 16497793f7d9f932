package backends

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

const (
	chrootVariable           = "SNAPSHOT_TEST_CHROOT"
	workingDirectoryVariable = "SNAPSHOT_TEST_WORKING_DIRECTORY"
)

// TestProcessInChroot is a process that waits in a chroot until the end of its input.
func TestProcessInChroot(t *testing.T) {
	if os.Getenv(chrootVariable) == "" {
		t.Skip("the test runs only as a child process")
	}
	require.NoError(t, unix.Chroot(os.Getenv(chrootVariable)))
	require.NoError(t, unix.Chdir(os.Getenv(workingDirectoryVariable)))
	fmt.Println()
	_, err := io.Copy(io.Discard, os.Stdin)
	require.NoError(t, err)
}

func TestChrootKeepsMountBusyOnlyIfItUsesIt(t *testing.T) {
	requireMountNamespaces(t)
	executable, err := os.Executable()
	require.NoError(t, err)
	forEachVariant(t, []string{variantOverlay, variantCopy}, func(f *fixture) {
		for _, isReadOnly := range []bool{false, true} {
			spec := f.newSpec(f.createBase("mkdir d"))
			spec.ReadOnly = isReadOnly
			mount := f.mountSpec(spec)
			parent, name := filepath.Split(mount.Target)
			startInChroot := func(setup, root, workingDirectory string) (stop func() error) {
				command := exec.Command("unshare", "--mount", "sh", "-ec", setup+`; exec "$0" -test.run='^TestProcessInChroot$'`, executable)
				command.Env = append(os.Environ(), chrootVariable+"="+root, workingDirectoryVariable+"="+workingDirectory)
				return f.startProcess(command)
			}
			stop := startInChroot(":", parent, "/"+name+"/d")
			f.requireCode(mount.Unmount(f.Context(), nil), apierror.Busy)
			require.NoError(f, stop())

			other := f.createSource("mkdir " + name)
			stop = startInChroot("mount --bind -o ro "+mount.Target+" "+filepath.Join(other, name), other, "/")
			f.requireCode(mount.Unmount(f.Context(), nil), apierror.Busy)
			require.NoError(f, stop())

			stop = startInChroot(":", parent, "/")
			require.NoError(f, mount.Unmount(f.Context(), nil))
			require.NoError(f, stop())
		}
	})
}
