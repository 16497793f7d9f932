// Package cpuload tells background work whether other processes need the cores that this process may use.
//
// A thread priority cannot do that in Go: a descheduled thread holds up the garbage collector, and with it every goroutine.
package cpuload

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// SampleInterval is how often the results change. It spans ten of the kernel's accounting ticks.
	SampleInterval = 100 * time.Millisecond
	// minIdleCores is the idle time, in cores, below which the cores count as saturated.
	minIdleCores = 0.25
	// minShare is the part of the cores that this process may use under contention.
	minShare = 1.0 / 16
	// maxDebt bounds the pause that one interval's excess over minShare causes, in seconds.
	maxDebt = 2.0
)

// sample has cumulative times in seconds. total and idle are sums over coreCount cores.
type sample struct {
	coreCount        int
	total, idle, own float64
}

// Monitor samples when it is asked. It is safe for concurrent use. A nil Monitor reports idle cores, as does one without /proc/stat.
type Monitor struct {
	readSample func() (sample, error)

	mutex       sync.Mutex
	last        sample
	sampleTime  time.Time
	isContended bool
	// debt is the time for which this process must pause, in seconds, to have used only minShare under contention.
	debt float64
}

// NewMonitor returns a Monitor of this process's cores.
func NewMonitor() *Monitor { return &Monitor{readSample: readSample} }

// IsContended reports whether the cores were recently saturated, and other processes had a substantial part in that.
func (m *Monitor) IsContended() bool {
	isContended, _ := m.getState()
	return isContended
}

// ExceedsShare reports whether the cores are contended, and this process has used more than its minimum share of them.
func (m *Monitor) ExceedsShare() bool {
	_, debt := m.getState()
	return debt > 0
}

func (m *Monitor) getState() (isContended bool, debt float64) {
	if m == nil {
		return false, 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.sampleTime) >= SampleInterval {
		m.sampleTime = time.Now()
		current, err := m.readSample()
		if err != nil {
			current = sample{}
		}
		m.addSample(current)
	}
	return m.isContended, m.debt
}

func (m *Monitor) addSample(current sample) {
	last := m.last
	m.last = current
	total, idle, own := current.total-last.total, current.idle-last.idle, current.own-last.own
	if current.coreCount != last.coreCount || total <= 0 {
		m.isContended, m.debt = false, 0
		return
	}
	// The kernel's work for this process, such as writeback, counts as that of others. It stays below half of the own time.
	elapsed, others := total/float64(current.coreCount), total-idle-own
	if m.isContended = idle < minIdleCores*elapsed && others > own/2; m.isContended {
		m.debt = min(max(m.debt+own/(minShare*float64(current.coreCount))-elapsed, 0), maxDebt)
	} else {
		m.debt = 0
	}
}

func readSample() (result sample, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return result, err
	}
	var own unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &own); err != nil {
		return result, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return result, err
	}
	stat, err := proc.Stat()
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			// Stolen time is neither idle nor that of another process.
			result.coreCount, result.idle = result.coreCount+1, result.idle+core.Idle+core.Iowait
			result.total += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Idle + core.Iowait
		}
	}
	result.own = time.Duration(own.Nano()).Seconds()
	return result, err
}
