//go:build integration

package knownbugs

import (
	"context"
	"io"
	"log"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// sourceDirectory is a directory of a FUSE file system that a test imports.
type sourceDirectory struct {
	fs.Inode
	// beforeOpen, if set, runs at each opendir, and its result is that call's.
	beforeOpen func() syscall.Errno
}

func (d *sourceDirectory) Opendir(context.Context) syscall.Errno {
	if d.beforeOpen == nil {
		return fs.OK
	}
	return d.beforeOpen()
}

func addDirectory(parent *fs.Inode, name string, beforeOpen func() syscall.Errno) *fs.Inode {
	child := parent.NewPersistentInode(context.Background(), &sourceDirectory{beforeOpen: beforeOpen}, fs.StableAttr{Mode: fuse.S_IFDIR})
	parent.AddChild(name, child, false)
	return child
}

func addFile(parent *fs.Inode, name, content string, identity fs.StableAttr) {
	file := &fs.MemRegularFile{Data: []byte(content), Attr: fuse.Attr{Mode: 0o644, Nlink: 1, Mtime: 1e9, Ctime: 1e9}}
	parent.AddChild(name, parent.NewPersistentInode(context.Background(), file, identity), false)
}

// mountSource serves the tree that populate builds from this process, until the test ends. It needs privilege.
func (f *fixture) mountSource(populate func(root *fs.Inode)) string {
	f.t.Helper()
	root := &sourceDirectory{}
	return f.mountFUSE(f.NewDirectory(), root, func(context.Context) { populate(&root.Inode) })
}

// mountFUSE is mountSource for any root, and returns directory. onAdd may be nil.
func (f *fixture) mountFUSE(directory string, root fs.InodeEmbedder, onAdd func(context.Context)) string {
	f.t.Helper()
	// fs.Mount opens a file of the mount. A child that inherited it would wait in exec for this process, which waits for that exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	server, err := fs.Mount(directory, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, Logger: log.New(io.Discard, "", 0)},
		OnAdd:        onAdd,
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() {
		// MNT_FORCE aborts the connection, also if the executor still has a descriptor.
		require.NoError(f.t, unix.Unmount(directory, unix.MNT_FORCE|unix.MNT_DETACH))
		server.Wait()
	})
	return directory
}
