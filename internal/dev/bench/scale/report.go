package scale

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/dev/bench"
	"github.com/quillfern/snapws/internal/dev/bench/scrape"
	"github.com/quillfern/snapws/internal/dev/devcluster"
)

const maxListedMessages = 10

// Report is the result of Run. OK means that no call failed and no response was wrong.
type Report struct {
	OK             bool     `json:"ok"`
	Config         Config   `json:"config"`
	SetupSeconds   float64  `json:"setup_seconds"`
	Phases         []*Phase `json:"phases"`
	FailureCount   int      `json:"failure_count"`
	ViolationCount int      `json:"violation_count"`
	Violations     []string `json:"violations"`
}

// Phase is the result of one scenario.
type Phase struct {
	Scenario Scenario `json:"scenario"`
	Seconds  float64  `json:"seconds"`
	// RunsPerSecond counts the mounts that completed in the measured period.
	RunsPerSecond float64 `json:"runs_per_second"`
	// Mount counts from a run's scheduled arrival. Both include the calls that started in the measured period and completed later.
	Mount             bench.Distribution `json:"mount"`
	Commit            bench.Distribution `json:"commit"`
	RowsPerMount      float64            `json:"rows_per_mount"`
	LeaderCores       float64            `json:"leader_cores"`
	MeanFollowerCores float64            `json:"mean_follower_cores"`
	// StorageMemoryBytes is the largest resident set at the end.
	StorageMemoryBytes int64    `json:"storage_memory_bytes"`
	FailureCount       int      `json:"failure_count"`
	Failures           []string `json:"failures"`
}

// WriteText prints the phase on one line, and then its failures.
func (p *Phase) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "%s: %.2f s", p.Scenario, p.Seconds)
	if p.Mount.Count > 0 {
		fmt.Fprintf(writer, ", %.0f runs/s, %.0f rows a mount, mount p50/p99 %.1f/%.1f ms", p.RunsPerSecond, p.RowsPerMount, p.Mount.P50, p.Mount.P99)
	}
	if p.Commit.Count > 0 {
		fmt.Fprintf(writer, ", commit p50/p99 %.1f/%.1f ms", p.Commit.P50, p.Commit.P99)
	}
	fmt.Fprintf(writer, ", leader/follower %.2f/%.2f cores, %d MB, %d failed\n", p.LeaderCores, p.MeanFollowerCores, p.StorageMemoryBytes/1e6, p.FailureCount)
	for _, message := range p.Failures {
		fmt.Fprintf(writer, "  %q\n", message)
	}
}

// WriteText prints what Phase.WriteText does not.
func (r *Report) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "%d simulated executors, %d workspaces (setup %.1f s): %d failed calls, %d wrong answers\n",
		r.Config.ExecutorCount, r.Config.WorkspaceCount, r.SetupSeconds, r.FailureCount, r.ViolationCount)
	for _, message := range r.Violations {
		fmt.Fprintf(writer, "  %q\n", message)
	}
}

// A messageList counts messages, and retains the first ones.
type messageList struct {
	mutex    sync.Mutex
	count    int
	messages []string
}

func (l *messageList) add(format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count++; l.count <= maxListedMessages {
		l.messages = append(l.messages, fmt.Sprintf(format, arguments...))
	}
}

type timedCall struct {
	start, end time.Time
	rowCount   int
	isFailed   bool
}

// A measurement collects the calls of one scenario, those of its warm-up included.
type measurement struct {
	storageNodes []*devcluster.Node
	start, end   time.Time
	// before and after have the metrics of each storage node, or nil for one that did not respond.
	before, after []scrape.Metrics
	failures      messageList

	mutex           sync.Mutex
	mounts, commits []timedCall
}

// measure makes the duration of action the measured period.
func (m *measurement) measure(ctx context.Context, action func() error) error {
	m.before, m.start = m.scrapeNodes(ctx), time.Now()
	err := action()
	m.end = time.Now()
	m.after = m.scrapeNodes(ctx)
	return err
}

func (m *measurement) scrapeNodes(ctx context.Context) []scrape.Metrics {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	nodes := m.storageNodes
	samples := make([]scrape.Metrics, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { samples[index], _ = scrape.ReadMetrics(ctx, node.MetricsURL) }) // A node may be down.
	}
	group.Wait()
	return samples
}

func (m *measurement) addMount(start time.Time, rowCount int, err error) {
	m.addCall(&m.mounts, start, rowCount, err)
}

func (m *measurement) addCommit(start time.Time, err error) { m.addCall(&m.commits, start, 0, err) }

func (m *measurement) addCall(calls *[]timedCall, start time.Time, rowCount int, err error) {
	call := timedCall{start: start, end: time.Now(), rowCount: rowCount, isFailed: err != nil}
	if err != nil {
		m.failures.add("%v", err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	*calls = append(*calls, call)
}

func (m *measurement) isMeasured(moment time.Time) bool {
	return !moment.Before(m.start) && !moment.After(m.end)
}

func (m *measurement) summarizeCalls(calls []timedCall) bench.Distribution {
	var latencies []bench.Milliseconds
	for _, call := range calls {
		if call.isFailed {
			latencies = append(latencies, bench.Milliseconds(math.Inf(1)))
		} else if m.isMeasured(call.start) {
			latencies = append(latencies, bench.Milliseconds(call.end.Sub(call.start).Microseconds())/1000)
		}
	}
	return bench.NewDistribution(latencies)
}

func (m *measurement) newPhase(scenario Scenario) *Phase {
	phase := &Phase{
		Scenario: scenario, Seconds: m.end.Sub(m.start).Seconds(), Mount: m.summarizeCalls(m.mounts), Commit: m.summarizeCalls(m.commits),
		FailureCount: m.failures.count, Failures: m.failures.messages,
	}
	mountCount, rowCount := 0, 0
	for _, call := range m.mounts {
		if !call.isFailed && m.isMeasured(call.end) {
			mountCount, rowCount = mountCount+1, rowCount+call.rowCount
		}
	}
	phase.RunsPerSecond, phase.RowsPerMount = float64(mountCount)/phase.Seconds, float64(rowCount)/float64(max(mountCount, 1))
	followerCount, followerCores := 0, 0.0
	for index, after := range m.after {
		if after == nil || m.before[index] == nil {
			continue
		}
		const cpuMetric = "process_cpu_seconds_total"
		cores := (after.SumSeries(cpuMetric) - m.before[index].SumSeries(cpuMetric)) / phase.Seconds
		if after.SumSeries("snapws_consensus_is_leader") == 1 {
			phase.LeaderCores = max(phase.LeaderCores, cores)
		} else {
			followerCount, followerCores = followerCount+1, followerCores+cores
		}
		phase.StorageMemoryBytes = max(phase.StorageMemoryBytes, int64(after.SumSeries("process_resident_memory_bytes")))
	}
	phase.MeanFollowerCores = followerCores / float64(max(followerCount, 1))
	return phase
}
