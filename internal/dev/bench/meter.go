package bench

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Usage divides the time of a set of cores, in core-seconds.
type Usage struct {
	Busy float64 `json:"busy"`
	// Reader and Network are parts of Busy. Reader is the benchmark's process and its children, with their system calls.
	Reader  float64 `json:"reader"`
	Network float64 `json:"network"`
	// IOWait includes reads that wait for missing content. Disk tells those from reads of the disk.
	IOWait float64 `json:"iowait"`
	Idle   float64 `json:"idle"`
	// Steal is the time for which the host did not run a virtual core.
	Steal float64 `json:"steal"`
	// Disk overlaps the others. It is the time for which the disk had a request, multiplied by the number of cores.
	Disk float64 `json:"disk"`
}

// addScaled returns u + factor*other.
func (u Usage) addScaled(factor float64, other Usage) Usage {
	return Usage{
		u.Busy + factor*other.Busy, u.Reader + factor*other.Reader, u.Network + factor*other.Network, u.IOWait + factor*other.IOWait,
		u.Idle + factor*other.Idle, u.Steal + factor*other.Steal, u.Disk + factor*other.Disk,
	}
}

func (u Usage) getTotal() float64 { return u.Busy + u.IOWait + u.Idle + u.Steal }

// getShares scales u to a total of 1.
func (u Usage) getShares() Usage {
	if u.getTotal() <= 0 {
		return Usage{}
	}
	return Usage{}.addScaled(1/u.getTotal(), u)
}

// A Meter reads the Usage of the cores in this process's affinity mask, which should be the executor's and run nothing else.
// A nil Meter reads zeros.
type Meter struct {
	proc         procfs.FS
	cores        unix.CPUSet
	diskStatPath string
	networkPID   int
}

// NewMeter observes the disk that holds directory. Usage.Network is the time of the process networkPID, such as a tunnel, or for 0 that of soft interrupts.
func NewMeter(directory string, networkPID int) (_ *Meter, err error) {
	m := &Meter{networkPID: networkPID}
	if m.proc, err = procfs.NewDefaultFS(); err != nil {
		return nil, err
	}
	if err := unix.SchedGetaffinity(0, &m.cores); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	var status unix.Stat_t
	if err := unix.Stat(directory, &status); err != nil {
		return nil, &os.PathError{Op: "stat", Path: directory, Err: err}
	}
	// Major number 0 is a file system without one block device, such as tmpfs.
	if unix.Major(status.Dev) != 0 {
		m.diskStatPath = fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(status.Dev), unix.Minor(status.Dev))
	}
	_, err = m.readUsage()
	return m, err
}

// startInterval returns the function that ends the interval and adds its Usage to total. An interval with a failed reading adds nothing.
func (m *Meter) startInterval(total *Usage) (endInterval func()) {
	if m == nil {
		return func() {}
	}
	start, startErr := m.readUsage()
	return func() {
		if end, err := m.readUsage(); err == nil && startErr == nil {
			*total = total.addScaled(1, end.addScaled(-1, start))
		}
	}
}

func (m *Meter) readUsage() (usage Usage, _ error) {
	stat, err := m.proc.Stat()
	if err != nil {
		return usage, err
	}
	for index, core := range stat.CPU {
		if m.cores.IsSet(int(index)) {
			busy := core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ
			usage = usage.addScaled(1, Usage{Busy: busy, Network: core.SoftIRQ, IOWait: core.Iowait, Idle: core.Idle, Steal: core.Steal})
		}
	}
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var resources syscall.Rusage
		if err := syscall.Getrusage(who, &resources); err != nil {
			return usage, os.NewSyscallError("getrusage", err)
		}
		usage.Reader += time.Duration(resources.Utime.Nano() + resources.Stime.Nano()).Seconds()
	}
	if m.networkPID != 0 {
		seconds, err := m.readProcessSeconds(m.networkPID)
		if err != nil {
			return usage, err
		}
		// The process serves all cores of the machine.
		usage.Network = seconds * float64(m.cores.Count()) / float64(len(stat.CPU))
	}
	diskSeconds, err := m.readDiskSeconds()
	usage.Disk = diskSeconds * float64(m.cores.Count())
	return usage, err
}

func (m *Meter) readProcessSeconds(pid int) (float64, error) {
	process, err := m.proc.Proc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.CPUTime(), err
}

func (m *Meter) readDiskSeconds() (float64, error) {
	const ioTicksIndex = 9
	if m.diskStatPath == "" {
		return 0, nil
	}
	data, err := os.ReadFile(m.diskStatPath)
	if err != nil {
		return 0, err
	}
	fields := strings.Fields(string(data))
	if len(fields) <= ioTicksIndex {
		return 0, fmt.Errorf("%q has %d fields, expected over %d", m.diskStatPath, len(fields), ioTicksIndex)
	}
	milliseconds, err := strconv.ParseFloat(fields[ioTicksIndex], 64)
	return milliseconds / 1000, err
}
