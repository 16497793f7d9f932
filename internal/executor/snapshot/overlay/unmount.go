package overlay

import (
	"context"
	"errors"
	"log/slog"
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
	if err := m.acquirePin(); err != nil {
		return err
	}
	path := m.target.GetCurrentPath()
	var copyCount int
	if err := snapshot.RetryWhileBusy(ctx, func() (err error) { copyCount, err = m.checkUnused(path); return err }); err != nil {
		return err
	}
	checkContent := func() error {
		return snapshot.CheckCapture(ctx, m.scanner, snapshot.CaptureOptions{SinglePass: true}, filter, check)
	}
	// A run's writes fail while the mount is read-only, so first check that the unmount is likely to succeed.
	err, isDetached := checkContent(), false
	if err == nil && copyCount == 1 {
		isDetached, err = m.detachOnlyCopy(ctx, checkContent, publishSuccessor)
	}
	if err == nil && !isDetached {
		err = m.freezeAndDetach(ctx, checkContent, publishSuccessor)
	}
	if err != nil {
		return err
	}
	if publishSuccessor == nil {
		m.record.releaseMountPoint(m.target)
	}
	m.base.HandOverMount(m.pin)
	if err := m.remove(); err != nil {
		slog.Warn("cannot delete an ended mount's files", "mount", m.id, "error", err)
	}
	return nil
}

// freezeAndDetach detaches the mount only after its last check, because that also takes it from the namespaces that inherited it, for good.
func (m *mount) freezeAndDetach(ctx context.Context, checkContent, publishSuccessor func() error) error {
	thawContext, err := prepareReconfiguration(m.pin, "rw")
	if err != nil {
		return err
	}
	defer unix.Close(thawContext)
	if err := snapshot.RetryWhileBusy(ctx, m.freeze); err != nil {
		return err
	}
	err = checkContent() // Nothing can change now.
	if err == nil && publishSuccessor != nil {
		err = publishSuccessor()
	} else if err == nil {
		err = detachDevice(m.target.GetCurrentPath(), m.device)
	}
	if err != nil && !m.isReadOnly {
		<-m.remounted
		return errors.Join(err, applyReconfiguration(thawContext))
	}
	return err
}

// detachOnlyCopy is freezeAndDetach without the sync of the whole pool that a freeze starts: it makes only the mount at the target read-only.
// It changes nothing if the reference counts then show another path to the overlay.
func (m *mount) detachOnlyCopy(ctx context.Context, checkContent, publishSuccessor func() error) (isDetached bool, _ error) {
	root, err := m.openRoot()
	if err != nil {
		return false, err
	}
	defer unix.Close(root)
	err = snapshot.RetryWhileBusy(ctx, func() error {
		err := setReadOnly(root, true)
		if errors.Is(err, unix.EBUSY) {
			return m.newOpenForWritingError()
		}
		return err
	})
	if err != nil {
		return false, err
	}
	if m.countIdleCopies(root) == 1 {
		if err = checkContent(); err == nil && publishSuccessor != nil {
			err = publishSuccessor()
		} else if err == nil {
			err = detachRoot(root, m.target.Path)
		}
		if err == nil {
			return true, nil
		}
	}
	return false, errors.Join(err, setReadOnly(root, m.isTargetReadOnly))
}

func (m *mount) newOpenForWritingError() error {
	return apierror.New(apierror.Busy, "%q is in use: a file is open for writing", m.target.Path)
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
				return m.newOpenForWritingError()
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

// releasePin closes the pin in the background.
func (m *mount) releasePin() {
	if m.pin >= 0 {
		m.backend.background.syncs.Go(endedPin{m.pin, m.remounted, m.holds.acquire()}.close)
	}
	m.pin, m.remounted = -1, nil
}

// remove deletes the mount's files, and closes it.
func (m *mount) remove() error {
	if m.store != nil {
		m.store.MarkEnded()
	}
	err := m.backend.state.Remove(m.id)
	if _, isInPool := m.store.(*pool.Layer); isInPool && m.pin >= 0 {
		m.backend.reaper.addPin(endedPin{m.pin, m.remounted, m.holds.acquire()})
		m.pin = -1
	}
	if m.store != nil {
		m.backend.reaper.addStore(m.store)
	}
	m.close()
	return err
}

func (m *mount) close() {
	if m.imageWatch != nil {
		close(m.imageWatch.ended)
	}
	m.scanner.Close()
	m.flusher.Close()
	m.releasePin()
	if m.upper >= 0 {
		unix.Close(m.upper)
	}
	m.target.Close()
	m.holds.release()
	m.target, m.holds = nil, nil
}
