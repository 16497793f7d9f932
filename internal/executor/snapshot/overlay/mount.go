package overlay

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/reads"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/failpoint"
)

// moveMountBeneath is MOVE_MOUNT_BENEATH, which Linux has since 6.5.
const moveMountBeneath = 0x200

type mount struct {
	backend *Backend
	id      id.Mount
	// isReadOnly says that the overlay has no upper layer.
	isReadOnly bool
	// isTargetReadOnly also covers an overlay whose upper layer is only for updates.
	isTargetReadOnly bool
	caller           snapshot.Credentials
	sizeLimit        int64
	base             snapshot.Base
	// flusher is nil for a mount without an upper layer.
	flusher *snapshot.Flusher
	// imageWatch is nil without a flusher, and for the overlay of an earlier process.
	imageWatch *imageWatch
	// lowerTables is set for Spec.BeforePublish.
	lowerTables []*inodeTable

	// mutex guards the remaining fields.
	mutex  sync.Mutex
	record record
	// target is nil after the mount has ended.
	target *snapshot.Target
	// pin is a detached clone of the mount. It does not make the mount busy, but it keeps the superblock,
	// so that its device number is not reused and its teardown does not run inside umount(2).
	pin int
	// holds are those of the overlay's layers, or of an inherited overlay itself.
	holds   holds
	device  uint64
	upper   int
	scanner *snapshot.Scanner
	// store is nil if the upper directory is in the private directory: it is unused, or an earlier release created it without a size limit.
	store upperStore
	// remounted is closed when the last remount to read-only has finished.
	remounted chan struct{}
}

func (b *Backend) newMount(spec snapshot.Spec, target *snapshot.Target) *mount {
	return &mount{
		backend: b, id: spec.ID, isReadOnly: !hasUpperLayer(spec), isTargetReadOnly: spec.ReadOnly, caller: spec.Caller,
		sizeLimit: spec.SizeLimit, base: spec.Base, target: target, pin: -1, upper: -1,
	}
}

func (m *mount) create(ctx context.Context, spec snapshot.Spec) error {
	replaced, _ := spec.Replaces.(*mount)
	m.record.IsPending = true
	directory, err := m.backend.createDirectory(spec, m.record)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	if hasUpperLayer(spec) {
		if err := m.createLayer(spec); err != nil {
			return err
		}
	}
	if err := m.openUpper(spec, true); err != nil {
		return err
	}
	overlay, err := m.createOverlay(directory, func(parent int) (int, error) { return m.createOverlayWithChanges(ctx, spec, parent) })
	if err != nil && m.store != nil && m.store.CheckIntegrity() != nil {
		return apierror.New(apierror.NoSpace, "the executor's disk was full or failed while the mount's files were written: %s", err.Error())
	} else if err != nil {
		return err
	}
	if err := m.setExemptBytes(spec.ExemptBytes); err != nil {
		return m.closeOverlay(overlay, err)
	}
	if spec.BeforePublish != nil {
		listLowerPaths := newPathLookup(m.lowerTables, func(path string) uint64 { return getInodeNumber(overlay, path) })
		spec.BeforePublish(overlay, reads.Layers{Upper: m.upper, ListLowerPaths: listLowerPaths})
	}
	if failpoint.Reach("overlay.publish"); replaced != nil {
		err = replaced.end(ctx, nil, spec.CheckReplaced, func() error { return m.replace(replaced, overlay, directory) })
	} else {
		m.record.IsPending, m.record.UnattachedIn = false, m.backend.attachment
		// Recovery deletes a pending mount, so the record must be durable before the mount is acknowledged.
		err = m.attach(spec.Caller, overlay, directory, true)
	}
	return m.closeOverlay(overlay, err)
}

// closeOverlay closes the descriptor of a new overlay, which would keep it busy. After a failure that destroys the overlay.
func (m *mount) closeOverlay(overlay int, err error) error {
	if err != nil {
		m.backend.background.closeOverlay(overlay, m.holds.acquire()...)
		return err
	}
	return unix.Close(overlay)
}

