//go:build integration

package soak

import (
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/dev/bench"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/testcluster"
)

// abortThreadCount is below maxThreadCount, at which this process could not start a thread either.
const abortThreadCount = 22_000

// monitor logs resource usage and latencies, and kills the nodes if threads accumulate.
type monitor struct {
	t *testing.T
	// ctx ends when the monitor has killed the nodes.
	ctx      context.Context
	cluster  *testcluster.Cluster
	groups   *controlGroups
	calls    *callLog
	restarts chan bench.Traffic

	// pids is indexed by role.
	pids           map[string][]int
	lastSample     time.Time
	lastCPUSeconds map[int]float64
	lastCPU        procfs.CPUStat
}

func startMonitor(t *testing.T, cluster *testcluster.Cluster, groups *controlGroups) *monitor {
	ctx, cancel := context.WithCancel(t.Context())
	m := &monitor{
		t: t, ctx: ctx, cluster: cluster, groups: groups, restarts: make(chan bench.Traffic, 1),
		calls: &callLog{latencies: map[string][]time.Duration{}, openMounts: map[string]string{}},
		pids:  map[string][]int{"runs": {os.Getpid()}}, lastCPUSeconds: map[int]float64{},
	}
	for _, node := range cluster.ListNodes() {
		pid, err := pidfile.GetHolder(node.PIDFile)
		require.NoError(t, err)
		m.pids[string(node.Role)] = append(m.pids[string(node.Role)], pid)
	}
	var group sync.WaitGroup
	group.Go(m.logSamples)
	group.Go(func() {
		defer cancel()
		m.limitThreads()
	})
	t.Cleanup(group.Wait)
	return m
}

// restartPeriod aligns the samples with a trace that starts now.
func (m *monitor) restartPeriod(traffic bench.Traffic) { m.restarts <- traffic }

func (m *monitor) limitThreads() {
	for ; m.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if count := m.groups.readCounter("pids.current"); count > abortThreadCount {
			m.t.Errorf("killing the nodes: there are %d threads, and the limit is %d", count, abortThreadCount)
			for _, node := range m.cluster.ListNodes() {
				assert.NoError(m.t, node.Signal(syscall.SIGKILL))
			}
			return
		}
	}
}

func (m *monitor) logSamples() {
	var traffic bench.Traffic
	start, ticker := time.Now(), time.NewTicker(*samplePeriod)
	defer ticker.Stop()
	for {
		select {
		case <-m.ctx.Done():
			return
		case traffic = <-m.restarts:
			start = time.Now()
			ticker.Reset(min(*samplePeriod, traffic.Duration/2))
		case <-ticker.C:
		}
		m.t.Logf("second=%.0f %s %s", time.Since(start).Seconds(), m.calls.takeSummary(traffic.GetWorkspaceName(0)), m.sampleResources())
	}
}

// sampleResources gives each role's mean and largest resident set, its threads, and the cores that it used in all and in its busiest process.
func (m *monitor) sampleResources() (summary string) {
	seconds := time.Since(m.lastSample).Seconds()
	m.lastSample = time.Now()
	for _, role := range []string{"storage", "executor", "runs"} {
		var totalBytes, maxBytes, threadCount int
		var totalCores, maxCores float64
		for _, pid := range m.pids[role] {
			process, _ := procfs.NewProc(pid) // Stat fails too.
			stat, err := process.Stat()
			if err != nil {
				continue // The cluster reports a node that exited.
			}
			cores := (stat.CPUTime() - m.lastCPUSeconds[pid]) / seconds
			m.lastCPUSeconds[pid], totalCores, maxCores = stat.CPUTime(), totalCores+cores, max(maxCores, cores)
			totalBytes, maxBytes, threadCount = totalBytes+stat.ResidentMemory(), max(maxBytes, stat.ResidentMemory()), threadCount+stat.NumThreads
		}
		summary += fmt.Sprintf("| %s mb=%.1f/%.1f threads=%d cores=%.1f/%.1f ",
			role, float64(totalBytes/len(m.pids[role]))/1e6, float64(maxBytes)/1e6, threadCount, totalCores, maxCores)
	}
	proc, _ := procfs.NewDefaultFS() // Stat fails too.
	machine, err := proc.Stat()
	assert.NoError(m.t, err)
	idleSeconds := machine.CPUTotal.Idle + machine.CPUTotal.Iowait - m.lastCPU.Idle - m.lastCPU.Iowait
	m.lastCPU = machine.CPUTotal
	return summary + fmt.Sprintf("| idle_cores=%.1f kernel_gb=%.1f total_gb=%.1f", idleSeconds/seconds,
		float64(m.groups.readCounter("memory.kmem.usage_in_bytes"))/1e9, float64(m.groups.readCounter("memory.usage_in_bytes"))/1e9)
}
