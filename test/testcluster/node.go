package testcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/dev/bench/scrape"
	"github.com/quillfern/snapws/internal/dev/devcluster"
	"github.com/quillfern/snapws/internal/platform/pidfile"
)

const (
	logTailBytes     = 3000
	crashReportBytes = 8000
)

// Node is one node of a Cluster.
type Node struct {
	*devcluster.Node
	// Client is nil for a storage node and a gateway.
	Client                      *client.Client
	t                           testing.TB
	runner                      nodeRunner
	overrides                   map[string]int64
	isStarted, isShared, isLost bool
}

// IsRunning reports whether the node has not exited. It may be paused, or not ready.
func (n *Node) IsRunning() bool { return n.runner.IsRunning() }

func (n *Node) requireUnshared() {
	n.t.Helper()
	require.False(n.t, n.isShared, "%s belongs to a shared cluster: a test that injects faults or reads metrics needs testcluster.Start", n.Name)
}

// requireOwnProcess skips the test if the node is not a process.
func (n *Node) requireOwnProcess() {
	n.t.Helper()
	n.requireUnshared()
	RequireIntegration(n.t)
}

// Start starts the node unless it is running, and does not wait for it.
func (n *Node) Start() {
	n.t.Helper()
	n.CheckAlive()
	require.NoError(n.t, n.runner.Start())
	n.isStarted = true
}

// CheckAlive fails the test if the node has exited unasked.
func (n *Node) CheckAlive() {
	n.t.Helper()
	if n.isStarted && !n.IsRunning() {
		n.t.Errorf("%s exited unasked; its log ends with:\n%s", n.Name, n.readLogTail())
	}
}

// WaitReady waits until the node serves requests, and a storage node has recovered or an executor has tried to recover each mount.
func (n *Node) WaitReady() {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), WaitTimeout)
	defer cancel()
	require.NoError(n.t, n.WaitReadyWhile(ctx, n.IsRunning))
	if n.Client == nil {
		return
	}
	// An executor that recovers slowly serves its other mounts meanwhile.
	executor := client.New(n.GetOperatorSocket())
	defer executor.Close()
	WaitUntil(n.t, n.Name+" has tried to recover its mounts", func() bool {
		mounts, err := executor.ListMounts(ctx)
		require.NoError(n.t, err)
		return !slices.ContainsFunc(mounts, func(mount client.Mount) bool {
			return strings.Contains(mount.Problem, "has not recovered this mount yet")
		})
	})
}

// Kill sends SIGKILL and waits for the process to exit.
func (n *Node) Kill() {
	n.t.Helper()
	n.requireOwnProcess()
	n.endProcess(n.Node.Kill)
}

// Stop sends SIGTERM, or ends the context of a node in this process, and waits for the node to exit.
func (n *Node) Stop() {
	n.t.Helper()
	n.requireUnshared()
	n.endProcess(n.runner.Stop)
}

func (n *Node) endProcess(end func(context.Context) error) {
	n.t.Helper()
	n.CheckAlive()
	n.isStarted = false
	// The test's context has ended when clean-up functions run.
	ctx, cancel := context.WithTimeout(context.Background(), WaitTimeout)
	defer cancel()
	assert.NoError(n.t, end(ctx))
}

// Restart kills the node if it is running, starts it, and waits until it is ready.
func (n *Node) Restart() {
	n.t.Helper()
	n.Kill()
	n.Start()
	n.WaitReady()
}

// Pause sends SIGSTOP, and waits until it has taken effect: until one thread handles the signal, the others go on serving.
func (n *Node) Pause() {
	n.t.Helper()
	n.requireOwnProcess()
	require.NoError(n.t, n.Signal(syscall.SIGSTOP))
	pid, err := pidfile.GetHolder(n.PIDFile)
	require.NoError(n.t, err)
	WaitUntilStopped(n.t, pid)
}

// WaitUntilStopped waits until a SIGSTOP has taken effect in every thread of the process pid.
func WaitUntilStopped(t testing.TB, pid int) {
	t.Helper()
	WaitUntil(t, fmt.Sprintf("process %d stops", pid), func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is valid.
		return !slices.ContainsFunc(paths, func(path string) bool {
			status, _ := os.ReadFile(path) // A thread that has ended does not run.
			return runnableState.Match(status)
		})
	})
}

// runnableState leaves out a thread in uninterruptible sleep, which stops before it leaves the kernel.
var runnableState = regexp.MustCompile(`(?m)^State:\s+[RS] `)

// Resume sends SIGCONT.
func (n *Node) Resume() {
	n.t.Helper()
	require.NoError(n.t, n.Signal(syscall.SIGCONT))
}

// UseDefaultPool gives an executor that has a disk of its own an allocated pool with the default headroom, from its next start.
func (n *Node) UseDefaultPool() {
	n.Environment = append(n.Environment, "SNAPWS_SPARSE_POOL=false", "SNAPWS_POOL_HEADROOM=")
}

// Wipe kills the node and empties its data directory. An executor's kernel mounts and device server go too.
func (n *Node) Wipe() {
	n.t.Helper()
	n.Kill()
	n.KillDeviceServer()
	require.NoError(n.t, DetachMounts(n.DataDirectory))
	entries, err := os.ReadDir(n.DataDirectory)
	if !errors.Is(err, fs.ErrNotExist) {
		require.NoError(n.t, err)
	}
	for _, entry := range entries {
		removeTree(n.t, filepath.Join(n.DataDirectory, entry.Name()))
	}
}

// SaveDisk kills the node and replaces the directory backup with a copy of its data directory.
func (n *Node) SaveDisk(backup string) {
	n.t.Helper()
	n.Kill()
	removeTree(n.t, backup)
	RunTool(n.t, "cp", "-a", "--one-file-system", n.DataDirectory, backup)
}

// RestoreDisk kills the node and replaces its data with the copy that SaveDisk made.
func (n *Node) RestoreDisk(backup string) {
	n.t.Helper()
	n.Wipe()
	RunTool(n.t, "cp", "-a", backup+"/.", n.DataDirectory)
}

// ReadMetric returns the sum of the metric's series that have all labels, each given as "key=value".
func (n *Node) ReadMetric(name string, labels ...string) float64 {
	n.t.Helper()
	n.requireOwnProcess() // A process has one registry.
	metrics, err := scrape.ReadMetrics(n.t.Context(), n.MetricsURL)
	require.NoError(n.t, err)
	return metrics.SumSeries(name, labels...)
}

func (n *Node) shutDown() {
	n.t.Helper()
	if runNode != nil {
		n.Stop()
	} else {
		n.Kill()
	}
	if n.Client != nil {
		n.KillDeviceServer() // It would stay for the reads that wait.
		n.Client.Close()
	}
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)|the state checksums differ|` + transport.PanicMessage)

// findCrashReport returns the log at path from its first match of crashPattern, or nil.
func findCrashReport(path string) []byte {
	data, _ := os.ReadFile(path) // A node that never started has no log.
	if match := crashPattern.FindIndex(data); match != nil {
		return data[match[0]:min(len(data), match[0]+crashReportBytes)]
	}
	return nil
}

func (n *Node) checkLog() {
	n.t.Helper()
	if report := findCrashReport(n.LogFile); report != nil {
		n.t.Errorf("%s crashed, diverged or has a data race:\n%s", n.Name, report)
	}
}

func (n *Node) readLogTail() []byte {
	data, _ := os.ReadFile(n.LogFile) // A node that never started has no log.
	return data[max(0, len(data)-logTailBytes):]
}
