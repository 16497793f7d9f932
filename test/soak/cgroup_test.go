//go:build integration

package soak

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The limits protect the rest of the machine, whose default is 32,768 process IDs.
const (
	maxThreadCount = 24_000
	maxMemoryBytes = 100_000_000_000
)

// controlGroups holds this process and its descendants, below the version 1 control groups that it started in.
type controlGroups struct {
	t *testing.T
	// directories is indexed by controller.
	directories map[string]string
}

func createControlGroups(t *testing.T) *controlGroups {
	self, err := procfs.Self()
	require.NoError(t, err)
	memberships, err := self.Cgroups()
	require.NoError(t, err)
	parents := map[string]string{}
	for _, membership := range memberships {
		for _, controller := range membership.Controllers {
			parents[controller] = filepath.Join("/sys/fs/cgroup", controller, membership.Path)
		}
	}
	g := &controlGroups{t, map[string]string{}}
	for file, value := range map[string]int64{"pids.max": maxThreadCount, "memory.limit_in_bytes": maxMemoryBytes, "cpu.shares": 100_000} {
		controller, _, _ := strings.Cut(file, ".")
		require.Contains(t, parents, controller, "this test needs version 1 control groups")
		g.directories[controller] = g.joinNewGroup(parents[controller], "snapws-soak-"+strconv.Itoa(os.Getpid()), file, value)
	}
	return g
}

// joinCPUGroup moves this process into a new group with the given weight.
func (g *controlGroups) joinCPUGroup(name string, weight int64) {
	g.joinNewGroup(g.directories["cpu"], name, "cpu.shares", weight)
}

func (g *controlGroups) joinNewGroup(parent, name, file string, value int64) string {
	directory := filepath.Join(parent, name)
	require.NoError(g.t, os.Mkdir(directory, 0o755))
	g.t.Cleanup(func() {
		// The nodes may still be running.
		members, err := os.ReadFile(filepath.Join(directory, "cgroup.procs"))
		assert.NoError(g.t, err)
		for pid := range strings.FieldsSeq(string(members)) {
			_ = os.WriteFile(filepath.Join(parent, "cgroup.procs"), []byte(pid), 0) // It may have exited.
		}
		assert.NoError(g.t, os.Remove(directory))
	})
	require.NoError(g.t, os.WriteFile(filepath.Join(directory, file), strconv.AppendInt(nil, value, 10), 0))
	require.NoError(g.t, os.WriteFile(filepath.Join(directory, "cgroup.procs"), []byte("0"), 0))
	return directory
}

// readCounter returns the number in a controller's file, such as "pids.current".
func (g *controlGroups) readCounter(file string) int64 {
	controller, _, _ := strings.Cut(file, ".")
	data, err := os.ReadFile(filepath.Join(g.directories[controller], file))
	assert.NoError(g.t, err)
	value, err := strconv.ParseInt(strings.TrimSpace(string(data)), 10, 64)
	assert.NoError(g.t, err)
	return value
}
