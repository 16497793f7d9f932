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
	// A volume is an ext4 in ordered mode, without fast commits.
	site := snapshot.UpdateSite{Name: "update", OrdersData: m.volume != nil}
	if m.volume != nil {
		site.SetExemptBytes = func(byteCount int64) error { return m.volume.SetLimit(m.sizeLimit + byteCount) }
	}
	var errs [5]error
	// The pin is a mount of its own, so a read-only mount stays so for the run.
	errs[0] = unix.MountSetattr(m.pin, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY})
	site.Root, errs[1] = unix.FcntlInt(uintptr(m.pin), unix.F_DUPFD_CLOEXEC, 0)
	site.Published, errs[2] = m.target.Open()
	site.Parent, errs[3] = unix.Openat(m.upper, "..", unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	site.Upper, errs[4] = unix.FcntlInt(uintptr(m.upper), unix.F_DUPFD_CLOEXEC, 0)
	return snapshot.NewUpdater(site, errors.Join(errs[:]...))
}
