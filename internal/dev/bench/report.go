package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// maxListedCount bounds each list of messages in a report.
const maxListedCount = 20

// Milliseconds is a latency. An unsaved run makes it infinite, which is null in JSON.
type Milliseconds float64

func toMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Microseconds()) / 1000
}

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// Distribution summarizes latencies by nearest rank.
type Distribution struct {
	Count int          `json:"count"`
	P50   Milliseconds `json:"p50_ms"`
	P90   Milliseconds `json:"p90_ms"`
	P99   Milliseconds `json:"p99_ms"`
	Max   Milliseconds `json:"max_ms"`
}

func summarizeRuns(runs []playedRun, include func(playedRun) bool, getLatency func(playedRun) time.Duration) Distribution {
	var values []Milliseconds
	for _, run := range runs {
		switch {
		case !include(run):
		case run.Error != "":
			values = append(values, Milliseconds(math.Inf(1)))
		default:
			values = append(values, toMilliseconds(getLatency(run)))
		}
	}
	return NewDistribution(values)
}

// NewDistribution sorts values.
func NewDistribution(values []Milliseconds) Distribution {
	if len(values) == 0 {
		return Distribution{}
	}
	slices.Sort(values)
	getPercentile := func(percent int) Milliseconds { return values[(len(values)*percent+99)/100-1] }
	return Distribution{len(values), getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100)}
}

func (r playedRun) getOverhead() time.Duration { return r.Mount + r.Read + r.Commit }

func (r playedRun) isContended() bool {
	return len(r.Executions) > 1 || len(r.Executions) == 1 && r.Executions[0].Attempts > 1
}

func includeAll(playedRun) bool { return true }

func selectRuns(runs []playedRun, include func(playedRun) bool) []playedRun {
	return slices.DeleteFunc(slices.Clone(runs), func(run playedRun) bool { return !include(run) })
}

// Interval is one point of the time series, over the runs that arrived in it.
type Interval struct {
	EndSeconds float64      `json:"end_seconds"`
	Overhead   Distribution `json:"overhead"`
	Sample
}

// Report is the result of a benchmark. Its main number is Overhead.P99.
type Report struct {
	Traffic Traffic `json:"traffic"`
	// OK means that every answer was right and every run was saved, during the warmup too.
	OK       bool         `json:"ok"`
	Overhead Distribution `json:"overhead"`

	Warm      Distribution `json:"warm"`
	Cold      Distribution `json:"cold"`
	Contended Distribution `json:"contended"`
	Light     Distribution `json:"light"`
	LightWarm Distribution `json:"light_warm"`
	LightCold Distribution `json:"light_cold"`
	Search    Distribution `json:"search"`

	Mount  Distribution `json:"mount"`
	Read   Distribution `json:"read"`
	Commit Distribution `json:"commit"`

	RerunsPerThousand  float64      `json:"reruns_per_1000"`
	StorageBytesPerRun int64        `json:"storage_bytes_per_run"`
	PeerBytesPerRun    int64        `json:"peer_bytes_per_run"`
	LongestCommitGap   Milliseconds `json:"longest_commit_gap_ms"`
	RetryCount         int          `json:"retryable_errors"`
	UnsavedCount       int          `json:"unsaved_runs"`
	ViolationCount     int          `json:"violation_count"`
	// Errors and Violations hold the first few of each.
	Errors     []string   `json:"errors"`
	Violations []string   `json:"violations"`
	Series     []Interval `json:"series"`
	// Breakdown is set if the records have the time of the executors' cores.
	Breakdown *Breakdown `json:"breakdown,omitempty"`
}

// BuildReport merges the records of all shards, and checks them against the model and the cluster.
func BuildReport(ctx context.Context, target Target, records []*Record) (*Report, error) {
	runs, err := joinRecords(records)
	if err != nil {
		return nil, err
	}
	violations, err := checkRuns(ctx, records[0].Traffic, target, runs)
	if err != nil {
		return nil, err
	}
	report := newReport(records, runs, violations)
	if records[0].Usage != (Usage{}) {
		report.Breakdown = new(newBreakdown(records, target.Hardware, runs))
	}
	return report, nil
}

func newReport(records []*Record, runs []playedRun, violations []string) *Report {
	traffic := records[0].Traffic
	r := &Report{Traffic: traffic, ViolationCount: len(violations), Violations: violations[:min(len(violations), maxListedCount)], Errors: []string{}}
	r.countFailures(runs)
	r.OK = r.ViolationCount == 0 && len(r.Errors) == 0
	r.LongestCommitGap = toMilliseconds(findLongestCommitGap(traffic, runs))
	measured := selectRuns(runs, func(run playedRun) bool { return run.arrival >= traffic.Warmup })
	r.summarizeLatencies(measured)
	r.buildSeries(records, measured)
	return r
}

func (r *Report) countFailures(runs []playedRun) {
	for _, run := range runs {
		r.RetryCount += run.RetryCount
		if run.Error != "" {
			r.UnsavedCount++
		}
		for _, message := range []string{run.Error, run.UnmountError} {
			if message != "" && len(r.Errors) < maxListedCount {
				r.Errors = append(r.Errors, fmt.Sprintf("run %d: %s", run.index, message))
			}
		}
	}
}

