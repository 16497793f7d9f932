package knownbugs

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestImportConfusesFilesWithOneInodeNumber(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	source := f.mountSource(func(root *fs.Inode) {
		addFile(root, "config.txt", "first", fs.StableAttr{Ino: 7, Gen: 1})
		addFile(addDirectory(root, "config", nil), "local", "other", fs.StableAttr{Ino: 7, Gen: 2})
	})
	expectedfailure.Run(t, "imports-from-unusual-file-systems", `^config.txt has "first", and config/local has "first"$`, func() error {
		f.Create("ws", source)
		if first, other := f.readHeadFile("ws", "config.txt"), f.readHeadFile("ws", "config/local"); first != "first" || other != "other" {
			return fmt.Errorf("config.txt has %q, and config/local has %q", first, other)
		}
		return nil
	})
}

func TestImportFailsOnEINTR(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	var wasInterrupted atomic.Bool
	source := f.mountSource(func(root *fs.Inode) {
		addDirectory(root, "directory", func() syscall.Errno {
			if wasInterrupted.Swap(true) {
				return fs.OK
			}
			return syscall.EINTR
		})
	})
	expectedfailure.Run(t, "imports-from-unusual-file-systems", `interrupted system call`, func() error {
		_, err := f.client.Create(t.Context(), "ws", client.CreateOptions{From: source})
		return err
	})
}
