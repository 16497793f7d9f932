package plaincopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/usage"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/durable"
)

type mount struct {
	backend *Backend
	id      id.Mount

	isReadOnly bool
	flusher    *snapshot.Flusher
	rootID     snapshot.FileID

	// mutex guards the remaining fields.
	mutex  sync.Mutex
	record record
	// target is nil after the mount has ended.
	target          *snapshot.Target
	root            int
	scanner         *snapshot.Scanner
	baseDirectories snapshot.BaseDirectories
}

func (m *mount) create(ctx context.Context, spec snapshot.Spec) error {
	m.isReadOnly = spec.ReadOnly
	replaced, _ := spec.Replaces.(*mount)
	if replaced != nil {
		replaced.mutex.Lock()
		m.record.Covered, m.record.Replaces = replaced.record.Covered, replaced.id
		err := replaced.checkUnused(ctx)
		replaced.mutex.Unlock()
		if err != nil {
			return err
		}
	} else if err := m.claimTarget(spec.Caller); err != nil {
		return err
	}
	if err := m.populate(ctx, spec); err != nil {
		return err
	}
	if replaced == nil {
		if err := m.target.CreateMark(); err != nil {
			return err
		}
		if err := m.rename(getScratchName(m.id), m.target.Name); err != nil { // Renaming replaces only an empty directory.
			return err
		}
		// Recovery deletes a scratch directory, and the run's fsync or fdatasync may not persist the rename.
		if snapshot.OrdersMetadata(m.root) {
			return m.syncParent()
		}
		return m.flusher.SyncFileSystem()
	}
	return replaced.end(ctx, nil, spec.CheckReplaced, func() error {
		err := m.publish(getScratchName(m.id))
		if err == nil {
			_ = m.flusher.SyncFileSystem() // The rename cannot be undone now, and should be on disk before the old copy is deleted.
		}
		return err
	})
}

// claimTarget checks the target, and leaves it as it was.
func (m *mount) claimTarget(caller snapshot.Credentials) error {
	directory, isCreated, err := m.target.Claim(caller)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	if isCreated {
		m.target.RemoveDirectory()
		return nil
	}
	var stat unix.Statx_t
	if err := unix.Statx(directory, "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS, &stat); err != nil {
		return os.NewSyscallError("statx", err)
	}
	if stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return apierror.New(apierror.InvalidArgument, "the copy backend cannot replace the mount point %q: use a directory below it", m.target.Path)
	}
	m.record.Covered = &ownership{UID: stat.Uid, GID: stat.Gid, Mode: uint32(stat.Mode) &^ unix.S_IFMT}
	return nil
}

func (m *mount) populate(ctx context.Context, spec snapshot.Spec) error {
	err := unix.Mkdirat(m.target.Parent, getScratchName(m.id), 0o700)
	if err == nil {
		err = m.openRoot(getScratchName(m.id), spec)
	}
	var stat unix.Stat_t
	if err == nil {
		err = unix.Fstat(m.root, &stat)
	}
	if err == nil && int(stat.Uid) != os.Geteuid() {
		err = unix.EPERM // Another user swapped the directory.
	}
	if err == nil {
		err = errors.Join(snapshot.ClearInheritance(m.root), snapshot.MarkMountRoot(m.root), unix.Fchown(m.root, -1, os.Getegid()))
	}
	if err == nil {
		m.record.Identity, err = snapshot.GetIdentity(m.root, "")
	}
	if err != nil {
		return snapshot.NewPathError("create a directory beside", m.target.Path, err)
	}
	if err := m.backend.writeRecord(m.id, m.record); err != nil {
		return err
	}
	if spec.BeforeCopy != nil {
		spec.BeforeCopy(filepath.Join(filepath.Dir(m.target.Path), getScratchName(m.id)))
	}
	flush, err := m.scanner.Populate(ctx, spec)
	if err != nil {
		return err
	}
	if err := m.saveBaseDirectories(spec); err != nil {
		return err
	}
	owner := ownership{UID: spec.UID, GID: spec.GID, Mode: 0o700}
	if spec.ReadOnly {
		owner.Mode = 0o500
	}
	if err := owner.apply(m.root); err != nil {
		return snapshot.NewPathError("set the owner of", m.target.Path, err)
	}
	return flush()
}