// attach claims the target, stores the record and publishes the overlay.
func (m *mount) attach(caller snapshot.Credentials, overlay, directory int, syncsRecord bool) error {
	m.record.Device = m.backend.getBootDevice(overlay)
	m.record.restoreMountPointMode(m.target)
	mountPoint, isCreated, err := m.target.Claim(caller)
	if err != nil {
		return err
	}
	defer unix.Close(mountPoint)
	var stat unix.Stat_t
	if m.record.IsTargetCreated = m.record.IsTargetCreated || isCreated; !m.record.IsTargetCreated && unix.Fstat(mountPoint, &stat) == nil {
		m.record.Covered = snapshot.CoveredDirectory{Inode: stat.Ino, Mode: stat.Mode &^ unix.S_IFMT}
	}
	if err = writeRecord(directory, m.record); err == nil && syncsRecord {
		err = os.NewSyscallError("fsync", unix.Fsync(directory))
	}
	if err == nil {
		err = m.moveOnto(overlay, mountPoint, "", 0)
	}
	if err == nil {
		snapshot.SetCoveredMode(mountPoint)
		m.markAttached(directory)
	} else if isCreated {
		m.target.RemoveDirectory()
	}
	return err
}

// markAttached needs no sync: the power loss that drops this write also ends the attachment that the record names.
func (m *mount) markAttached(directory int) {
	if m.record.UnattachedIn != "" {
		m.record.UnattachedIn = ""
		if err := writeRecord(directory, m.record); err != nil {
			slog.Warn("cannot record that a mount is attached", "path", m.target.Path, "error", err)
		}
	}
}

// moveOnto attaches overlay at name in parent, or at parent itself if name is empty. That cannot be undone, so an error means that it did not happen.
func (m *mount) moveOnto(overlay, parent int, name string, flags int) (err error) {
	if m.device, _, err = statRoot(overlay, ""); err != nil {
		return err
	}
	failpoint.Reach("overlay.before-move")
	if err := unix.MoveMount(overlay, "", parent, name, flags|unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH); err != nil {
		return snapshot.NewPathError("mount at", m.target.Path, err)
	}
	if m.pin, err = cloneMount(overlay); err != nil { // Before Linux 6.15, only an attached mount can be cloned.
		slog.Warn("a mount has no pin until it is unmounted or rebased", "path", m.target.Path, "error", err)
	}
	return nil
}

// acquirePin sets m.pin, unless it is set.
func (m *mount) acquirePin() error {
	if m.pin >= 0 {
		return nil
	}
	root, err := m.openRoot()
	if err != nil {
		return err
	}
	defer unix.Close(root)
	m.pin, err = cloneMount(root)
	return err
}

// replace ends replaced on disk, and then swaps the two mounts.
func (m *mount) replace(replaced *mount, overlay, directory int) error {
	m.record.IsPending, m.record.Replaces, m.record.Device = false, replaced.id, m.backend.getBootDevice(overlay)
	m.record.IsTargetCreated, m.record.Covered = replaced.record.IsTargetCreated, replaced.record.Covered
	err := writeRecord(directory, m.record)
	if err == nil {
		err = os.NewSyscallError("fsync", unix.Fsync(directory))
	}
	if err == nil {
		err = m.swap(overlay)
	}
	if err != nil {
		return errors.Join(err, writeRecord(directory, record{IsPending: true}), replaced.restoreTarget())
	}
	return nil
}

// swap puts overlay in the place of the mount at the target. After an error, overlay is not visible there.
// No step after the first change needs a new descriptor.
func (m *mount) swap(overlay int) error {
	top, err := m.target.Open()
	if err != nil {
		return snapshot.NewPathError("open", m.target.Path, err)
	}
	defer unix.Close(top)
	err = m.moveOnto(overlay, top, "", failpoint.Override("overlay.move-beneath-flag", moveMountBeneath))
	isBeneath := err == nil
	if !isBeneath && !errors.Is(err, unix.EINVAL) {
		return err
	}
	if err := detachRoot(top, m.target.Path); err != nil {
		// A mount cannot be detached from beneath another. It must take no writes once that one is gone.
		return errors.Join(err, setReadOnly(overlay, true))
	} else if isBeneath {
		return nil
	}
	// Without MOVE_MOUNT_BENEATH, the mount point shows for a moment. It keeps snapshot.CoveredMode.
	return m.moveOnto(overlay, m.target.Parent, m.target.Name, 0)
}

