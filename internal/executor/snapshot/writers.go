package snapshot

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const groupIdleTime = 100 * time.Millisecond

// writerDetector tells whether a file is open for writing, with no effect on the file's users.
//
// fanotify silently declines to add an ignore mask to an inode that is open for writing, so the removal of that
// mask then fails. The manual does not promise this, so a detector exists only after it has passed a test.
//
// A user has only 128 groups by default, which rename records need too. So the group exists only while files are being checked.
type writerDetector struct {
	// groupMutex guards group, which is -1 while it is closed. isUsed is cleared every groupIdleTime.
	groupMutex sync.RWMutex
	group      int
	isUsed     atomic.Bool
	// mutexes keeps two checks of one inode from sharing a mark.
	mutexes [64]sync.Mutex
}

// getWriterDetector returns nil if this process cannot use fanotify so now.
var getWriterDetector = cacheWriterDetector(openWriterDetector)

// cacheWriterDetector is sync.OnceValue, but calls open again after EMFILE: a user has few fanotify groups, and other processes may release theirs.
func cacheWriterDetector(open func() (*writerDetector, error)) func() *writerDetector {
	var mutex sync.Mutex
	var logOnce sync.Once
	var isFinal atomic.Bool
	var detector *writerDetector
	return func() *writerDetector {
		if isFinal.Load() {
			return detector
		}
		mutex.Lock()
		defer mutex.Unlock()
		if !isFinal.Load() {
			var err error
			if detector, err = open(); err != nil {
				logOnce.Do(func() { slog.Debug("using leases to detect open files", "reason", err) })
			}
			isFinal.Store(!errors.Is(err, unix.EMFILE))
		}
		return detector
	}
}

func openWriterDetector() (*writerDetector, error) {
	detector := &writerDetector{group: -1}
	if err := detector.runSelfTest(); err != nil {
		return nil, err
	}
	return detector, nil
}

// lockGroup returns with groupMutex held for reading and an open group, or else an error.
func (d *writerDetector) lockGroup() error {
	for {
		d.isUsed.Store(true)
		if d.groupMutex.RLock(); d.group >= 0 {
			return nil
		}
		d.groupMutex.RUnlock()
		if err := d.openGroup(); err != nil {
			return err
		}
	}
}

func (d *writerDetector) openGroup() error {
	d.groupMutex.Lock()
	defer d.groupMutex.Unlock()
	if d.group >= 0 {
		return nil
	}
	group, err := unix.FanotifyInit(unix.FAN_CLOEXEC, unix.O_RDONLY)
	if errors.Is(err, unix.EPERM) {
		group, err = unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_REPORT_FID, unix.O_RDONLY) // This form needs no privilege.
	}
	if err == nil {
		d.group = group
		time.AfterFunc(groupIdleTime, d.closeIdleGroup)
	}
	return os.NewSyscallError("fanotify_init", err)
}

func (d *writerDetector) closeIdleGroup() {
	if d.isUsed.Swap(false) {
		time.AfterFunc(groupIdleTime, d.closeIdleGroup)
		return
	}
	d.groupMutex.Lock()
	group := d.group
	d.group = -1
	d.groupMutex.Unlock()
	unix.Close(group) // It waits for a grace period of the kernel.
}

func (d *writerDetector) runSelfTest() error {
	syscall.ForkLock.RLock() // A starting child process would keep the closed descriptor open.
	defer syscall.ForkLock.RUnlock()
	memory, err := unix.MemfdCreate("snapws-probe", unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	reader, err := unix.Open(GetDescriptorPath(memory), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	unix.Close(memory)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	defer unix.Close(reader)
	wasOpen, firstErr := d.checkFile(reader, 0)
	writer, err := unix.Open(GetDescriptorPath(reader), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	defer unix.Close(writer)
	isOpen, err := d.checkFile(reader, 0)
	if err = errors.Join(firstErr, err); err == nil && (wasOpen || !isOpen) {
		return errors.New("fanotify's ignore masks do not tell whether a file is open for writing")
	}
	return err
}

func (d *writerDetector) checkFile(descriptor int, inode uint64) (isOpen bool, err error) {
	if err := d.lockGroup(); err != nil {
		return false, err
	}
	defer d.groupMutex.RUnlock()
	mutex := &d.mutexes[inode%uint64(len(d.mutexes))]
	mutex.Lock()
	defer mutex.Unlock()
	if err = unix.FanotifyMark(d.group, unix.FAN_MARK_ADD|unix.FAN_MARK_IGNORED_MASK, unix.FAN_OPEN, descriptor, ""); err == nil {
		if err = unix.FanotifyMark(d.group, unix.FAN_MARK_REMOVE|unix.FAN_MARK_IGNORED_MASK, unix.FAN_OPEN, descriptor, ""); errors.Is(err, unix.ENOENT) {
			return true, nil
		}
	}
	return false, os.NewSyscallError("fanotify_mark", err)
}

// CheckOpenForWriting reports whether any process has the file open or mapped for writing, or why that is unknown.
func CheckOpenForWriting(descriptor int, inode uint64) (isOpen bool, err error) {
	if detector := getWriterDetector(); detector != nil {
		if isOpen, err := detector.checkFile(descriptor, inode); err == nil {
			return isOpen, nil
		}
	}
	// A lease is the second choice: while it is held, a non-blocking open for writing fails with EAGAIN.
	switch _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_RDLCK); {
	case err == nil:
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_UNLCK) // Closing the file also ends the lease.
		return false, nil
	case errors.Is(err, unix.EAGAIN):
		return true, nil
	case errors.Is(err, unix.EACCES):
		return false, errors.New("it belongs to another user, and the executor lacks both CAP_LEASE and fanotify")
	default:
		return false, fmt.Errorf("its file system allows neither fanotify marks nor leases (see the sysctl fs.leases-enable): %w", err)
	}
}

// CanUseFanotify reports whether this process detects open files without leases.
func CanUseFanotify() bool {
	detector := getWriterDetector()
	if detector == nil || detector.lockGroup() != nil {
		return false
	}
	detector.groupMutex.RUnlock()
	return true
}
