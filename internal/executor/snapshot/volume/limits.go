package volume

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// The limits of all mounts exceed the disk, and a write that ext4 has accepted is lost if the image cannot grow.
// So each volume is allowed only its share of the headroom: the free space, less the executor's reserve and
// less what the volumes have accepted and not yet written. The shares are computed again before runs can use them up.

const (
	// minReserveBytes exceeds the free space below which the executor refuses new work.
	minReserveBytes, maxReserveBytes = 48 << 20, 2 << 30
	reserveDivisor                   = 16

	// The last exclusiveBytes of the headroom are never promised twice.
	exclusiveBytes = 4 << 30
	// The rest is divided so that any concurrentWriterCount runs can use their shares up, even if this process has died.
	concurrentWriterCount = 4
	// An allowance whose share is at least minRoundedShare is rounded down to a multiple of allowanceStep.
	minRoundedShare, allowanceStep = 2 << 30, 256 << 20
	// maxWriteRate is the number of bytes a second that all runs together are assumed not to exceed.
	maxWriteRate = 16 << 30

	minRebalanceInterval, maxRebalanceInterval = 25 * time.Millisecond, time.Second
)

// getShare returns the bytes that each volume may add, given what each could add under its own limit.
// A volume that needs less than an equal share leaves the rest to the others.
func getShare(headroomBytes int64, demands []int64, mayOvercommit bool) int64 {
	var overcommitted int64
	if mayOvercommit && headroomBytes > exclusiveBytes {
		overcommitted = (headroomBytes - exclusiveBytes) / concurrentWriterCount
	}
	slices.Sort(demands)
	remaining := max(headroomBytes, 0)
	for index, demand := range demands {
		if share := remaining / int64(len(demands)-index); demand > share {
			return max(share, overcommitted)
		}
		remaining -= demand
	}
	return max(headroomBytes, 0)
}

// getAllowance returns at most usedBytes+share. The rounding keeps a rebalance from writing the setting of every volume whenever the free space changes.
func getAllowance(usedBytes, share int64) int64 {
	if share < minRoundedShare {
		return usedBytes + share
	}
	return (usedBytes + share) / allowanceStep * allowanceStep
}

func getReserveBytes(space snapshot.DiskSpace) int64 {
	return min(max(space.TotalBytes/reserveDivisor, minReserveBytes), maxReserveBytes)
}

func getUsedBytes(status *unix.Statfs_t) int64 { return int64(status.Blocks-status.Bfree) * blockSize }

// SetLimit lets the volume hold sizeLimit bytes, as far as the disk has room. With 0, only its capacity bounds it.
func (v *Volume) SetLimit(sizeLimit int64) error {
	if !v.hasInodeReserve {
		v.reserveInodes()
	}
	status, err := v.getStatus()
	if err != nil {
		return err
	}
	p := v.pool
	p.limitMutex.Lock()
	defer p.limitMutex.Unlock()
	v.sizeLimit = min(cmp.Or(sizeLimit, maxCapacity), maxCapacity) + structureBytes
	p.active[v] = struct{}{}
	share := max(max(p.headroomBytes, 0)/int64(len(p.active)), (p.headroomBytes-exclusiveBytes)/concurrentWriterCount)
	if p.headroomBytes < 2*exclusiveBytes {
		notify(p.rebalanceRequests) // The other volumes' shares shrink.
	}
	return v.setAllowedBytes(min(v.getByteLimit(&status), getAllowance(getUsedBytes(&status)+structureBytes, share)))
}

// getByteLimit bounds the inodes of a volume whose capacity exceeds its limit's: beyond that bound it gets no block, so its directories cannot grow.
func (v *Volume) getByteLimit(status *unix.Statfs_t) int64 {
	own := getCapacity(v.sizeLimit - structureBytes)
	if own < v.capacity && int64(status.Files-status.Ffree) > max(own.getInodeCount(), v.sizeLimit/blockSize) {
		return structureBytes
	}
	return v.sizeLimit
}

// requestRebalanceIfLow is for an event that frees space. A rebalance examines every active volume, and with much headroom the periodic one suffices.
func (p *Pool) requestRebalanceIfLow() {
	p.limitMutex.Lock()
	defer p.limitMutex.Unlock()
	if p.headroomBytes < 2*exclusiveBytes {
		notify(p.rebalanceRequests)
	}
}

