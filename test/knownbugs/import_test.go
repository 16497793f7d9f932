package knownbugs

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestImportSeparatesFilesWithOneInodeNumber(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	source := f.mountSource(func(root *fs.Inode) {
		addFile(root, "config.txt", "first", fs.StableAttr{Ino: 7, Gen: 1})
		addFile(addDirectory(root, "config", nil), "local", "other", fs.StableAttr{Ino: 7, Gen: 2})
	})
	f.Create("ws", source)
	require.Equal(t, "first", f.readHeadFile("ws", "config.txt"))
	require.Equal(t, "other", f.readHeadFile("ws", "config/local"))
}

func TestImportRepeatsAnInterruptedCall(t *testing.T) {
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
	f.Create("ws", source)
}