// restoreTarget attaches the pin if a failed swap has left the mount point uncovered.
func (m *mount) restoreTarget() error {
	device, _, err := statRoot(m.target.Parent, m.target.Name)
	if err != nil || device == m.device {
		return err
	}
	pin := endedPin{descriptor: m.pin, remounted: m.remounted}
	if err = setReadOnly(m.pin, m.isTargetReadOnly); err == nil {
		err = m.moveOnto(m.pin, m.target.Parent, m.target.Name, 0)
	}
	if err != nil {
		return err
	}
	return pin.close()
}

func (m *mount) resume(spec snapshot.Spec) (err error) {
	if m.record, err = m.backend.readRecord(m.id); err != nil {
		return err
	}
	if m.store, err = m.backend.reopenStore(m.id); err != nil {
		return err
	}
	if err := m.openUpper(spec, false); err != nil {
		return err
	}
	directory, err := unix.Open(m.backend.state.GetPath(m.id), unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open the private directory", err)
	}
	defer unix.Close(directory)
	device, birth, err := statRoot(m.target.Parent, m.target.Name)
	inherited, isAttached := m.backend.inherited[m.id]
	if isAttached && (err != nil || device != inherited.device) {
		// A second overlay on the same upper directory would corrupt both.
		if root, err := openDevice(inherited.path, inherited.device); err == nil {
			unix.Close(root)
			return apierror.New(apierror.Busy, "another program has moved or bind-mounted it to %q: move it back, or unmount that", inherited.path)
		} else if !isMissingMountError(err) {
			return err
		}
		isAttached = false
	}
	if isAttached {
		if _, upperBirth, err := statRoot(m.upper, ""); err != nil || upperBirth != birth || m.store != nil && !m.store.WasMounted() {
			return errors.New("the data directory was replaced while the mount was in use, so its changes are out of the executor's reach: " +
				"copy what you need out of the mount, then discard it")
		}
		m.device = device
		if err := m.adoptTarget(); err != nil {
			return err
		}
		m.checkInheritedImages()
		if m.markAttached(directory); !spec.HasDeadLower {
			return m.setExemptBytes(spec.ExemptBytes)
		}
		// The FUSE server died with the earlier process. As far as possible, keep the old overlay off the upper directory.
		_ = m.freeze()
		m.releasePin()
	} else if err := m.checkLostOverlay(); err != nil {
		return err
	}
	if m.store != nil {
		if err := m.store.PrepareRemount(); err != nil {
			return err
		}
	}
	overlay, err := m.createOverlay(directory, func(parent int) (int, error) {
		_ = unix.Mkdirat(parent, "work", 0o700) // It exists, unless a power loss dropped it.
		return m.createOverlayOnBase(spec, parent)
	})
	if err != nil {
		return err
	}
	if err := m.setExemptBytes(spec.ExemptBytes); err != nil {
		return m.closeOverlay(overlay, err)
	}
	if isAttached {
		err = m.swap(overlay)
	} else if err = unblockMountPoint(m.target); err == nil {
		if err = m.attach(spec.Caller, overlay, directory, false); err != nil {
			blockMountPoint(m.target)
		}
	}
	if err == nil {
		spec.Base.MarkRemounted()
	}
	return m.closeOverlay(overlay, err)
}

// adoptTarget pins the overlay of an earlier process, and makes it writable again if that process died during an unmount.
func (m *mount) adoptTarget() error {
	root, err := m.openRoot()
	if err != nil {
		return err
	}
	defer unix.Close(root)
	if !m.base.GetDeviceServer().IsZero() {
		m.holds = m.backend.layers.holdMount.holdInherited(root)
	}
	if err := setReadOnly(root, m.isTargetReadOnly); err != nil {
		return err
	}
	if m.pin, err = cloneMount(root); err != nil || m.isReadOnly {
		return err
	}
	return reconfigure(m.pin, "rw")
}

