package testcluster

import (
	"errors"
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

// FindDeviceProcesses returns the process IDs of an executor's device server and of its standby. Each is 0 if there is none.
func (n *Node) FindDeviceProcesses() (serverID, standbyID int) {
	n.t.Helper()
	if _, err := os.Lstat(n.GetDeviceMarkerPath()); err != nil {
		return 0, 0
	}
	processes, err := procfs.AllProcs()
	require.NoError(n.t, err)
	parentIDs := map[int]int{}
	for _, process := range processes {
		arguments, _ := process.CmdLine() // The process may have exited.
		arguments = slices.DeleteFunc(arguments, func(argument string) bool { return argument == "--standby" })
		if len(arguments) == 0 || !slices.Equal(arguments[1:], []string{"device-server", n.DataDirectory}) {
			continue
		}
		if stat, err := process.Stat(); err == nil {
			parentIDs[process.PID] = stat.PPID
		}
	}
	for processID, parentID := range parentIDs {
		if _, isStandby := parentIDs[parentID]; isStandby {
			standbyID = processID
		} else {
			serverID = processID
		}
	}
	return serverID, standbyID
}

// FindDeviceServer returns the process ID of an executor's device server, or 0.
func (n *Node) FindDeviceServer() int {
	n.t.Helper()
	serverID, _ := n.FindDeviceProcesses()
	return serverID
}

// KillDeviceServer sends SIGKILL to an executor's device server and its standby at once, waits for their exit, and reports whether there was one.
func (n *Node) KillDeviceServer() bool {
	n.t.Helper()
	serverID := n.FindDeviceServer()
	groupID, err := unix.Getpgid(serverID)
	if serverID == 0 || err != nil {
		return false
	}
	require.NotEqual(n.t, unix.Getpgrp(), groupID, "the device server has a session of its own")
	_ = unix.Kill(-groupID, unix.SIGKILL) // The wait reports a failure.
	WaitUntil(n.t, "the device server and its standby have exited", func() bool {
		processes, err := procfs.AllProcs()
		require.NoError(n.t, err)
		return !slices.ContainsFunc(processes, func(process procfs.Proc) bool {
			stat, err := process.Stat()
			return err == nil && stat.PGRP == groupID && (stat.State != "Z" || stat.NumThreads > 1)
		})
	})
	return true
}

// KillProcess sends SIGKILL to a process of an executor's device server, and waits for its exit. It does nothing for 0, or a process that has exited.
func (n *Node) KillProcess(processID int) {
	n.t.Helper()
	descriptor, err := unix.PidfdOpen(processID, 0)
	if processID == 0 || errors.Is(err, unix.ESRCH) {
		return
	}
	require.NoError(n.t, err)
	defer unix.Close(descriptor)
	_ = unix.PidfdSendSignal(descriptor, unix.SIGKILL, nil, 0) // The wait reports a failure.
	WaitUntil(n.t, "the process has exited", func() bool {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, int(time.Second.Milliseconds()))
		return readyCount > 0
	})
}
