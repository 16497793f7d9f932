package overlay

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// OpenUpdater implements snapshot.Mount. The updater's directory is beside the upper directory, and ends with it.
func (m *mount) OpenUpdater() (*snapshot.Updater, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.checkPublished(); err != nil {
		return nil, err
	}
	if err := m.acquirePin(); err != nil {
		return nil, err
	}
	site := snapshot.UpdateSite{Name: "update", SetExemptBytes: m.setExemptBytes}
	var errs [5]error
	// The pin is a mount of its own, so a read-only mount stays so for the run.
	errs[0] = setReadOnly(m.pin, false)
	site.Root, errs[1] = unix.FcntlInt(uintptr(m.pin), unix.F_DUPFD_CLOEXEC, 0)
	site.Published, errs[2] = m.target.Open()
	site.Parent, errs[3] = unix.Openat(m.upper, "..", unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	site.Upper, errs[4] = unix.FcntlInt(uintptr(m.upper), unix.F_DUPFD_CLOEXEC, 0)
	return snapshot.NewUpdater(site, errors.Join(errs[:]...))
}
