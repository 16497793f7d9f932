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
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/stretchr/testify/assert"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestStalledImportKeepsAStoppedExecutor(t *testing.T) {
	const exitTimeout = 2 * time.Second
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	var isStalled atomic.Bool
	stall, endStall := context.WithCancel(t.Context())
	source := f.mountSource(func(root *fs.Inode) {
		addDirectory(root, "stalled", func() syscall.Errno {
			isStalled.Store(true)
			<-stall.Done()
			return syscall.EIO
		})
	})
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer endStall()
	ctx, cancelImport := context.WithCancel(t.Context())
	defer cancelImport()
	tasks.Go(func() {
		_, err := f.client.Create(ctx, "ws", client.CreateOptions{From: filepath.Join(source, "stalled")})
		assert.Error(t, err)
	})
	testcluster.WaitUntil(t, "the import is stalled", isStalled.Load)
	cancelImport()
	tasks.Wait()
	exited := make(chan struct{})
	tasks.Go(func() {
		defer close(exited)
		f.executor.Stop()
	})
	testcluster.WaitUntil(t, "the executor has shut down", func() bool {
		log, err := os.ReadFile(f.executor.LogFile)
		return err == nil && bytes.Contains(log, []byte("msg=stopped"))
	})
	expectedfailure.Run(t, "commands-outlast-their-bounds", `^the process stays`, func() error {
		select {
		case <-exited:
			return nil
		case <-time.After(exitTimeout):
			return errors.New("the process stays after the executor has shut down")
		}
	})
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
