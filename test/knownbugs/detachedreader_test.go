//go:build integration

package knownbugs

import (
	"bufio"
	"context"
	"fmt"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// startSerialFixture does not make the test parallel: another test's run would inherit the overlay,
// and a second mount of it makes the executor search the namespaces.
func startSerialFixture(t *testing.T) *fixture {
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Overlay, StorageCount: 1, ExecutorCount: 1})
	return &fixture{cluster, t, cluster.Executors[0], cluster.Executors[0].Client}
}

func (f *fixture) startProcessAndReadLine(command *exec.Cmd) {
	output, err := command.StdoutPipe()
	require.NoError(f.t, err)
	f.startProcess(command)
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(f.t, err)
}

func TestReaderInADetachedMountKeepsMountBusy(t *testing.T) {
	f := startSerialFixture(t)
	f.Create("ws", "")
	directory, unrelatedDirectory := f.mountWorkspace("ws"), f.mountWorkspace("ws")
	reader := exec.Command("sh", "-ec", `cd "$0"; umount --lazy "$0"; echo detached; exec sleep infinity`, directory)
	reader.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	f.startProcessAndReadLine(reader)
	err := f.client.Unmount(t.Context(), directory, client.UnmountOptions{})
	require.ErrorIs(t, err, client.ErrBusy)
	require.ErrorContains(t, err, fmt.Sprintf("process %d ", reader.Process.Pid))
	require.NoError(t, f.client.Unmount(t.Context(), unrelatedDirectory, client.UnmountOptions{}))
}

// stallingFile delays GETATTR until resumed is closed, once isStalled is set.
type stallingFile struct {
	fs.MemRegularFile
	isStalled atomic.Bool
	resumed   <-chan struct{}
}

func (f *stallingFile) Getattr(context.Context, fs.FileHandle, *fuse.AttrOut) syscall.Errno {
	if f.isStalled.Load() {
		<-f.resumed
	}
	return fs.OK
}

func TestUnrelatedStalledFileSystemDoesNotBlockUnmount(t *testing.T) {
	f := startSerialFixture(t)
	f.Create("ws", "")
	stall, endStall := context.WithCancel(t.Context())
	defer endStall()
	file := &stallingFile{resumed: stall.Done()}
	source := f.mountSource(func(root *fs.Inode) {
		root.AddChild("file", root.NewPersistentInode(t.Context(), file, fs.StableAttr{}), false)
	})
	f.startProcessAndReadLine(exec.Command("sh", "-ec", `exec 3<"$0"/file; echo opened; exec sleep infinity`, source))
	file.isStalled.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	for range 2 {
		require.NoError(t, f.client.Unmount(ctx, f.mountWorkspace("ws"), client.UnmountOptions{}))
	}
}