func (r *Report) summarizeLatencies(runs []playedRun) {
	for distribution, include := range map[*Distribution]func(playedRun) bool{
		&r.Overhead:  includeAll,
		&r.Warm:      func(run playedRun) bool { return !run.IsCold },
		&r.Cold:      func(run playedRun) bool { return run.IsCold },
		&r.Contended: playedRun.isContended,
		&r.Light:     playedRun.isLight,
		&r.LightWarm: func(run playedRun) bool { return run.isLight() && !run.IsCold },
		&r.LightCold: func(run playedRun) bool { return run.isLight() && run.IsCold },
		&r.Search:    func(run playedRun) bool { return run.isSearch },
	} {
		*distribution = summarizeRuns(runs, include, playedRun.getOverhead)
	}
	r.Mount = summarizeRuns(runs, includeAll, func(run playedRun) time.Duration { return run.Mount })
	r.Read = summarizeRuns(runs, includeAll, func(run playedRun) time.Duration { return run.Read })
	r.Commit = summarizeRuns(runs, includeAll, func(run playedRun) time.Duration { return run.Commit })
	for _, run := range runs {
		r.RerunsPerThousand += 1000 * float64(max(len(run.Executions)-1, 0)) / float64(len(runs))
	}
}

func (r *Report) buildSeries(records []*Record, runs []playedRun) {
	// The build that played the trace chose the number of intervals.
	count := max(len(records[0].Samples), 1)
	length := r.Traffic.Duration / time.Duration(count)
	var total Sample
	for index := range count {
		end := r.Traffic.Warmup + time.Duration(index+1)*length
		interval := Interval{EndSeconds: end.Seconds()}
		interval.Overhead = summarizeRuns(runs, func(run playedRun) bool { return run.arrival >= end-length && run.arrival < end }, playedRun.getOverhead)
		for _, record := range records {
			if index < len(record.Samples) {
				interval.addSample(record.Samples[index])
			}
		}
		total.addSample(interval.Sample)
		r.Series = append(r.Series, interval)
	}
	runCount := int64(max(len(runs), 1))
	r.StorageBytesPerRun, r.PeerBytesPerRun = total.StorageFetchBytes/runCount, total.PeerFetchBytes/runCount
}

// findLongestCommitGap returns the longest part of the measured period without an accepted commit.
// It skips the time that commits take to reach their steady rate, since only the longest runs would explain a gap there.
func findLongestCommitGap(traffic Traffic, runs []playedRun) time.Duration {
	end := traffic.Warmup + traffic.Duration
	start := min(max(traffic.Warmup, 2*traffic.MeanRunTime), end)
	times := []time.Duration{start, end}
	for _, run := range runs {
		for _, execution := range run.Executions {
			if execution.hasNewGeneration() && execution.CommitEnd > start && execution.CommitEnd < end {
				times = append(times, execution.CommitEnd)
			}
		}
	}
	slices.Sort(times)
	var longest time.Duration
	for index := 1; index < len(times); index++ {
		longest = max(longest, times[index]-times[index-1])
	}
	return longest
}

// WriteText prints the report for people. The caller flushes table.
func (r *Report) WriteText(table *tabwriter.Writer) {
	traffic := r.Traffic
	arrivals := fmt.Sprintf("%g runs/s for %v", traffic.RunsPerSecond, traffic.Duration)
	if traffic.BurstCount > 0 {
		arrivals = fmt.Sprintf("%d runs at once", traffic.BurstCount)
	}
	fmt.Fprintf(table, "%s on %d workspaces of %s on average, runs of %v, %s placement, seed %d\n\n",
		arrivals, traffic.WorkspaceCount, formatBytes(traffic.MeanWorkspaceBytes), traffic.MeanRunTime, traffic.Placement, traffic.Seed)
	fmt.Fprintf(table, "p99 overhead per run: %.1f ms\n", r.Overhead.P99)
	writeDistributions(table, "\noverhead (ms)", []namedDistribution{
		{"all", r.Overhead}, {"warm", r.Warm}, {"cold", r.Cold}, {"contended", r.Contended}, {"light", r.Light},
		{"light, warm", r.LightWarm}, {"light, cold", r.LightCold}, {"search", r.Search},
		{"step: mount", r.Mount}, {"step: first read", r.Read}, {"step: commit", r.Commit},
	})
	if r.Breakdown != nil {
		r.Breakdown.writeText(table)
	}
	fmt.Fprintln(table, "\nuntil (s)\truns\tp50\tp99\tstorage RSS\texecutor RSS")
	for _, interval := range r.Series {
		fmt.Fprintf(table, "%.1f\t%d\t%.1f\t%.1f\t%s\t%s\n", interval.EndSeconds, interval.Overhead.Count, interval.Overhead.P50,
			interval.Overhead.P99, formatBytes(interval.StorageMemoryBytes), formatBytes(interval.ExecutorMemoryBytes))
	}
	fmt.Fprintf(table, "\nreruns per 1,000 runs\t%.1f\n", r.RerunsPerThousand)
	fmt.Fprintf(table, "bytes per run from storage; from peers\t%s; %s\n", formatBytes(r.StorageBytesPerRun), formatBytes(r.PeerBytesPerRun))
	fmt.Fprintf(table, "longest interval without an accepted commit\t%.0f ms\n", r.LongestCommitGap)
	fmt.Fprintf(table, "retryable errors\t%d\nunsaved runs\t%d\nwrong answers\t%d\n", r.RetryCount, r.UnsavedCount, r.ViolationCount)
	for _, message := range slices.Concat(r.Violations, r.Errors) {
		fmt.Fprintf(table, "  %q\n", message)
	}
}

type namedDistribution struct {
	name string
	Distribution
}

func writeDistributions(table io.Writer, title string, rows []namedDistribution) {
	fmt.Fprintf(table, "%s\truns\tp50\tp90\tp99\tmax\n", title)
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\n", row.name, row.Count, row.P50, row.P90, row.P99, row.Max)
	}
}

func formatBytes(count int64) string { return humanize.Bytes(uint64(max(count, 0))) }
