package overlay

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/lazyfs"
)

// createOverlay returns a detached overlay of the private directory of spec on its base.
func (b *Backend) createOverlay(spec snapshot.Spec, directory int) (int, error) {
	if spec.Lazy {
		lower, err := lazyfs.Serve(spec, func(options []string) (int, error) {
			return createMount("fuse", append(options, "source="+b.getSource(spec.ID)), safeAttributes, runDirectly)
		})
		if err != nil {
			return -1, err
		}
		defer b.background.closeMount(lower)
		return b.stackOverlay(spec, directory, []int{lower}, b.isVolatile)
	}
	layers, err := b.layers.acquireLayers(spec.Base)
	if err != nil {
		return -1, err
	}
	defer b.layers.release(layers...)
	return b.stackOnLayers(spec, directory, layers, b.isVolatile)
}

func (b *Backend) stackOnLayers(spec snapshot.Spec, directory int, layers []*layer, isVolatile bool) (int, error) {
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
		defer b.background.closeMount(lower)
		if err := b.mapOwner(lower, fileOwner); err != nil {
			return -1, err
		}
		lowers[index] = lower
	}
	return b.stackOverlay(spec, directory, lowers, isVolatile)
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
func (b *Backend) stackOverlay(spec snapshot.Spec, directory int, lowers []int, isVolatile bool) (int, error) {
	directoryPath := snapshot.GetDescriptorPath(directory)
	var lowerPaths []string
	options, attributes := []string{"source=" + b.getSource(spec.ID), "xino=on"}, safeAttributes
	if spec.ReadOnly {
		// The empty upper directory still gives the root its owner and mode.
		lowerPaths, attributes = append(lowerPaths, directoryPath+"/upper"), attributes|unix.MOUNT_ATTR_RDONLY
	} else {
		options = append(options, "upperdir="+directoryPath+"/upper", "workdir="+directoryPath+"/work", "redirect_dir=on", "metacopy=on", "index=off")
		if isVolatile {
			options = append(options, "volatile")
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
	run := runDirectly
	if spec.Lazy {
		run = lazyfs.RunWithoutDevices
	}
	return createMount("overlay", append(options, "lowerdir="+strings.Join(lowerPaths, ":")), attributes, run)
}
