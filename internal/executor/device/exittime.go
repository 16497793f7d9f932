package device

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/durable"
)

// After a reboot, a marker alone cannot tell whether the server ended with the machine or before it, while runs went on.
// So the kernel records the time: the exit file is mapped, and holds a robust futex that one of the server's threads owns.
// However the process ends, the kernel writes to that futex, and this first write through the mapping sets the file's modification time.

// unsetExitTime is the modification time of the exit file while its server runs.
var unsetExitTime = time.Unix(1, 0)

func (d directory) getExitPath() string { return filepath.Join(string(d), "exit") }

// getOutagePath names the record of a server that ended in an earlier boot.
func (d directory) getOutagePath(serverID ID) string {
	return filepath.Join(d.getFailurePath(), serverID.String()+".outage")
}

// robustListHead is struct robust_list_head.
type robustListHead struct{ next, futexOffset, pendingEntry uintptr }

// robustList is global, because the kernel reads it when the thread exits.
var robustList robustListHead

// startExitRecorder makes the kernel set the time of the exit file when this process ends.
func (d directory) startExitRecorder() error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread lasts as long as the process.
		result <- d.holdExitFutex()
		select {}
	}()
	if err := <-result; err != nil {
		return fmt.Errorf("prepare %q: %w", d.getExitPath(), err)
	}
	return nil
}

func (d directory) holdExitFutex() error {
	file, err := os.OpenFile(d.getExitPath(), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	owner := binary.NativeEndian.AppendUint32(nil, uint32(unix.Gettid()))
	_, err = file.WriteAt(owner, 0)
	if err = errors.Join(err, os.Chtimes(file.Name(), unsetExitTime, unsetExitTime)); err != nil {
		return err
	}
	futex, err := unix.Mmap(int(file.Fd()), 0, len(owner), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	robustList = robustListHead{next: uintptr(unsafe.Pointer(&robustList)), pendingEntry: uintptr(unsafe.Pointer(&futex[0]))}
	if _, _, errno := unix.Syscall(unix.SYS_SET_ROBUST_LIST, uintptr(unsafe.Pointer(&robustList)), unsafe.Sizeof(robustList), 0); errno != 0 {
		return os.NewSyscallError("set_robust_list", errno)
	}
	return nil
}

// syncMarker makes the marker and the exit file survive a power loss. No mount waits for it.
func (d directory) syncMarker() {
	for _, path := range []string{d.getExitPath(), d.getMarkerPath(), string(d)} {
		if file, err := os.Open(path); err == nil {
			if err := errors.Join(file.Sync(), file.Close()); err != nil {
				slog.Warn("cannot sync a file of the device server", "path", path, "error", err)
			}
		}
	}
}

// An Outage is the time from the end of a server until that was noticed, after a reboot. A run that was active in it may have had a failed read.
type Outage struct{ Start, End time.Time }

// recordOutage records nothing if the machine stopped before the server did.
func (d directory) recordOutage(serverID ID) error {
	info, err := os.Stat(d.getExitPath())
	if errors.Is(err, os.ErrNotExist) || err == nil && info.ModTime().Equal(unsetExitTime) {
		return nil
	} else if err != nil {
		return err
	}
	var now unix.Timespec // No later change of a file gets a time before this clock's.
	if err := errors.Join(unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now), durable.MakeDirectories(d.getFailurePath(), 0o700)); err != nil {
		return err
	}
	return durable.WriteFile(d.getOutagePath(serverID), fmt.Appendln(nil, info.ModTime().UnixNano(), now.Nano()), 0o600)
}

// FindOutage returns nil unless the server ended before a reboot without its executor noticing.
func (c *Client) FindOutage(serverID ID) (*Outage, error) {
	data, err := os.ReadFile(c.directory.getOutagePath(serverID))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var startNanos, endNanos int64
	if err == nil {
		_, err = fmt.Sscan(string(data), &startNanos, &endNanos)
	}
	if err != nil {
		return nil, fmt.Errorf("read %q: %w", c.directory.getOutagePath(serverID), err)
	}
	return &Outage{time.Unix(0, startNanos), time.Unix(0, endNanos)}, nil
}
