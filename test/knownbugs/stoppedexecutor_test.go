//go:build integration

package knownbugs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExecutorExitsWhileImportsAreStalled(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	var stalledCount atomic.Int32
	stall, endStall := context.WithCancel(t.Context())
	defer endStall()
	parent, link, root := f.NewDirectory(), f.NewPath(), &sourceDirectory{}
	source := filepath.Join(parent, "mount point")
	require.NoError(t, errors.Join(os.Mkdir(source, 0o755), os.Symlink(source, link)))
	f.mountFUSE(source, root, func(context.Context) {
		addDirectory(&root.Inode, "stalled", func() syscall.Errno {
			stalledCount.Add(1)
			<-stall.Done()
			return syscall.EIO
		})
	})
	var imports sync.WaitGroup
	defer imports.Wait()
	ctx, cancelImports := context.WithCancel(t.Context())
	defer cancelImports()
	paths := []string{parent, source, link, filepath.Join(source, "stalled")}
	for index, path := range paths {
		imports.Go(func() {
			_, err := f.client.Create(ctx, fmt.Sprint(index), client.CreateOptions{From: path})
			assert.Error(t, err)
		})
	}
	testcluster.WaitUntil(t, "all imports are stalled", func() bool { return int(stalledCount.Load()) == len(paths) })
	cancelImports()
	imports.Wait()
	f.executor.Stop() // It fails the test unless the process exits.
	f.executor.Restart()
	f.Create("ws", "")
}

func TestCleanupOutlastsTheDeadline(t *testing.T) {
	const timeout, tolerance = time.Second, 100 * time.Millisecond
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.executor.Pause()
	defer f.executor.Resume()
	expectedfailure.Run(t, "commands-outlast-their-bounds", `^the call took`, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		start := time.Now()
		_, err := f.client.Mount(ctx, "ws", f.NewPath(), client.MountOptions{})
		if assert.Error(t, err) && time.Since(start) > timeout+tolerance {
			return fmt.Errorf("the call took %s with a timeout of %s", time.Since(start), timeout)
		}
		return nil
	})
}
