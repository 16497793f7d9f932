package overlay

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/volume"
	"github.com/quillfern/snapws/internal/format/id"
)

// getUpperPath returns the path of a mount's upper directory, or of the image of the volume that holds it.
// With one name for both, a build without volumes fails to recover such a mount, and keeps it.
func (b *Backend) getUpperPath(mountID id.Mount) string {
	return filepath.Join(b.state.GetPath(mountID), "upper")
}

func hasUpperLayer(spec snapshot.Spec) bool { return !spec.ReadOnly || spec.IsUpdatable }

func needsVolume(spec snapshot.Spec) bool { return spec.SizeLimit > 0 && hasUpperLayer(spec) }

// PrepareSizeLimits implements snapshot.Backend.
func (b *Backend) PrepareSizeLimits(defaultSizeLimit int64) error {
	return b.volumes.Prepare(defaultSizeLimit)
}

// GuardAllocation implements snapshot.Backend.
func (b *Backend) GuardAllocation(byteCount int64, allocate func() error) error {
	return b.volumes.GuardAllocation(byteCount, allocate)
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

// reopenVolume returns nil for a mount without a size limit.
func (b *Backend) reopenVolume(mountID id.Mount) (*volume.Volume, error) {
	if info, err := os.Lstat(b.getUpperPath(mountID)); err != nil || info.IsDir() {
		return nil, err
	}
	return b.volumes.Reopen(b.getUpperPath(mountID))
}

// mayHaveChanges reports whether the upper directory of a mount that is not open has entries, or cannot be examined.
func (b *Backend) mayHaveChanges(mountID id.Mount) bool {
	upper := b.getUpperPath(mountID)
	v, err := b.reopenVolume(mountID)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist) || b.hasState(mountID)
	} else if v != nil {
		defer v.Close()
		parent, err := v.OpenRunDirectory(mountID.String())
		if err != nil {
			return true
		}
		defer unix.Close(parent)
		upper = snapshot.GetDescriptorPath(parent) + "/upper"
	}
	entries, _ := os.ReadDir(upper)
	return len(entries) > 0
}

// openUpper opens the upper directory. In a volume it also creates it: a power loss drops it unless the run had synced something.
func (m *mount) openUpper(spec snapshot.Spec, isNew bool) (err error) {
	parent, path := m.backend.safeMounts, m.id.String()+"/upper"
	if m.volume != nil {
		if parent, err = m.volume.OpenRunDirectory(m.id.String()); err != nil {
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
		config := snapshot.FlusherConfig{Root: m.upper, StateDirectory: directory, IsNew: isNew}
		if v := m.volume; v != nil {
			config.OwnsFileSystem, config.WrapFlush = true, func(_ int, flush func() error) error { return v.GuardFlush(flush) }
		}
		if m.flusher, err = m.backend.flushers.OpenFlusher(config); err != nil {
			return err
		}
	}
	m.scanner, err = snapshot.NewScanner(snapshot.ScannerConfig{
		Root: m.upper, Base: spec.Base, IsUpper: true, ProbeDirectory: directory, Flusher: m.flusher, LossIntervals: m.findLossIntervals(isNew),
		TornFilesDirectory: directory,
	})
	return err
}

// findLossIntervals returns ScannerConfig.LossIntervals. It updates m.record, which attach stores.
func (m *mount) findLossIntervals(isNew bool) []snapshot.LossInterval {
	if m.volume != nil {
		return append(m.record.ListLossIntervals(), snapshot.LossInterval{EndNanos: m.volume.ReplayNanos})
	}
	if _, isMounted := m.backend.inherited[m.id]; !isMounted && !m.isReadOnly {
		attachment := snapshot.GetAttachment(m.backend.bootID, m.upper)
		if !isNew && attachment != m.record.Attachment {
			m.record.AddRestart(m.upper, m.backend.state.GetPath(m.id))
		}
		m.record.Attachment = attachment
	}
	return m.record.ListLossIntervals()
}

// createOverlay calls create with the parent of the upper and work directories. Without a volume, that is privateDirectory.
func (m *mount) createOverlay(privateDirectory int, create func(parent int) (int, error)) (int, error) {
	if m.volume == nil {
		return create(privateDirectory)
	}
	base, path := m.upper, ".."
	if m.backend.layers.usesLoopDevices {
		// Older kernels need the volume in this namespace, but only until the overlay has its own reference.
		mountPoint := filepath.Join(m.backend.state.GetPath(m.id), "volume")
		if err := os.MkdirAll(mountPoint, 0o700); err != nil {
			return -1, err
		}
		attached, err := m.volume.CreateMount()
		if err != nil {
			return -1, err
		}
		defer unix.Close(attached)
		if err := unix.MoveMount(attached, "", unix.AT_FDCWD, mountPoint, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
			return -1, os.NewSyscallError("attach a volume", err)
		}
		defer unix.Unmount(mountPoint, unix.MNT_DETACH) //nolint:errcheck // Open detaches any that remain.
		base, path = attached, volume.GetRunPath(m.id.String())
	}
	parent, err := unix.Openat(base, path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, os.NewSyscallError("open the parent of the upper directory", err)
	}
	defer unix.Close(parent)
	return create(parent)
}

func (m *mount) applySizeLimit(spec snapshot.Spec) error {
	if m.volume == nil {
		return nil
	}
	return m.volume.SetLimit(spec.SizeLimit + spec.ExemptBytes)
}
