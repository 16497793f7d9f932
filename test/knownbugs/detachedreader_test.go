package knownbugs

import (
	"bufio"
	"errors"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// The test is not parallel: another test's run would inherit the overlay, and a second mount of it makes the executor search all processes.
func TestUnmountMissesAReaderInADetachedMount(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Overlay, StorageCount: 1, ExecutorCount: 1})
	f := &fixture{cluster, t, cluster.Executors[0], cluster.Executors[0].Client}
	f.Create("ws", "")
	directory := f.mountWorkspace("ws")
	reader := exec.Command("sh", "-ec", `cd "$0"; umount --lazy "$0"; echo detached; exec sleep infinity`, directory)
	reader.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	output, err := reader.StdoutPipe()
	require.NoError(t, err)
	f.startProcess(reader)
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	expectedfailure.Run(t, "unmount-misses-users", `^the unmount succeeded`, func() error {
		err := f.client.Unmount(t.Context(), directory, client.UnmountOptions{})
		if err == nil {
			return errors.New("the unmount succeeded while a process had its working directory in the mount")
		} else if errors.Is(err, client.ErrBusy) {
			return nil
		}
		return err
	})
}
