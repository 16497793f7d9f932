package testcluster

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// GetDeviceMarkerPath names the file that an executor's device server keeps while it runs.
func (n *Node) GetDeviceMarkerPath() string {
	return filepath.Join(n.DataDirectory, "devices", "running")
}

// FindDeviceServer returns the process ID of an executor's device server, or 0.
func (n *Node) FindDeviceServer() int {
	n.t.Helper()
	if _, err := os.Lstat(n.GetDeviceMarkerPath()); err != nil {
		return 0
	}
	processes, err := procfs.AllProcs()
	require.NoError(n.t, err)
	for _, process := range processes {
		if arguments, _ := process.CmdLine(); len(arguments) > 0 && slices.Equal(arguments[1:], []string{"device-server", n.DataDirectory}) {
			return process.PID
		}
	}
	return 0
}

// KillDeviceServer sends SIGKILL to an executor's device server, waits for its exit, and reports whether there was one.
func (n *Node) KillDeviceServer() bool {
	n.t.Helper()
	processID := n.FindDeviceServer()
	if processID == 0 {
		return false
	}
	descriptor, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return false // It has just exited.
	}
	defer unix.Close(descriptor)
	_ = unix.PidfdSendSignal(descriptor, unix.SIGKILL, nil, 0) // The wait reports a failure.
	WaitUntil(n.t, "the device server has exited", func() bool {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, int(time.Second.Milliseconds()))
		return readyCount > 0
	})
	return true
}
