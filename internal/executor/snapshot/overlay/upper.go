package overlay

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/pool"
	"github.com/quillfern/snapws/internal/executor/snapshot/volume"
	"github.com/quillfern/snapws/internal/format/id"
)

// An upperStore holds the upper and work directories of a mount, and limits their size. It is a pool.Layer, or the volume.Volume of an earlier release.
type upperStore interface {
	OpenDirectory() (int, error)
	CreateMount() (int, error)
	GetPath() string
	WasMounted() bool
	PrepareRemount() error
	SetLimit(sizeLimit int64) error
	CheckIntegrity() error
	IsDeleted() bool
	MarkEnded()
	Delete()
	Close()
}

// getUpperPath returns the path of a mount's upper directory, of its link to the pool, or of its volume.
// With one name for all, a build without the pool fails to recover such a mount, and keeps it.
func (b *Backend) getUpperPath(mountID id.Mount) string { return b.getLinkPath(mountID.String()) }

func (b *Backend) getLinkPath(layerName string) string {
	return filepath.Join(b.mountsPath, layerName, "upper")
}

func (b *Backend) openPool(directory string, options pool.Options) (err error) {
	config := pool.Config{Directory: filepath.Join(directory, "pool"), Options: options, GetLinkPath: b.getLinkPath}
	for _, mountID := range b.state.InheritedIDs {
		config.InheritedNames = append(config.InheritedNames, mountID.String())
	}
	if b.pool, err = pool.Open(config); err != nil {
		return err
	}
	for _, mountID := range b.state.InheritedIDs {
		if imagePath := b.pool.FindImagePath(mountID.String()); imagePath != "" {
			b.flushers.AddInheritedMount(b.state.GetPath(mountID), imagePath)
		}
	}
	// Stored mounts must open also without a pool. Each new mount then tries to create it.
	if err := b.pool.Prepare(); err != nil && len(b.state.InheritedIDs) == 0 {
		return fmt.Errorf("%w: %w", ErrUnsupported, err)
	} else if err != nil {
		slog.Warn("new writable mounts fail until the pool can be created", "reason", err)
	}
	return os.RemoveAll(filepath.Join(directory, "volumes")) // It has the ended volumes of an earlier release.
}

func hasUpperLayer(spec snapshot.Spec) bool { return !spec.ReadOnly || spec.IsUpdatable }

// EraseFreedBlocks implements snapshot.Backend.
func (b *Backend) EraseFreedBlocks() (time.Time, error) {
	b.reaper.closePins()
	return b.pool.EraseFreedBlocks()
}

// createLayer sets m.store, with the limit under which spec.Changes are written. Those of a rebase have none: they
// were within the replaced mount's, and can take more blocks when they are written again. Those of a resume get a margin for that.
func (m *mount) createLayer(spec snapshot.Spec) error {
	layer, err := m.backend.pool.CreateLayer(m.id.String())
	if err != nil {
		return err
	}
	m.store = layer
	if spec.Replaces != nil || !spec.HasChanges() {
		return nil
	}
	return m.setExemptBytes(spec.ExemptBytes + snapshot.TransientBytesPerEntry*int64(len(spec.Changes)))
}

// createUpper creates the upper and work directories in parent, if they are missing.
func createUpper(parent int, spec snapshot.Spec) error {
	for _, name := range []string{"work", "upper"} {
		if err := unix.Mkdirat(parent, name, 0o700); errors.Is(err, fs.ErrExist) {
			continue
		} else if err != nil {
			return os.NewSyscallError("create the "+name+" directory", err)
		}
		if name == "upper" {
			return initializeUpper(parent, spec)
		}
	}
	return nil
}

// initializeUpper sets the owner and the mark that the overlay's root shows.
func initializeUpper(parent int, spec snapshot.Spec) error {
	upper, err := unix.Openat(parent, "upper", unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open the upper directory", err)
	}
	defer unix.Close(upper)
	if err := unix.Fchown(upper, int(spec.UID), int(spec.GID)); err != nil {
		return os.NewSyscallError("set the owner of the upper directory", err)
	}
	return snapshot.MarkMountRoot(upper)
}

// reopenStore returns nil for a mount whose upper directory is in its private directory.
func (b *Backend) reopenStore(mountID id.Mount) (store upperStore, _ error) {
	info, err := os.Lstat(b.getUpperPath(mountID))
	switch {
	case err != nil || info.IsDir():
	case info.Mode().IsRegular():
		store, err = volume.Open(b.getUpperPath(mountID), mountID.String())
	default:
		store, err = b.pool.ReopenLayer(mountID.String())
	}
	if err != nil {
		return nil, err
	}
	return store, nil
}

