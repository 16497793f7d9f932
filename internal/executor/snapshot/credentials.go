package snapshot

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
)

// Credentials identifies the user on whose behalf a path is opened. The zero value is root.
type Credentials struct {
	UID, GID uint32
	Groups   []uint32
	// ProcessID is the process whose root and mount namespace OpenDirectory uses. 0 is this one.
	ProcessID int32
}

// RunAs calls function with the file permissions of user.
func RunAs(user Credentials, function func() error) error { return user.run(function) }

// run calls function on a thread whose file accesses the kernel checks against c.
// Goroutines that function starts do not inherit the credentials.
func (c Credentials) run(function func() error) error {
	if c.UID == 0 {
		return function() // The executor's own permissions do not exceed the caller's.
	}
	if int(c.UID) == os.Geteuid() {
		return runWithoutFileCapabilities(function)
	}
	if os.Geteuid() != 0 {
		// The kernel suspends CAP_DAC_OVERRIDE and its like only when the file system user ID changes from 0.
		return apierror.New(apierror.PermissionDenied, "an executor with user ID %d cannot act for user ID %d", os.Geteuid(), c.UID)
	}
	ownGroups, err := unix.Getgroups()
	if err != nil {
		return fmt.Errorf("get groups: %w", err)
	}
	groups := make([]int, len(c.Groups))
	for index, group := range c.Groups {
		groups[index] = int(group)
	}
	runtime.LockOSThread()
	defer func() {
		// If this fails, the thread stays locked and ends with its goroutine.
		if setThreadCredentials(os.Geteuid(), os.Getegid(), ownGroups) == nil {
			runtime.UnlockOSThread()
		}
	}()
	if err := setThreadCredentials(int(c.UID), int(c.GID), groups); err != nil {
		return apierror.New(apierror.PermissionDenied, "an executor with user ID %d cannot act for user ID %d: %w", os.Geteuid(), c.UID, err)
	}
	return function()
}

// runWithoutFileCapabilities suspends the capabilities that override file permissions, which an executor that is not root may have been given.
func runWithoutFileCapabilities(function func() error) error {
	const fileCapabilities = 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_DAC_READ_SEARCH | 1<<unix.CAP_FOWNER
	header, own := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	if err := unix.Capget(&header, &own[0]); err != nil {
		return fmt.Errorf("get capabilities: %w", err)
	} else if own[0].Effective&fileCapabilities == 0 {
		return function()
	}
	runtime.LockOSThread()
	defer func() {
		// If this fails, the thread stays locked and ends with its goroutine.
		if unix.Capset(&header, &own[0]) == nil {
			runtime.UnlockOSThread()
		}
	}()
	reduced := own
	reduced[0].Effective &^= fileCapabilities
	if err := unix.Capset(&header, &reduced[0]); err != nil {
		return fmt.Errorf("suspend capabilities: %w", err)
	}
	return function()
}

// setThreadCredentials affects only the calling thread, unlike the functions of package syscall.
func setThreadCredentials(uid, gid int, groups []int) error {
	groupsErr := unix.Setgroups(groups)
	// These calls never fail. They return the previous value, so a second call shows the effect of the first.
	_, _ = unix.Setfsgid(gid), unix.Setfsuid(uid)
	actualGID, _ := unix.SetfsgidRetGid(gid)
	actualUID, _ := unix.SetfsuidRetUid(uid)
	if actualUID != uid || actualGID != gid {
		return unix.EPERM
	}
	return groupsErr
}
