package usage

import (
	"fmt"
	"hash/fnv"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

const (
	// processScanKeyPrefix is the first byte of the System V key. The others come from computeVisibilityHash.
	processScanKeyPrefix = 0x74 << 24
	// processScanVersion is the version of processScanState's layout.
	processScanVersion = 1
	// processScanTimeout is scanTimeout for a scan of the processes. It exceeds the wait for a blocked process.
	processScanTimeout     = 2 * time.Second
	processScanConcurrency = 4
	// A process is skipped if no system call on it returns in maxBlockedPollCount consecutive intervals.
	blockedPollInterval, maxBlockedPollCount = 100 * time.Millisecond, 10
	// pidBits is the width of the kernel's PID_MAX_LIMIT. multipleUsers is no PID.
	pidBits, multipleUsers = 22, 0
)

// processScanState lets the executors that see the same processes share the scans of their directories and descriptors, as scanState does for mounts.
type processScanState struct {
	scanSchedule
	// visibilityHash detects a collision of keys.
	visibilityHash atomic.Uint64
	// results is indexed like scanState.results. An element has the number of the newest scan
	// that found a user of the device, followed by pidBits with its only user's PID or multipleUsers.
	results [1 << minorBits]atomic.Uint64
}

var getProcessScanState = sync.OnceValue(func() *processScanState {
	hash := computeVisibilityHash()
	return openProcessScanState(processScanKeyPrefix|int(hash>>40), hash)
})

func openProcessScanState(key int, visibilityHash uint64) *processScanState {
	state := openSharedState[processScanState](key)
	if state.visibilityHash.CompareAndSwap(0, visibilityHash); state.visibilityHash.Load() != visibilityHash {
		return new(processScanState)
	}
	return state
}

// computeVisibilityHash covers the attributes that decide which processes this one may examine, and their PIDs. It never returns 0.
func computeVisibilityHash() uint64 {
	// An attribute that the kernel lacks is empty in every process.
	pidNamespace, _ := os.Readlink("/proc/self/ns/pid")
	userNamespace, _ := os.Readlink("/proc/self/ns/user")
	securityLabel, _ := os.ReadFile("/proc/self/attr/current")
	var capabilities [2]unix.CapUserData
	_ = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0])
	hash := fnv.New64a()
	hash.Write(fmt.Appendln(nil, processScanVersion, pidNamespace, userNamespace, securityLabel, capabilities, os.Geteuid(), os.Getegid()))
	return hash.Sum64() | 1
}

// CheckUnlistedMounts returns busy if another process has a directory or descriptor in the file system with deviceNumber, which is mounted at path.
// Only that reveals a bind mount that is in no namespace, as after umount -l. pin is this process's own such mount, or -1.
// It is exempt in every process, because the device server and a child before its exec can hold it too.
func CheckUnlistedMounts(deviceNumber uint64, pin int, path string) error {
	target := device{int(unix.Major(deviceNumber)), int(unix.Minor(deviceNumber))}
	if getProcessScanState().isOnlyUser(target) {
		return nil
	}
	pinStat, pinErr := statMount(pin)
	if pin >= 0 && pinErr != nil {
		return pinErr
	}
	mountsByPID, err := listUsedMounts()
	for pid, mounts := range mountsByPID {
		for mount := range mounts {
			if pid != os.Getpid() && mount.device == target && (pin < 0 || mount.id != pinStat.Mnt_id) {
				return apierror.New(apierror.Busy, "%q is in use by %s", path, &process{pid: strconv.Itoa(pid)})
			}
		}
	}
	return err
}

// isOnlyUser reports whether a scan that began after this call found this process, and no other, using target.
func (s *processScanState) isOnlyUser(target device) bool {
	if target.major != 0 {
		return false
	}
	required, err := s.waitForScan(processScanTimeout, s.scanProcesses)
	result := s.results[target.minor].Load()
	return err == nil && result>>pidBits >= required && int(result%(1<<pidBits)) == os.Getpid()
}

func (s *processScanState) scanProcesses() error {
	return s.runScan(func(number uint64) error {
		mountsByPID, err := listUsedMounts()
		if err != nil {
			return err
		}
		users := map[device]int{}
		for pid, mounts := range mountsByPID {
			for mount := range mounts {
				if user, found := users[mount.device]; !found {
					users[mount.device] = pid
				} else if user != pid {
					users[mount.device] = multipleUsers
				}
			}
		}
		for usedDevice, user := range users {
			if usedDevice.major == 0 {
				storeMax(&s.results[usedDevice.minor], number<<pidBits|uint64(user))
			}
		}
		return nil
	})
}

type usedMount struct {
	device device
	id     uint64
}

// listUsedMounts returns, by PID, the mounts in which each visible process has a directory or descriptor.
func listUsedMounts() (map[int]map[usedMount]bool, error) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(processScanConcurrency)
	mountsByPID := map[int]map[usedMount]bool{}
	return mountsByPID, runCompleteScan(func() error {
		for _, name := range listProcessIDs() {
			group.Go(func() error {
				pid, _ := strconv.Atoi(name) // listProcessIDs returns only numbers.
				mounts := readUsedMountsUnlessBlocked(name, readUsedMounts)
				mutex.Lock()
				defer mutex.Unlock()
				mountsByPID[pid] = mounts
				return nil
			})
		}
		return group.Wait()
	})
}

// blockedPIDs has the processes for which a call of readUsedMounts has timed out and not yet returned, so that each blocks only one thread.
var blockedPIDs sync.Map

// readUsedMountsUnlessBlocked returns nil if readMounts blocks, as it does on a stalled file system that ignores AT_STATX_DONT_SYNC.
func readUsedMountsUnlessBlocked(pid string, readMounts func(pid string, reportProgress func()) map[usedMount]bool) map[usedMount]bool {
	if _, isBlocked := blockedPIDs.Load(pid); isBlocked {
		return nil
	}
	var pollCount atomic.Int32
	result := make(chan map[usedMount]bool, 1)
	go func() { result <- readMounts(pid, func() { pollCount.Store(0) }) }()
	// Unlike one timeout, the polls do not all expire while this process is stopped.
	for pollCount.Add(1) <= maxBlockedPollCount {
		select {
		case mounts := <-result:
			return mounts
		case <-time.After(blockedPollInterval):
		}
	}
	blockedPIDs.Store(pid, true)
	go func() {
		<-result
		blockedPIDs.Delete(pid)
	}()
	return nil
}

func readUsedMounts(pid string, reportProgress func()) map[usedMount]bool {
	mounts := map[usedMount]bool{}
	for _, threadID := range listDistinctThreads(pid) {
		for _, link := range listLinks("/proc/" + threadID + "/") {
			var stat unix.Statx_t
			if unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, unix.STATX_MNT_ID, &stat) == nil {
				mounts[usedMount{device{int(stat.Dev_major), int(stat.Dev_minor)}, stat.Mnt_id}] = true
			}
			reportProgress()
		}
	}
	return mounts
}