func (o ownership) apply(directory int) error {
	return errors.Join(unix.Fchown(directory, int(o.UID), int(o.GID)), unix.Fchmod(directory, o.Mode))
}

func openDirectory(parent int, name string) (int, error) {
	return unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
}

func (m *mount) openRoot(name string, spec snapshot.Spec) (err error) {
	var stat unix.Stat_t
	if m.root, err = openDirectory(m.target.Parent, name); err == nil {
		err = errors.Join(unix.Fstat(m.root, &stat), m.openFlusher(name == getScratchName(m.id)))
	}
	if err == nil {
		m.rootID = snapshot.FileID{Device: stat.Dev, Inode: stat.Ino}
		m.scanner, err = snapshot.NewScanner(snapshot.ScannerConfig{
			Root: m.root, Base: spec.Base, Owner: spec.GetOwner(), Flusher: m.flusher,
		})
	}
	return err
}

func (m *mount) resume(ctx context.Context, spec snapshot.Spec) error {
	m.isReadOnly = spec.ReadOnly
	if m.hasName(getHiddenName(m.id)) {
		if err := m.publish(getHiddenName(m.id)); err != nil {
			return err
		}
	}
	m.removeStrayPlaceholders()
	if m.record.UnsyncedBoot != "" && m.record.UnsyncedBoot != m.backend.bootID {
		return errors.New("the machine stopped before the snapshot was on disk, so lost data cannot be told from changes: " +
			"copy what you need out of the directory, then discard the mount")
	}
	err := m.openRoot(m.target.Name, spec)
	if identity, _ := snapshot.GetIdentity(m.root, ""); errors.Is(err, unix.ENOENT) || err == nil && identity != m.record.Identity {
		return m.target.NewMissingError()
	} else if err != nil {
		return err
	}
	if err := m.target.CreateMark(); err != nil { // An earlier release made none.
		slog.Warn("other executors may not recognize a mount", "mount", m.id, "error", err)
	}
	m.checkFlushStamp()
	if err := errors.Join(m.loadBaseDirectories(), m.checkUnsyncedCopy(ctx)); err != nil {
		return err
	}
	return m.attachReadOnlyBind()
}

func (m *mount) hasName(name string) bool {
	identity, err := snapshot.GetIdentity(m.target.Parent, name)
	return err == nil && identity == m.record.Identity
}

func (m *mount) rename(from, to string) error {
	return m.move(from, to, func() error { return unix.Renameat(m.target.Parent, from, m.target.Parent, to) })
}

func (m *mount) publish(from string) error {
	return m.move(from, m.target.Name, func() error { return m.target.Publish(from) })
}

// removeStrayPlaceholders removes what a crash has left before or after an exchange.
func (m *mount) removeStrayPlaceholders() {
	m.target.RemovePlaceholder(getHiddenName(m.id))
	m.target.RemovePlaceholder(getScratchName(m.id))
}

// move calls rename, which renames the mount's directory. A read-only bind mount covers it only under the target's name.
func (m *mount) move(from, to string, rename func() error) error {
	if err := m.detachReadOnlyBind(); err != nil {
		return err
	}
	if err := rename(); err != nil {
		return errors.Join(snapshot.NewPathError(fmt.Sprintf("rename %q to", from), filepath.Join(filepath.Dir(m.target.Path), to), err), m.attachReadOnlyBind())
	}
	if err := m.attachReadOnlyBind(); err != nil {
		return errors.Join(err, unix.Renameat2(m.target.Parent, to, m.target.Parent, from, unix.RENAME_NOREPLACE))
	}
	return nil
}

