package plaincopy

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/id"
)

// getUpdateName names the directory beside the target that holds a live rebase's journal and staged files.
func getUpdateName(mountID id.Mount) string { return ".snapws-update-" + mountID.String() }

// OpenUpdater implements snapshot.Mount.
func (m *mount) OpenUpdater() (*snapshot.Updater, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.checkPublished(); err != nil {
		return nil, err
	}
	site := snapshot.UpdateSite{Name: getUpdateName(m.id), Upper: -1}
	var errs [4]error
	published, isCovered, err := m.openPublished()
	if err != nil {
		return nil, err
	}
	if site.Published = published; isCovered { // A clone of the parent lacks the read-only bind mount.
		site.Parent, errs[0] = unix.OpenTree(m.target.Parent, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	} else {
		site.Parent, errs[0] = unix.FcntlInt(uintptr(m.target.Parent), unix.F_DUPFD_CLOEXEC, 0)
	}
	site.Root, errs[1] = openDirectory(site.Parent, m.target.Name)
	var identity snapshot.Identity
	if identity, errs[2] = snapshot.GetIdentity(site.Root, ""); errs[2] == nil && identity != m.record.Identity {
		errs[3] = m.target.NewMissingError()
	}
	return snapshot.NewUpdater(site, errors.Join(errs[:]...))
}
