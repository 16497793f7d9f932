package overlay

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/pool"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// Unmount implements snapshot.Mount.
func (m *mount) Unmount(ctx context.Context, check func(*snapshot.Capture) error) error {
	return m.end(ctx, nil, check, nil)
}

// UnmountFiltered implements snapshot.Mount.
func (m *mount) UnmountFiltered(ctx context.Context, filter snapshot.CaptureFilter, check func(*snapshot.Capture) error) error {
	return m.end(ctx, filter, check, nil)
}

// end removes the mount. publishSuccessor, if not nil, takes it off the target.
func (m *mount) end(ctx context.Context, filter snapshot.CaptureFilter, check func(*snapshot.Capture) error, publishSuccessor func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if publishSuccessor != nil {
		if err := m.checkPublished(); err != nil {
			return err
		}
	} else if err := m.checkUpper(); err != nil && (check != nil || m.target == nil) {
		return err
	}
	path := m.target.GetCurrentPath()
	var isCounted bool
	if err := snapshot.RetryWhileBusy(ctx, func() (err error) { isCounted, err = m.checkUnused(path); return err }); err != nil {
		return err
	}
	checkContent := func() error {
		return snapshot.CheckCapture(ctx, m.scanner, snapshot.CaptureOptions{SinglePass: true}, filter, check)
	}
	// A run's writes fail while the mount is read-only, so first check that the unmount is likely to succeed.
	err := checkContent()
	if err == nil && isCounted && publishSuccessor == nil {
		err = m.detachWithoutSync(ctx, checkContent)
	} else if err == nil {
		err = m.freezeAndDetach(ctx, checkContent, publishSuccessor)
	}
	if err != nil {
		return err
	}
	m.base.HandOverMount(m.pin)
	if err := m.remove(); err != nil {
		slog.Warn("cannot delete an ended mount's files", "mount", m.id, "error", err)
	}
	return nil
}

func (m *mount) freezeAndDetach(ctx context.Context, checkContent, publishSuccessor func() error) error {
	if err := snapshot.RetryWhileBusy(ctx, m.freeze); err != nil {
		return err
	}
	err := checkContent() // Nothing can change now.
	if err == nil && publishSuccessor != nil {
		err = publishSuccessor()
	}
	if err != nil {
		return errors.Join(err, m.thaw())
	}
	if publishSuccessor == nil {
		m.detachTarget()
	}
	return nil
}

func (m *mount) detachTarget() {
	detachDevice(m.target.GetCurrentPath(), m.device)
	m.record.releaseMountPoint(m.target)
}

// detachWithoutSync is freezeAndDetach without the sync of the whole pool that a freeze starts. It needs the reference counts.
//
// It makes only the mount at the target read-only. Its inherited copies end with it, or with its mount point. If one outlasts that,
// the overlay is frozen after all. A write that went through a copy in the meantime restores the mount.
func (m *mount) detachWithoutSync(ctx context.Context, checkContent func() error) error {
	if err := snapshot.RetryWhileBusy(ctx, func() error { return m.setTargetReadOnly(true) }); err != nil {
		return err
	}
	hasOtherPath := m.countIdleMounts(m.target.GetCurrentPath()) != 1
	if err := checkContent(); err != nil {
		return errors.Join(err, m.setTargetReadOnly(m.isTargetReadOnly))
	}
	if m.detachTarget(); !hasOtherPath {
		return nil
	}
	var err error
	if !m.hasOnlyPin() {
		err = snapshot.RetryWhileBusy(ctx, m.freeze)
	}
	if err == nil {
		err = checkContent()
	}
	if err != nil {
		return errors.Join(err, m.thaw(), m.attachPin())
	}
	return nil
}

// setTargetReadOnly changes the mount at the target, and none of its copies.
func (m *mount) setTargetReadOnly(isReadOnly bool) error {
	root, ok := openDevice(m.target.GetCurrentPath(), m.device)
	if !ok {
		return m.target.NewMissingError()
	}
	defer unix.Close(root)
	err := setReadOnly(root, isReadOnly)
	if errors.Is(err, unix.EBUSY) {
		return apierror.New(apierror.Busy, "%q is in use: a file is open for writing", m.target.Path)
	}
	return err
}

// attachPin undoes detachTarget.
func (m *mount) attachPin() error {
	directory, err := unix.Open(m.backend.state.GetPath(m.id), unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open the private directory", err)
	}
	defer unix.Close(directory)
	pin := m.pin
	if err = setReadOnly(pin, m.isTargetReadOnly); err == nil {
		err = m.attach(m.caller, pin, directory, false)
	}
	if err != nil {
		m.pin = pin
		return err
	}
	return unix.Close(pin)
}

// freeze makes the overlay read-only in every namespace, or returns busy if a file is open for writing.
//
// The kernel first refuses new writers, and then syncs the whole upper file system, which can
// take seconds. So the remount runs in the background, and freeze returns once writes are refused.
func (m *mount) freeze() error {
	if m.isReadOnly {
		return nil
	}
	var err error
	pin, remounted := m.pin, make(chan struct{})
	m.remounted = remounted
	m.backend.background.syncs.Go(func() error {
		defer close(remounted)
		err = reconfigure(pin, "ro")
		return nil
	})
	invalidName := strings.Repeat("x", manifest.MaxNameBytes+1)
	for delay := 50 * time.Microsecond; ; delay = min(2*delay, 5*time.Millisecond) {
		select {
		case <-remounted:
			if errors.Is(err, unix.EBUSY) {
				return apierror.New(apierror.Busy, "%q is in use: a file is open for writing", m.target.Path)
			} else if err != nil && m.store != nil && (errors.Is(err, unix.EROFS) || m.store.CheckIntegrity() != nil) {
				return nil //nolint:nilerr // A file system that has lost a write fails the sync, and refuses writes by itself.
			}
			return err
		case <-time.After(delay):
			if errors.Is(unix.Unlinkat(pin, invalidName, 0), unix.EROFS) {
				return nil
			}
		}
	}
}

func (m *mount) thaw() error {
	if m.isReadOnly {
		return nil
	}
	if m.remounted != nil {
		<-m.remounted
	}
	return reconfigure(m.pin, "rw")
}

// releasePin closes the pin in the background.
func (m *mount) releasePin() {
	if pin, remounted := m.pin, m.remounted; pin >= 0 {
		m.backend.background.syncs.Go(func() error {
			if remounted != nil {
				<-remounted
			}
			return unix.Close(pin)
		})
	}
	m.pin, m.remounted = -1, nil
}

// remove deletes the mount's files, and closes it.
func (m *mount) remove() error {
	if m.store != nil {
		m.store.MarkEnded()
	}
	err := m.backend.state.Remove(m.id)
	if _, isInPool := m.store.(*pool.Layer); isInPool && m.pin >= 0 && m.remounted == nil {
		m.backend.reaper.addPin(m.pin)
		m.pin = -1
	}
	if m.store != nil {
		m.backend.reaper.addStore(m.store)
	}
	m.close()
	return err
}

func (m *mount) close() {
	m.scanner.Close()
	m.flusher.Close()
	m.releasePin()
	if m.upper >= 0 {
		unix.Close(m.upper)
	}
	m.target.Close()
	m.target = nil
}
