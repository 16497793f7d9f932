package mountrefs

import (
	"bufio"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

func TestCountsShowCopiesAndUsers(t *testing.T) {
	testcluster.RequirePrivilege(t)
	reader, err := Open()
	require.NoError(t, err)
	path := t.TempDir()
	require.NoError(t, unix.Mount("test", path, "tmpfs", 0, ""))
	defer func() { require.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) }()
	root, err := os.Open(path)
	require.NoError(t, err)
	defer root.Close()
	var stat unix.Stat_t
	require.NoError(t, unix.Fstat(int(root.Fd()), &stat))

	for script, expected := range map[string]Counts{
		`umount "$0"`:                     {ReferenceCount: 3, CopyCount: 1},
		`:`:                               {ReferenceCount: 4, CopyCount: 2},
		`cd "$0"`:                         {ReferenceCount: 5, CopyCount: 2},
		`mount --bind "$0" /mnt`:          {ReferenceCount: 5, CopyCount: 2},
		`exec 3<"$0"; umount --lazy "$0"`: {ReferenceCount: 5, CopyCount: 1},
	} {
		sandbox := exec.Command("unshare", "--mount", "sh", "-ec", script+"; echo; read -r line", path)
		input, _ := sandbox.StdinPipe() // Start reports a lack of descriptors too.
		output, _ := sandbox.StdoutPipe()
		require.NoError(t, testcommand.LogErrors(t, sandbox).Start())
		_, err = bufio.NewReader(output).ReadString('\n')
		require.NoError(t, err)
		actual, err := reader.ReadCounts(int(root.Fd()), stat.Dev)
		require.NoError(t, err)
		require.Equal(t, expected, actual, script)
		require.NoError(t, input.Close())
		_ = sandbox.Wait() // The end of its input makes it fail.
	}
	_, err = reader.ReadCounts(int(root.Fd()), stat.Dev+1)
	require.ErrorIs(t, err, ErrChanging)
}
