package overlay

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/platform/mountapi"
)

// createOverlayWithChanges is createOverlayOnBase for a new upper directory, which receives spec.Changes.
func (m *mount) createOverlayWithChanges(ctx context.Context, spec snapshot.Spec, directory int) (int, error) {
	b := m.backend
	if !spec.HasChanges() {
		return m.createOverlayOnBase(spec, directory)
	}
	writable := spec
	writable.ReadOnly = !hasUpperLayer(spec)
	overlay, err := m.createOverlayOnBase(writable, directory)
	if err != nil {
		return -1, err
	}
	if err = snapshot.WriteChanges(ctx, overlay, spec); err == nil && spec.ReadOnly {
		err = setReadOnly(overlay, true)
	}
	if err == nil {
		// The changes may have been on disk in the replaced mount, so they must be in this one.
		err = snapshot.FlushNewTree(m.upper, directory)
	}
	if err != nil {
		b.background.closeOverlay(overlay, m.holds.acquire()...)
		return -1, err
	}
	return overlay, nil
}

// createOverlayOnBase returns a detached overlay of the private directory of spec on its base.
func (m *mount) createOverlayOnBase(spec snapshot.Spec, directory int) (int, error) {
	b := m.backend
	layers, err := b.layers.acquireLayers(spec.Base, false)
	if err != nil {
		return -1, err
	}
	layers = b.layers.addIndexLayer(layers, spec.Base, owner{spec.UID, spec.GID})
	defer b.layers.release(layers...)
	for _, l := range layers {
		m.holds = append(m.holds, l.holds.acquire()...)
	}
	if err := m.watchImages(layers); err != nil {
		return -1, err
	}
	if spec.BeforePublish != nil {
		m.lowerTables = nil
		for _, l := range layers {
			m.lowerTables = append(m.lowerTables, l.table)
		}
	}
	return b.stackOnLayers(spec, directory, layers)
}

func (b *Backend) stackOnLayers(spec snapshot.Spec, directory int, layers []*layer, extraOptions ...string) (int, error) {
	fileOwner := owner{spec.UID, spec.GID}
	lowers := make([]int, len(layers))
	for index, l := range layers {
		if lowers[index] = l.mount; fileOwner == (owner{}) && !b.layers.usesLoopDevices {
			continue
		}
		lower, err := b.layers.openMount(l)
		if err != nil {
			return -1, err
		}
		defer b.background.closeMount(lower, l.holds.acquire()...)
		if err := b.mapOwner(lower, fileOwner); err != nil {
			return -1, err
		}
		lowers[index] = lower
	}
	return b.stackOverlay(spec, directory, lowers, layers[0].isCompact, extraOptions...)
}

// mapOwner makes a mount that was never attached show the files of user and group 0 as fileOwner's.
func (b *Backend) mapOwner(mount int, fileOwner owner) (err error) {
	if fileOwner == (owner{}) {
		return nil
	}
	b.namespaceMutex.Lock()
	defer b.namespaceMutex.Unlock()
	namespace, ok := b.namespaces.Get(fileOwner)
	if !ok {
		if namespace, err = createUserNamespace(fileOwner); err != nil {
			return err
		}
		b.namespaces.Add(fileOwner, namespace)
	}
	attributes := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_IDMAP, Userns_fd: uint64(namespace.Fd())}
	return os.NewSyscallError("map the owner of a layer", unix.MountSetattr(mount, "", unix.AT_EMPTY_PATH, &attributes))
}

// stackOverlay takes the mounts of the lower layers, lowest first.
func (b *Backend) stackOverlay(spec snapshot.Spec, directory int, lowers []int, hasCompactBase bool, extraOptions ...string) (int, error) {
	directoryPath := snapshot.GetDescriptorPath(directory)
	var lowerPaths []string
	options, attributes := []string{"source=" + b.getSource(spec.ID), "xino=on"}, mountapi.SafeAttributes
	if spec.ReadOnly {
		attributes |= unix.MOUNT_ATTR_RDONLY
	}
	if !hasUpperLayer(spec) {
		// The empty upper directory still gives the root its owner and mode.
		lowerPaths = append(lowerPaths, directoryPath+"/upper")
	} else {
		options = append(options, "upperdir="+directoryPath+"/upper", "workdir="+directoryPath+"/work", "redirect_dir=on", "metacopy=on", "index=off")
		options = append(options, extraOptions...)
	}
	var paddingMounts []int
	if hasCompactBase {
		lowerPaths = append(lowerPaths, snapshot.GetDescriptorPath(lowers[0])+"/"+erofs.EmptyDirectory)
		var err error
		if paddingMounts, err = b.padding.getMounts(len(lowerPaths)); err != nil {
			return -1, err
		}
	}
	for index, lower := range slices.Backward(lowers) {
		if b.layers.usesLoopDevices {
			// Older kernels need the layer in this namespace, but only until the overlay has its own reference.
			path := filepath.Join(b.state.GetPath(spec.ID), fmt.Sprint("lower", index))
			if err := os.MkdirAll(path, 0o700); err != nil {
				return -1, err
			}
			if err := unix.MoveMount(lower, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
				return -1, os.NewSyscallError("attach a layer", err)
			}
			defer unix.Unmount(path, unix.MNT_DETACH) //nolint:errcheck // Open detaches any that remain.
		}
		lowerPaths = append(lowerPaths, snapshot.GetDescriptorPath(lower))
	}
	if hasCompactBase {
		lowerPaths[len(lowerPaths)-1] += "/" + erofs.ContentDirectory
		for _, path := range lowerPaths {
			options = append(options, "lowerdir+="+path)
		}
	} else {
		options = append(options, "lowerdir="+strings.Join(lowerPaths, ":"))
	}
	overlay, err := mountapi.CreateMountWithDescriptors("overlay", options, "lowerdir+", paddingMounts, attributes)
	// The kernel only logs that it cannot create its work directory, and makes the overlay read-only.
	var status unix.Statfs_t
	if err == nil && !spec.ReadOnly && unix.Fstatfs(overlay, &status) == nil && status.Flags&unix.ST_RDONLY != 0 {
		b.background.closeOverlay(overlay)
		return -1, apierror.New(apierror.NoSpace, "the file system of %q has no free inode or block for an overlay's work directory", b.mountsPath)
	}
	return overlay, err
}
