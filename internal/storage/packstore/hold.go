package packstore

import (
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
)

// HoldDuration is how long HoldShards lasts unless it is repeated.
const HoldDuration = 30 * time.Second

// sweepHold keeps the files of packs that leave the catalog while a backup reads them.
// It is soft state: a backup that misses a pack all the same starts again.
type sweepHold struct {
	mutex  sync.Mutex
	holder string
	expiry time.Time
}

func (h *sweepHold) isActive() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Now().Before(h.expiry)
}

// HoldShards stops the deletion of files for HoldDuration or, with release, resumes it.
func (s *Store) HoldShards(holder string, release bool) error {
	s.hold.mutex.Lock()
	defer s.hold.mutex.Unlock()
	if holder != s.hold.holder && time.Now().Before(s.hold.expiry) {
		return apierror.New(apierror.Busy, "backup %q is still running", s.hold.holder)
	}
	s.hold.holder, s.hold.expiry = holder, time.Now().Add(HoldDuration)
	if release {
		s.hold.expiry = time.Time{}
		s.localWakeup.signal()
	}
	return nil
}