func (p *Pool) deactivate(v *Volume) {
	p.limitMutex.Lock()
	defer p.limitMutex.Unlock()
	delete(p.active, v)
}

func (p *Pool) maintainLimits() {
	for interval := minRebalanceInterval; ; {
		select {
		case <-p.closing:
			return
		case <-p.rebalanceRequests:
		case <-time.After(interval):
		}
		start := time.Now()
		interval = p.rebalance(true)
		time.Sleep(min(4*time.Since(start), minRebalanceInterval)) // A burst of requests must not keep the mutex locked.
	}
}

// GuardAllocation takes byteCount bytes out of the shares, and calls allocate. It returns ENOSPC if the volumes need those bytes.
func (p *Pool) GuardAllocation(byteCount int64, allocate func() error) error {
	p.limitMutex.Lock()
	if len(p.active) == 0 || p.headroomBytes-byteCount > exclusiveBytes {
		p.headroomBytes -= byteCount
		p.limitMutex.Unlock()
		defer notify(p.rebalanceRequests)
		return allocate()
	}
	defer p.limitMutex.Unlock()
	defer p.assignShares(true, 0)
	// The cache may use half of the reserve. The first call decides, and the second one counts what runs wrote before their shares shrank.
	for _, claimedBytes := range []int64{0, byteCount} {
		if p.assignShares(true, claimedBytes); p.headroomBytes+claimedBytes-byteCount < -p.reserveBytes/2 {
			return unix.ENOSPC
		}
	}
	return allocate()
}

func (p *Pool) rebalance(mayOvercommit bool) time.Duration {
	p.limitMutex.Lock()
	defer p.limitMutex.Unlock()
	return p.assignShares(mayOvercommit, 0)
}

// assignShares sets the allowance of each active volume as if claimedBytes more were in use, and returns the time until the next rebalance.
// The caller holds limitMutex.
func (p *Pool) assignShares(mayOvercommit bool, claimedBytes int64) time.Duration {
	usedBytes, demands := make(map[*Volume]int64, len(p.active)), make([]int64, 0, len(p.active))
	byteLimits := make(map[*Volume]int64, len(p.active))
	var unwrittenBytes int64
	var unwritten []*Volume
	for v := range p.active {
		if status, err := v.getStatus(); err == nil {
			usedBytes[v], byteLimits[v] = getUsedBytes(&status), v.getByteLimit(&status)
			demands = append(demands, max(v.sizeLimit-usedBytes[v], 0))
			p.preallocate(v)
			if byteCount := usedBytes[v] + int64(status.Files-status.Ffree)*inodeSize - v.getAllocatedDataBytes(); byteCount > 0 {
				unwrittenBytes, unwritten = unwrittenBytes+byteCount, append(unwritten, v)
			}
		}
	}
	// The images are examined first, so that a block that is written meanwhile is counted twice, rather than not at all.
	space, err := snapshot.GetDiskSpace(p.directory)
	if err != nil {
		return maxRebalanceInterval
	}
	freeBytes := space.FreeBytes
	p.reserveBytes = getReserveBytes(space)
	p.headroomBytes = freeBytes - p.reserveBytes - unwrittenBytes - claimedBytes
	share := getShare(p.headroomBytes, demands, mayOvercommit)
	for v, used := range usedBytes {
		// The minimum lets overlayfs create its directories.
		if err := v.setAllowedBytes(min(byteLimits[v], max(getAllowance(used, share), structureBytes))); err != nil {
			slog.Warn("cannot change the size limit of a volume", "device", v.devicePath, "error", err)
		}
	}
	freeBytes += p.updateEmergencyFile(freeBytes, unwrittenBytes)
	if p.headroomBytes < 0 && freeBytes > unwrittenBytes {
		for _, v := range unwritten {
			v.startFlush(usedBytes[v])
		}
	}
	if len(p.active) == 0 {
		return maxRebalanceInterval
	}
	return min(max(time.Duration(p.headroomBytes/(maxWriteRate/1000))*time.Millisecond, minRebalanceInterval), maxRebalanceInterval)
}
