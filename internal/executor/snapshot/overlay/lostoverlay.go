package overlay

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot/usage"
	"github.com/quillfern/snapws/internal/format/id"
)

// A bootDevice is a device number, which has a meaning only during its boot.
type bootDevice struct {
	BootID string `json:"boot_id"`
	Number uint64 `json:"number"`
}

func (b *Backend) getBootDevice(overlay int) bootDevice {
	number, _, _ := statRoot(overlay, "") // adopt reports the error.
	return bootDevice{b.bootID, number}
}

// checkLostOverlay returns busy if another program has unmounted the previous overlay, and a process is still inside it.
// A second overlay on that upper directory would miss the files that this process creates.
func (m *mount) checkLostOverlay() error {
	if m.record.Device.BootID != m.backend.bootID {
		return nil
	}
	_, birth, err := statRoot(m.upper, "")
	if err != nil {
		return err
	}
	return usage.CheckLostMount(m.record.Device.Number, birth)
}

func (b *Backend) getExposedPath(mountID id.Mount) string {
	return filepath.Join(b.state.GetPath(mountID), "changes")
}

// ExposeChanges implements snapshot.Backend. It attaches the upper directory read-only, which also keeps fstrim --all from its file system.
func (b *Backend) ExposeChanges(mountID id.Mount, _ string) (string, error) {
	path := b.getExposedPath(mountID)
	if isMounted, _ := mountinfo.Mounted(path); isMounted { // The path does not exist at the first call.
		return path, nil
	}
	store, err := b.reopenStore(mountID)
	if store == nil {
		return b.getUpperPath(mountID), err
	}
	defer store.Close()
	// Before Linux 6.15, only an attached mount can be cloned. The clone then takes its place.
	root, err := store.CreateMount()
	if err != nil {
		return "", err
	}
	defer unix.Close(root)
	if err := cmp.Or(os.MkdirAll(path, 0o700), setReadOnly(root, true), attachAt(root, path)); err != nil {
		return "", err
	}
	upper, err := unix.OpenTree(root, store.GetPath()+"/upper", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err == nil {
		defer unix.Close(upper)
	}
	if err := errors.Join(os.NewSyscallError("open_tree", err), detachRoot(root, path)); err != nil {
		return "", err
	}
	return path, attachAt(upper, path)
}

func attachAt(mount int, path string) error {
	return os.NewSyscallError("move_mount", unix.MoveMount(mount, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

// hideChanges undoes ExposeChanges, if that was called.
func (b *Backend) hideChanges(mountID id.Mount) {
	_ = unix.Unmount(b.getExposedPath(mountID), unix.MNT_DETACH) // Open detaches one that remains.
}
