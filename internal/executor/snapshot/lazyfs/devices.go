package lazyfs

import (
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// devices holds this process's descriptors of /dev/fuse. A server removes its own just after it
// was closed, so a number can briefly belong to another file.
var devices = struct {
	sync.Mutex
	servers map[*fileSystem]int
}{servers: map[*fileSystem]int{}}

// RunWithoutDevices calls function, which may only make system calls, on a thread whose
// descriptor table lacks /dev/fuse. Calls that reach this process's own FUSE servers need it:
// after SIGKILL, a thread that awaits a reply cannot exit until /dev/fuse is closed,
// and a shared descriptor table is closed only when every thread has exited.
func RunWithoutDevices(function func() error) error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread() // It is not unlocked, so the thread ends with this goroutine.
		if unix.Gettid() == unix.Getpid() {
			// The main thread cannot end. While it is locked here, the next goroutine gets another.
			defer runtime.UnlockOSThread()
			result <- RunWithoutDevices(function)
		} else if err := closeDevicesInThread(); err != nil {
			result <- err
		} else {
			result <- function()
		}
	}()
	return <-result
}

func closeDevicesInThread() error {
	devices.Lock()
	defer devices.Unlock()
	if err := unix.Unshare(unix.CLONE_FILES); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	for _, device := range devices.servers {
		var stat unix.Statx_t
		if unix.Statx(device, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFCHR {
			unix.Close(device)
		}
	}
	return nil
}

func openDevice(server *fileSystem) (int, error) {
	devices.Lock()
	defer devices.Unlock()
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &os.PathError{Op: "open", Path: "/dev/fuse", Err: err}
	}
	devices.servers[server] = device
	return device, nil
}

func forgetDevice(server *fileSystem) {
	devices.Lock()
	defer devices.Unlock()
	delete(devices.servers, server)
}
