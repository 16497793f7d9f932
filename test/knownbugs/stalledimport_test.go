//go:build integration

package knownbugs

import (
	"bytes"
	"context"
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

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCancelledImportsOfAStalledSourceBlockNothing(t *testing.T) {
	const importCount = 32
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.Create("ws", "")
	directory := f.mountWorkspace("ws")
	f.writeFile(directory, "file", "content")
	var stalledCount atomic.Int32
	stall, endStall := context.WithCancel(t.Context())
	defer endStall()
	source := f.mountSource(func(root *fs.Inode) {
		for index := range importCount {
			addDirectory(root, fmt.Sprint(index), func() syscall.Errno {
				stalledCount.Add(1)
				<-stall.Done()
				return syscall.EIO
			})
		}
	})
	ctx, cancelImports := context.WithCancel(t.Context())
	defer cancelImports()
	var imports sync.WaitGroup
	for index := range importCount {
		imports.Go(func() {
			name := fmt.Sprint(index)
			_, err := f.client.Create(ctx, name, client.CreateOptions{From: filepath.Join(source, name)})
			assert.Error(t, err)
		})
	}
	testcluster.WaitUntil(t, "all imports are stalled", func() bool { return stalledCount.Load() == importCount })
	cancelImports()
	imports.Wait()
	commitContext, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	_, err := f.client.Commit(commitContext, directory, client.CommitOptions{})
	require.NoError(t, err)

	// The kernel gives SIGTERM to the main thread, which could not handle it while it waits for FUSE.
	pid, err := pidfile.GetHolder(f.executor.PIDFile)
	require.NoError(t, err)
	waitChannel, err := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", pid))
	require.NoError(t, err)
	require.NotContains(t, string(waitChannel), "request_wait_answer")

	// The kernel keeps the threads of a process until FUSE has answered them.
	var stopping sync.WaitGroup
	defer stopping.Wait()
	defer endStall()
	stopping.Go(f.executor.Stop)
	testcluster.WaitUntil(t, "the executor has shut down", func() bool {
		log, err := os.ReadFile(f.executor.LogFile)
		return err == nil && bytes.Contains(log, []byte("msg=stopped"))
	})
}