// checkPublished returns an error unless the target's path leads to this mount's directory.
func (m *mount) checkPublished() error {
	if m.target == nil {
		return apierror.New(apierror.NotFound, "mount %s has ended", m.id)
	}
	directory, err := m.target.Open()
	if err != nil {
		return m.target.NewOpenError(err)
	}
	defer unix.Close(directory)
	if identity, err := snapshot.GetIdentity(directory, ""); err != nil {
		return m.target.NewOpenError(err)
	} else if identity != m.record.Identity {
		return m.target.NewMissingError()
	}
	return nil
}

func (m *mount) checkUnused(ctx context.Context) error {
	if err := m.checkPublished(); err != nil {
		return err
	}
	return m.checkNameUnused(ctx, m.target.Name)
}

// checkNameUnused returns busy while the directory, which has name in the target's parent, is in use.
func (m *mount) checkNameUnused(ctx context.Context, name string) error {
	return snapshot.RetryWhileBusy(ctx, func() error {
		return usage.CheckChild(m.target.Parent, filepath.Join(filepath.Dir(m.target.GetCurrentPath()), name), name != m.target.Name)
	})
}

// HasChangeBetween implements snapshot.Mount. A copy reads from no segment.
func (*mount) HasChangeBetween(_, _ time.Time) (bool, error) { return false, nil }

// GetScanner implements snapshot.Mount. A scan of a copy examines every path.
func (*mount) GetScanner() *snapshot.Scanner { return nil }

// Capture implements snapshot.Mount.
func (m *mount) Capture(ctx context.Context, options snapshot.CaptureOptions) (*snapshot.Capture, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	capture, err := snapshot.CaptureWhilePublished(ctx, m.scanner, options, m.checkPublished)
	if err == nil {
		capture.BaseDirectories = m.baseDirectories
	}
	return capture, err
}

// RecordRenames implements snapshot.Mount.
func (m *mount) RecordRenames(hasGap bool) { m.scanner.RecordRenames(hasGap) }

// OwnsDirectory implements snapshot.Mount.
func (m *mount) OwnsDirectory(directory snapshot.FileID) bool { return directory == m.rootID }

// Unmount implements snapshot.Mount.
func (m *mount) Unmount(ctx context.Context, check func(*snapshot.Capture) error) error {
	return m.end(ctx, nil, check, nil)
}

// UnmountFiltered implements snapshot.Mount.
func (m *mount) UnmountFiltered(ctx context.Context, filter snapshot.CaptureFilter, check func(*snapshot.Capture) error) error {
	return m.end(ctx, filter, check, nil)
}

// end removes the mount. publishSuccessor, if not nil, is the last step that can prevent that.
func (m *mount) end(ctx context.Context, filter snapshot.CaptureFilter, check func(*snapshot.Capture) error, publishSuccessor func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.target != nil && check == nil && publishSuccessor == nil && m.checkPublished() != nil {
		if m.hasName(m.target.Name) { // An ancestor was renamed.
			if err := m.checkNameUnused(ctx, m.target.Name); err != nil {
				return err
			}
		}
		return m.remove()
	}
	// Hiding the directory disturbs its users, so first check that it is likely to succeed.
	if err := m.checkUnused(ctx); err != nil {
		return err
	}
	if err := snapshot.CheckCapture(ctx, endingCapturer{m}, snapshot.CaptureOptions{SinglePass: true}, filter, check); err != nil {
		return err
	}
	hiddenName := getHiddenName(m.id)
	if err := m.move(m.target.Name, hiddenName, func() error { return m.target.Hide(hiddenName) }); err != nil {
		return err
	}
	err := m.checkNameUnused(ctx, hiddenName)
	if err == nil {
		err = snapshot.CheckCapture(ctx, endingCapturer{m}, snapshot.CaptureOptions{}, filter, check)
	}
	if err == nil && publishSuccessor != nil {
		err = publishSuccessor()
	}
	if err != nil {
		return errors.Join(err, m.publish(hiddenName))
	}
	if err := m.remove(); err != nil {
		slog.Warn("cannot delete an ended mount's files", "mount", m.id, "error", err)
	}
	return nil
}

