package usage

import (
	"log/slog"
	"os"
	"reflect"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// scanStateKey names the System V segment. Its last byte is the version of scanState's layout.
	scanStateKey = 0x73776d02
	// A scan is followed by a pause of pauseFactor times its duration, up to maxPause.
	pauseFactor = 8
	maxPause    = 50 * time.Millisecond
	// scanTimeout is how long others wait for a scan before they start their own. Its process may be dead or stopped.
	scanTimeout     = 250 * time.Millisecond
	minPollInterval = 200 * time.Microsecond
	maxPollInterval = 5 * time.Millisecond
)

// scanState lets all unmounts of a machine, in any executor, share the scans of its mounts.
//
// The kernel cannot list the mounts of one file system. Nor can a scan resume where the last one ended,
// because a mount gets its ID before it is attached. So a scan lists every mount, under a lock that every
// mount operation needs. One scan answers all that were waiting, and the pauses bound the share of
// time in which scans hold that lock, at any rate of unmounts (journal/unmount.md).
//
// The lock is the machine's, so a state for each process does not bound it: with scans of their own, 300 executors on one
// kernel collapsed at 6,600 mounts. It is a System V segment because unrelated executors share no directory, and a file in /dev/shm
// could be truncated under the mapping. Sharing is only an optimization: a process that cannot attach,
// or that has its own IPC namespace as in a container, scans for itself and gets the same answers.
type scanState struct {
	scanSchedule
	devices deviceCache
	// results is indexed by the minor number of a device with major number 0, such as an overlay. An
	// element is twice the number of the newest scan that found the device, plus 1 if it had several mounts.
	results [1 << minorBits]atomic.Uint64
}

// scanSchedule orders the scans that several processes share.
//
// Only the scan numbers decide a result. The clock only spaces the scans, which may overlap.
// The state is in shared memory, which a reboot removes, and a process may die between any two writes.
type scanSchedule struct {
	// started and finished are the highest numbers of a scan that began, and of one that stored all its results.
	started, finished atomic.Uint64
	// nextStart is the value of CLOCK_MONOTONIC before which no scan should start.
	nextStart atomic.Int64
}

var getScanState = sync.OnceValue(func() *scanState { return openSharedState[scanState](scanStateKey) })

// openSharedState returns a private state unless the segment with key is this user's alone.
func openSharedState[State any](key int) *State {
	var status unix.SysvShmDesc
	segment, err := unix.SysvShmGet(key, int(reflect.TypeFor[State]().Size()), unix.IPC_CREAT|0o600)
	if err == nil {
		_, err = unix.SysvShmCtl(segment, unix.IPC_STAT, &status)
	}
	if user := uint32(os.Geteuid()); err == nil && (status.Perm.Cuid != user || status.Perm.Uid != user || status.Perm.Mode&0o077 != 0) {
		err = os.ErrPermission
	}
	var memory []byte
	if err == nil {
		memory, err = unix.SysvShmAttach(segment, 0, 0)
	}
	if err != nil {
		slog.Warn("cannot share scans of the mounts or processes; with many executors on this machine, unmounts will be slow", "shared_memory_key", key, "error", err)
		return new(State)
	}
	return (*State)(unsafe.Pointer(&memory[0]))
}

// isOnlyMount reports whether a scan that began after this call found exactly one mount
// of target in all namespaces. Unlike /proc, it costs little per mount and nothing per process.
func (s *scanState) isOnlyMount(target device) bool {
	if target.major != 0 {
		return false
	}
	required, err := s.waitForScan(scanTimeout, s.scanMounts)
	result := s.results[target.minor].Load()
	return err == nil && result/2 >= required && result%2 == 0
}

// waitForScan returns once a scan that began after this call has finished, with the lowest number that such a scan has.
// If it is this caller's turn, it calls scan, for which the others wait up to timeout.
func (s *scanSchedule) waitForScan(timeout time.Duration, scan func() error) (uint64, error) {
	required := s.started.Load() + 1
	for interval := minPollInterval; s.finished.Load() < required; interval = min(2*interval, maxPollInterval) {
		nextStart := s.nextStart.Load()
		now := readClock()
		// A longer delay than timeout comes from the clock of another time namespace.
		if delay := time.Duration(nextStart - now); delay > 0 && delay <= timeout {
			time.Sleep(min(delay, interval))
		} else if s.nextStart.CompareAndSwap(nextStart, now+int64(timeout)) {
			if err := scan(); err != nil {
				return 0, err
			}
		}
	}
	return required, nil
}

// runScan calls storeResults with the number of a new scan, and schedules the next.
func (s *scanSchedule) runScan(storeResults func(number uint64) error) error {
	start, number := time.Now(), s.started.Add(1)
	defer func() { s.nextStart.Store(readClock() + int64(min(pauseFactor*time.Since(start), maxPause))) }()
	if err := storeResults(number); err != nil {
		return err
	}
	storeMax(&s.finished, number)
	return nil
}

func (s *scanState) scanMounts() error {
	return s.runScan(func(number uint64) error {
		counts, err := countMounts(&s.devices)
		if err != nil {
			return err
		}
		for mountDevice, count := range counts {
			if mountDevice.major == 0 {
				storeMax(&s.results[mountDevice.minor], 2*number+uint64(min(count-1, 1)))
			}
		}
		return nil
	})
}

func storeMax(target *atomic.Uint64, value uint64) {
	for current := target.Load(); current < value && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}

func readClock() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // The clock exists.
	return now.Nano()
}
