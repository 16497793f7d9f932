package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/executor/mountstore"
)

// unmountTimeout bounds the orderly unmounting on one executor.
const unmountTimeout = 10 * time.Second

func (c *Cluster) getDownMarker() string { return filepath.Join(c.Directory, "down") }

// IsDown reports whether Down has run since the last Start, in any process.
func (c *Cluster) IsDown() bool {
	_, err := os.Stat(c.getDownMarker())
	return err == nil
}

// Down unmounts everything and stops all nodes. It returns the mounts that were busy, had unsaved
// changes or belong to a dead executor. Their content is kept, and they return at the next Start.
func (c *Cluster) Down(ctx context.Context) (keptPaths []string, err error) {
	lock, err := lockDirectory(ctx, c.Directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	err = forEachNode(c.Nodes, func(node *Node) error { return node.Signal(syscall.SIGCONT) })

	keptPaths = []string{}
	var mutex sync.Mutex
	err = errors.Join(err, forEachNode(c.GetNodes(identity.Executor), func(node *Node) error {
		paths, listErr := unmountSaved(ctx, node.GetOperatorSocket())
		err := node.Stop(ctx)
		if err == nil && listErr != nil {
			paths, err = listStoredMounts(node.DataDirectory)
		}
		mutex.Lock()
		defer mutex.Unlock()
		keptPaths = append(keptPaths, paths...)
		return err
	}))
	slices.Sort(keptPaths)
	keptPaths = slices.Compact(keptPaths)
	err = errors.Join(err, forEachNode(c.GetNodes(Gateway), func(node *Node) error { return node.Stop(ctx) }))
	err = errors.Join(err, forEachNode(c.GetNodes(identity.Storage), func(node *Node) error { return node.Stop(ctx) }))
	return keptPaths, errors.Join(err, c.detachKernelMounts(), os.WriteFile(c.getDownMarker(), nil, 0o644))
}

// unmountSaved returns the mounts that stay. It fails if the executor does not list its mounts.
func unmountSaved(ctx context.Context, socket string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, unmountTimeout)
	defer cancel()
	executor := client.New(socket)
	defer executor.Close()
	mounts, err := executor.ListMounts(ctx)
	keptPaths := make([]string, len(mounts))
	var group errgroup.Group
	group.SetLimit(16)
	for index, mount := range mounts {
		group.Go(func() error {
			if err := executor.Unmount(ctx, mount.Path, client.UnmountOptions{}); err != nil && !errors.Is(err, client.ErrNotFound) {
				keptPaths[index] = mount.Path
			}
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	return slices.DeleteFunc(keptPaths, func(path string) bool { return path == "" }), err
}

// listStoredMounts returns the directories of the mounts that a stopped executor will recover.
func listStoredMounts(dataDirectory string) (paths []string, err error) {
	directory := filepath.Join(dataDirectory, "state")
	if _, err := os.Stat(directory); errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	store, err := mountstore.Open(vfs.Default, directory)
	if err != nil {
		return nil, err
	}
	mounts, err := store.Load()
	for _, mount := range mounts {
		paths = append(paths, string(mount.Record.GetDirectory()))
	}
	return paths, errors.Join(err, store.Close())
}

// detachKernelMounts detaches the mounts that are inside an executor's data directory or are built from one.
func (c *Cluster) detachKernelMounts() error {
	prefix := filepath.Join(c.Directory, string(identity.Executor)+"-")
	isInsideDataDirectory := func(path string) bool {
		relativePath, ok := strings.CutPrefix(path, prefix)
		_, relativePath, _ = strings.Cut(relativePath, "/")
		return ok && strings.HasPrefix(relativePath, "data/")
	}
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		return !isInsideDataDirectory(mount.Mountpoint) && !isInsideDataDirectory(mount.Source), false
	})
	for _, mount := range slices.Backward(mounts) {
		// EINVAL and ENOENT: it went with its parent or a peer.
		unmountErr := unix.Unmount(mount.Mountpoint, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
		if unmountErr != nil && !errors.Is(unmountErr, unix.EINVAL) && !errors.Is(unmountErr, unix.ENOENT) {
			err = errors.Join(err, fmt.Errorf("unmount %q: %w", mount.Mountpoint, unmountErr))
		}
	}
	return err
}