// statRoot returns a directory's device number and birth time. An overlay's root has the birth time of its upper directory.
func statRoot(parent int, name string) (device uint64, birth unix.StatxTimestamp, err error) {
	var stat unix.Statx_t
	// AT_STATX_DONT_SYNC keeps the call away from a FUSE layer, which may be dead.
	err = unix.Statx(parent, name, unix.AT_EMPTY_PATH|unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, unix.STATX_BTIME, &stat)
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Btime, os.NewSyscallError("statx", err)
}

// openDevice opens the directory at path. Its error satisfies isMissingMountError if path leads to no directory on device.
func openDevice(path string, device uint64) (int, error) {
	target := &snapshot.Target{Path: path}
	root, err := target.Open()
	if err != nil {
		return -1, target.NewOpenError(err)
	}
	actual, _, err := statRoot(root, "")
	if err == nil && actual != device {
		err = target.NewMissingError()
	}
	if err != nil {
		unix.Close(root)
		return -1, err
	}
	return root, nil
}

func isMissingMountError(err error) bool { return apierror.HasCode(err, apierror.NotFound) }

// openRoot opens the mount at the target, also if an ancestor was renamed.
func (m *mount) openRoot() (int, error) { return openDevice(m.target.GetCurrentPath(), m.device) }

// detachDevice detaches the mount at path, if it is a mount of device.
func detachDevice(path string, device uint64) error {
	root, err := openDevice(path, device)
	if isMissingMountError(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer unix.Close(root)
	return detachRoot(root, path)
}

// detachRoot detaches the mount that root is open on.
func detachRoot(root int, path string) error {
	if err := unix.Unmount(snapshot.GetDescriptorPath(root), unix.MNT_DETACH); err != nil {
		return snapshot.NewPathError("unmount", path, err)
	}
	return nil
}

// checkUpper returns an error unless the upper directory still exists.
func (m *mount) checkUpper() error {
	if m.target == nil {
		return apierror.New(apierror.NotFound, "mount %s has ended", m.id)
	}
	var stat unix.Stat_t
	if err := unix.Fstat(m.upper, &stat); err != nil {
		return os.NewSyscallError("examine the upper directory", err)
	} else if stat.Nlink == 0 || m.store != nil && m.store.IsDeleted() {
		return apierror.New(apierror.NotFound, "the changes of %q were deleted from the executor's data directory", m.target.Path)
	}
	return nil
}

// checkPublished is checkAttached for a mount whose store must not have failed.
func (m *mount) checkPublished() error {
	if err := m.checkAttached(); err != nil || m.store == nil {
		return err
	}
	return m.store.CheckIntegrity()
}

// checkAttached returns an error unless the target's path leads to this mount.
func (m *mount) checkAttached() error {
	if err := m.checkUpper(); err != nil {
		return err
	}
	root, err := openDevice(m.target.Path, m.device)
	if err != nil {
		return err
	}
	return unix.Close(root)
}

// Capture implements snapshot.Mount.
func (m *mount) Capture(ctx context.Context, options snapshot.CaptureOptions) (*snapshot.Capture, error) {
	m.checkImages()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if options.AcceptsLostWrites {
		return snapshot.CaptureWhilePublished(ctx, m.scanner, options, m.checkAttached)
	}
	return snapshot.CaptureWhilePublished(ctx, m.scanner, options, m.checkPublished)
}

// CheckIntegrity implements snapshot.Mount.
func (m *mount) CheckIntegrity() error {
	m.checkImages()
	return m.flusher.CheckIntegrity()
}

// RecordRenames implements snapshot.Mount.
func (m *mount) RecordRenames(hasGap bool) { m.scanner.RecordRenames(hasGap) }

// OwnsDirectory implements snapshot.Mount. The device is set before the mount is returned.
func (m *mount) OwnsDirectory(directory snapshot.FileID) bool { return directory.Device == m.device }
