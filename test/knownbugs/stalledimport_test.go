package knownbugs

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/stretchr/testify/assert"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCancelledImportsOfAStalledSourceBlockCommits(t *testing.T) {
	const importCount = 32
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.Create("ws", "")
	directory := f.mountWorkspace("ws")
	f.writeFile(directory, "file", "content")
	var stalledCount atomic.Int32
	source := f.mountSource(func(root *fs.Inode) {
		for index := range importCount {
			addDirectory(root, fmt.Sprint(index), func() syscall.Errno {
				stalledCount.Add(1)
				<-t.Context().Done()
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
	expectedfailure.Run(t, "stalled-imports-block-commits", `capturing its limit of 32 directories`, func() (err error) {
		testcluster.WaitUntil(t, "the executor's verdict arrives before the client's deadline", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
			defer cancel()
			_, err = f.client.Commit(ctx, directory, client.CommitOptions{})
			return ctx.Err() == nil
		})
		return err
	})
}
