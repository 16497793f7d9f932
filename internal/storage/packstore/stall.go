package packstore

import (
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
)

// DiskTimeout is the duration of one file operation from which the disk counts as hung.
const DiskTimeout = 15 * time.Second

// diskMonitor has the start times of the file operations in progress. A node with a hung disk
// still answers probes, so without it the others would go on choosing it for reads and writes.
type diskMonitor struct {
	mutex      sync.Mutex
	timeout    time.Duration
	startTimes map[*time.Time]struct{}
}

// startOperation records an operation until finish is called.
func (m *diskMonitor) startOperation() (finish func()) {
	startTime := new(time.Now())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startTimes[startTime] = struct{}{}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.startTimes, startTime)
	}
}

// CheckDisk fails as unavailable while an operation on a shard's file is overdue.
func (s *Store) CheckDisk() error {
	m := &s.shards.monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for startTime := range m.startTimes {
		if time.Since(*startTime) > m.timeout {
			return apierror.New(apierror.Unavailable, "the disk has not completed an operation within %s", m.timeout)
		}
	}
	return nil
}