// mayHaveChanges reports whether the upper directory of a mount that is not open has entries, or cannot be examined.
func (b *Backend) mayHaveChanges(mountID id.Mount) bool {
	upper := b.getUpperPath(mountID)
	v, err := b.reopenStore(mountID)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist) || b.hasState(mountID)
	} else if v != nil {
		defer v.Close()
		parent, err := v.OpenDirectory()
		if err != nil {
			return true
		}
		defer unix.Close(parent)
		upper = snapshot.GetDescriptorPath(parent) + "/upper"
	}
	entries, _ := os.ReadDir(upper)
	return len(entries) > 0
}

// openUpper opens the upper directory. In a store it also creates it: a power loss drops it unless the run had synced something.
func (m *mount) openUpper(spec snapshot.Spec, isNew bool) (err error) {
	parent, path := m.backend.safeMounts, m.id.String()+"/upper"
	if m.store != nil {
		if parent, err = m.store.OpenDirectory(); err != nil {
			return err
		}
		defer unix.Close(parent)
		if err := createUpper(parent, spec); err != nil {
			return err
		}
		path = "upper"
	}
	if m.upper, err = unix.Openat(parent, path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err != nil {
		return os.NewSyscallError("open the upper directory", err)
	}
	directory := m.backend.state.GetPath(m.id)
	if !m.isReadOnly {
		m.recordAttachment(isNew)
		config := snapshot.FlusherConfig{Root: m.upper, StateDirectory: directory, IsNew: isNew}
		if layer, ok := m.store.(*pool.Layer); ok {
			config.PoolPath = layer.GetImagePath()
		}
		if m.flusher, err = m.backend.flushers.OpenFlusher(config); err != nil {
			return err
		}
	}
	m.scanner, err = snapshot.NewScanner(snapshot.ScannerConfig{
		Root: m.upper, Base: spec.Base, IsUpper: true, ProbeDirectory: directory, Flusher: m.flusher,
	})
	return err
}

// GetAttachments implements snapshot.Mount.
func (m *mount) GetAttachments() (initial, current string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.record.GetInitialAttachment(m.backend.state.GetPath(m.id)), snapshot.GetAttachment(m.backend.bootID, m.upper)
}

// recordAttachment updates m.record, which attach stores. If an earlier release stored none, only a surviving overlay
// or a volume that was always unmounted in order rules out a power loss.
func (m *mount) recordAttachment(isNew bool) {
	_, isIntact := m.backend.inherited[m.id]
	if v, isVolume := m.store.(*volume.Volume); isVolume {
		isIntact = !v.WasReplayed()
	}
	if isNew || m.record.UnattachedIn == m.backend.attachment || isIntact && m.record.Attachment == "" {
		m.record.Attachment = snapshot.GetAttachment(m.backend.bootID, m.upper)
	} else if m.record.Attachment == "" {
		m.record.Attachment = "unknown"
	}
}

// createOverlay calls create with the parent of the upper and work directories. Without a store, that is privateDirectory.
func (m *mount) createOverlay(privateDirectory int, create func(parent int) (int, error)) (int, error) {
	if m.store == nil {
		return create(privateDirectory)
	}
	base, path := m.upper, ".."
	if m.backend.layers.usesLoopDevices {
		// Older kernels need the store in this namespace, but only until the overlay has its own reference.
		mountPoint := filepath.Join(m.backend.state.GetPath(m.id), "store")
		if err := os.MkdirAll(mountPoint, 0o700); err != nil {
			return -1, err
		}
		attached, err := m.store.CreateMount()
		if err != nil {
			return -1, err
		}
		defer unix.Close(attached)
		if err := unix.MoveMount(attached, "", unix.AT_FDCWD, mountPoint, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
			return -1, os.NewSyscallError("attach the file system of an upper directory", err)
		}
		defer unix.Unmount(mountPoint, unix.MNT_DETACH) //nolint:errcheck // Open detaches any that remain.
		base, path = attached, m.store.GetPath()
	}
	parent, err := unix.Openat(base, path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, os.NewSyscallError("open the parent of the upper directory", err)
	}
	defer unix.Close(parent)
	return create(parent)
}

// setExemptBytes sets the store's limit to the mount's, plus byteCount. A mount without a limit keeps none.
func (m *mount) setExemptBytes(byteCount int64) error {
	if m.store == nil || m.sizeLimit == 0 {
		return nil
	}
	return m.store.SetLimit(m.sizeLimit + byteCount)
}
