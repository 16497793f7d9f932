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
	"github.com/quillfern/snapws/internal/executor/snapshot/usage"
	"github.com/quillfern/snapws/internal/executor/snapshot/volume"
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
	if err := snapshot.RetryWhileBusy(ctx, func() error { return checkUnused(path, m.device, m.pin) }); err != nil {
		return err
	}
	// Undoing a freeze is slow, so first check that the unmount is likely to succeed.
	if err := snapshot.CheckCapture(ctx, m.scanner, snapshot.CaptureOptions{SinglePass: true}, filter, check); err != nil {
		return err
	}
	if err := snapshot.RetryWhileBusy(ctx, m.freeze); err != nil {
		return err
	}
	err := snapshot.CheckCapture(ctx, m.scanner, snapshot.CaptureOptions{SinglePass: true}, filter, check) // Nothing can change now.
	if m.base.HandOverMount(m.pin); err == nil && publishSuccessor != nil {
		err = publishSuccessor()
	}
	if err != nil {
		return errors.Join(err, m.thaw())
	}
	if publishSuccessor == nil {
		detachDevice(m.target.GetCurrentPath(), m.device)
		m.record.releaseMountPoint(m.target)
	}
	if err := m.remove(); err != nil {
		slog.Warn("cannot delete an ended mount's files", "mount", m.id, "error", err)
	}
	return nil
}

// checkUnused returns busy while a process or sandbox uses the mount of device at path. pin is the mount's pin, or -1.
func checkUnused(path string, device uint64, pin int) error {
	root, ok := openDevice(path, device)
	if !ok {
		return usage.CheckDetached(device, path)
	}
	err := usage.Check(root, path)
	unix.Close(root)
	if err != nil {
		return err
	}
	if err := checkMountUsers(path, device); err != nil {
		return err
	}
	if err := usage.CheckUnlistedMounts(device, pin, path); err != nil {
		return err
	}
	return checkMountUsers(path, device) // A process may have entered during the scan.
}

// checkMountUsers returns busy if umount(2) would refuse the mount of device at path.
func checkMountUsers(path string, device uint64) error {
	target, err := snapshot.OpenTarget(path, snapshot.Credentials{}, false)
	if err != nil {
		return err
	}
	defer target.Close()
	if actual, _, err := statRoot(target.Parent, target.Name); err != nil || actual != device {
		return target.NewMissingError()
	}
	// MNT_EXPIRE makes umount(2)'s test for users, but only marks an unused mount. statRoot cleared any earlier mark.
	if errors.Is(unix.Unmount(snapshot.GetDescriptorPath(target.Parent)+"/"+target.Name, unix.MNT_EXPIRE|unix.UMOUNT_NOFOLLOW), unix.EBUSY) {
		return apierror.New(apierror.Busy, "%q is in use: a process has a file open or its working directory there, or a file system is mounted inside", path)
	}
	return nil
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
			} else if err != nil && m.volume != nil && (errors.Is(err, unix.EROFS) || m.volume.CheckIntegrity() != nil) {
				return nil //nolint:nilerr // A volume that has lost a write fails the sync, and refuses writes by itself.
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

// releasePin closes the pin in the background, and then releases ended, unless it is nil.
func (m *mount) releasePin(ended *volume.Volume) {
	if pin, remounted := m.pin, m.remounted; pin >= 0 || ended != nil {
		m.backend.background.syncs.Go(func() error {
			if ended != nil {
				defer ended.Release()
			}
			if pin < 0 {
				return nil
			}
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
	m.flusher.Close() // Its descriptor would keep the volume from being reused.
	if m.volume != nil {
		m.volume.Detach()
	}
	err := m.backend.state.Remove(m.id)
	m.releasePin(m.volume)
	m.close()
	return err
}

func (m *mount) close() {
	m.flusher.Close()
	m.releasePin(nil)
	if m.upper >= 0 {
		unix.Close(m.upper)
	}
	m.target.Close()
	m.target = nil
}
