package testcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcommand"
)

// Cgroup is a cgroup of one test.
type Cgroup struct {
	*cgroup.Child
	t testing.TB
}

// NewCgroup creates a cgroup of version 1 or 2, or with 0 of either, and skips the test if this process cannot.
func NewCgroup(t testing.TB, version int) *Cgroup {
	t.Helper()
	RequireIntegration(t)
	child, err := cgroup.CreateChild(version)
	if err != nil {
		t.Skipf("this test needs a cgroup: %v", err)
	}
	c := &Cgroup{child, t}
	t.Cleanup(func() { require.NoError(t, child.Remove()) })
	return c
}

// StartProcess starts command in the cgroup, and kills its process group when the test ends.
func (c *Cgroup) StartProcess(command *exec.Cmd) {
	c.t.Helper()
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(c.t, c.Start(testcommand.LogErrors(c.t, command)))
	c.t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It may have exited.
		c.SetFrozen(false)
		_ = command.Wait() // It reports the signal.
		WaitUntil(c.t, "the process group has ended", func() bool { return !c.hasProcessGroup(command.Process.Pid) })
	})
}

func (c *Cgroup) hasProcessGroup(groupID int) bool {
	group := c.open()
	defer group.Close()
	processIDs, err := group.ListProcesses()
	require.NoError(c.t, err)
	for _, processID := range processIDs {
		if actual, err := syscall.Getpgid(processID); err != nil || actual == groupID {
			return true
		}
	}
	return false
}

func (c *Cgroup) open() *cgroup.Cgroup {
	group, err := cgroup.Open(c.Path)
	require.NoError(c.t, err)
	return group
}

// SetFrozen freezes or thaws the cgroup, as a supervisor would.
func (c *Cgroup) SetFrozen(isFrozen bool) {
	group := c.open()
	defer group.Close()
	if isFrozen {
		require.NoError(c.t, group.Freeze(c.t.Context()))
	} else {
		require.NoError(c.t, group.Thaw())
	}
}

// IsFrozen reports whether the cgroup is frozen or freezing. It shares no code with the product.
func (c *Cgroup) IsFrozen() bool {
	state, err := os.ReadFile(filepath.Join(c.Path, "cgroup.freeze"))
	if err != nil {
		state, err = os.ReadFile(filepath.Join(c.Path, "freezer.state"))
	}
	require.NoError(c.t, err)
	return !strings.HasPrefix(string(state), "0") && !strings.HasPrefix(string(state), "THAWED")
}
