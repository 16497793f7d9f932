//go:build integration

package knownbugs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestStalledFUSELayerKeepsAStoppedExecutor(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	var isStalled atomic.Bool
	stall, endStall := context.WithCancel(t.Context())
	defer endStall()
	layer := f.mountSource(func(root *fs.Inode) {
		addDirectory(root, "stalled", func() syscall.Errno {
			isStalled.Store(true)
			<-stall.Done()
			return syscall.EIO
		})
	})
	source := f.NewDirectory()
	require.NoError(t, unix.Mount("overlay", source, "overlay", unix.MS_RDONLY, "lowerdir="+layer+":"+f.NewDirectory()))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(source, unix.MNT_DETACH)) })
	ctx, cancelImport := context.WithCancel(t.Context())
	defer cancelImport()
	var calls sync.WaitGroup
	calls.Go(func() {
		_, err := f.client.Create(ctx, "ws", client.CreateOptions{From: source})
		assert.Error(t, err)
	})
	testcluster.WaitUntil(t, "the import is stalled", isStalled.Load)
	cancelImport()
	calls.Wait()
	pid, err := pidfile.GetHolder(f.executor.PIDFile)
	require.NoError(t, err)
	defer calls.Wait()
	defer endStall()
	var hasExited atomic.Bool
	calls.Go(func() {
		f.executor.Stop()
		hasExited.Store(true)
	})
	expectedfailure.Run(t, "stalled-fuse-layer-keeps-a-stopped-executor", `^the executor has a thread in uninterruptible sleep`, func() error {
		var isBlocked bool
		testcluster.WaitUntil(t, "the executor has exited, or its exit is blocked", func() bool {
			states := readThreadStates(pid)
			isBlocked = bytes.ContainsRune(states, 'Z') && bytes.ContainsRune(states, 'D')
			return isBlocked || hasExited.Load()
		})
		if isBlocked {
			return errors.New("the executor has a thread in uninterruptible sleep after its main thread has exited")
		}
		return nil
	})
}

// readThreadStates returns the state code of each thread of the process pid, as proc_pid_status(5) lists them.
func readThreadStates(pid int) (states []byte) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is valid.
	for _, path := range paths {
		status, _ := os.ReadFile(path) // A thread that has ended has no state.
		if _, state, hasState := bytes.Cut(status, []byte("State:\t")); hasState {
			states = append(states, state[0])
		}
	}
	return states
}