// remove deletes the directory under whichever name it has, and then the record.
func (m *mount) remove() error {
	defer m.close()
	scratchName := getScratchName(m.id)
	if m.removeStrayPlaceholders(); m.hasName(getHiddenName(m.id)) {
		m.target.RemovePlaceholder(m.target.Name)
	}
	wasPublished := false
	for _, name := range []string{getHiddenName(m.id), m.target.Name} {
		if m.hasName(name) {
			if err := m.rename(name, scratchName); err != nil {
				return err
			}
			wasPublished = true
		}
	}
	if _, err := snapshot.GetIdentity(m.target.Parent, m.target.Name); err != nil { // After a rebase, the target is the other copy.
		m.target.RemoveMark()
	}
	var err error
	if m.hasName(scratchName) {
		err = m.removeScratch()
	}
	if wasPublished {
		m.restoreCovered()
	}
	if err != nil {
		return snapshot.NewPathError("delete the copy beside", m.target.Path, err)
	}
	if err := snapshot.RemoveUpdateDirectory(m.target.Parent, getUpdateName(m.id)); err != nil {
		slog.Warn("cannot delete the journal of a live rebase", "mount", m.id, "error", err)
	}
	return m.backend.state.Remove(m.id)
}

// removeScratch deletes the directory. What its owner may not delete stays at the target, or beside it if that is taken.
func (m *mount) removeScratch() error {
	parent, name := m.target.Parent, getScratchName(m.id)
	isRestricted, err := snapshot.RemoveTreeAsOwner(parent, name, m.record.Identity)
	if err == nil && !isRestricted {
		if m.backend.state.MoveToTrash(parent, name) == nil {
			return nil
		}
		err = snapshot.RemoveTree(parent, name)
	}
	if err == nil {
		return m.syncParent() // The record may be on another file system, where a power loss would keep its removal and undo this one.
	}
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	if err := m.backend.recordKeptDirectory(m.id, m.record); err != nil {
		return err
	}
	for _, keptName := range []string{m.target.Name, getKeptName(m.id)} {
		if unix.Renameat2(parent, name, parent, keptName, unix.RENAME_NOREPLACE) == nil {
			slog.Warn("an ended mount has files that its owner may not delete, which are kept", "path", filepath.Join(filepath.Dir(m.target.Path), keptName))
			return nil
		}
	}
	return err
}

func (m *mount) syncParent() error {
	err := durable.SyncDirectory(snapshot.GetDescriptorPath(m.target.Parent))
	if errors.Is(err, fs.ErrPermission) && m.root >= 0 { // An unprivileged executor may be allowed only to search and write the parent.
		return os.NewSyscallError("syncfs", unix.Syncfs(m.root))
	}
	return err
}

// restoreCovered puts back the empty directory that the mount replaced, as far as this process may.
func (m *mount) restoreCovered() {
	if m.record.Covered == nil || unix.Mkdirat(m.target.Parent, m.target.Name, 0o700) != nil {
		return
	}
	directory, err := openDirectory(m.target.Parent, m.target.Name)
	if err != nil {
		return
	}
	defer unix.Close(directory)
	var stat unix.Stat_t
	if unix.Fstat(directory, &stat) == nil && int(stat.Uid) == os.Geteuid() && snapshot.IsEmptyDirectory(directory) {
		_ = m.record.Covered.apply(directory)
	}
}

func (m *mount) close() {
	m.scanner.Close()
	m.flusher.Close()
	if m.root >= 0 {
		unix.Close(m.root)
	}
	m.target.Close()
	m.target, m.root = nil, -1
}
