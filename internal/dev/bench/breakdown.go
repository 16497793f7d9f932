package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/quillfern/snapws/client"
)

const slowRunCount = 10

// Breakdown says where the time of the runs went. Only Machines includes the warmup and unsaved runs.
type Breakdown struct {
	// Finished is the time from a run's arrival to the end of each phase, without the run's idle time and its own writes.
	Finished struct {
		Mount   Distribution `json:"mount"`
		Read    Distribution `json:"read"`
		Commit  Distribution `json:"commit"`
		Unmount Distribution `json:"unmount"`
	} `json:"finished"`
	Unmount Distribution `json:"unmount"`
	// Limit is the least overhead that Target.Hardware allows.
	Limit Distribution `json:"limit,omitzero"`
	// The first two groups are by overhead.
	Groups   []RunGroup   `json:"groups"`
	SlowRuns []SlowRun    `json:"slow_runs"`
	Machines MachineUsage `json:"machines"`
}

// RunGroup describes some of the runs.
type RunGroup struct {
	Name        string       `json:"name"`
	Overhead    Distribution `json:"overhead"`
	ColdCount   int          `json:"cold"`
	SearchCount int          `json:"searches"`
	// OverheadPerGigabyte divides each run's overhead by the size of its workspace.
	OverheadPerGigabyte Distribution `json:"overhead_per_gb"`
	// Shares is what the executors' cores did during these runs, for other runs too.
	Shares Usage `json:"shares"`
	// MeanTimings is the mean of RunRecord.Timings.
	MeanTimings client.Timings `json:"mean_timings"`
}

// SlowRun is one of the runs with the highest overhead.
type SlowRun struct {
	Index          int          `json:"index"`
	Shard          int          `json:"shard"`
	IsSearch       bool         `json:"search"`
	WorkspaceBytes int64        `json:"workspace_bytes"`
	MissingBytes   int64        `json:"missing_bytes"`
	Mount          Milliseconds `json:"mount_ms"`
	Read           Milliseconds `json:"read_ms"`
	Commit         Milliseconds `json:"commit_ms"`
	Shares         Usage        `json:"shares"`
	// RelativeSpeed compares the machine's plain reads with those of the median machine.
	RelativeSpeed float64 `json:"relative_speed"`
}

// MachineUsage is the sum of the records' Usage.
type MachineUsage struct {
	Usage
	RunCount  int `json:"runs"`
	ColdCount int `json:"cold_runs"`
	// MissingBytes is what the cold runs' caches lacked, and FetchBytes what the executors fetched, after compression.
	MissingBytes int64 `json:"missing_bytes"`
	FetchBytes   int64 `json:"fetch_bytes"`
}

func newBreakdown(records []*Record, hardware Hardware, allRuns []playedRun) (b Breakdown) {
	for _, record := range records {
		b.Machines.Usage, b.Machines.FetchBytes = b.Machines.addScaled(1, record.Usage), b.Machines.FetchBytes+record.FetchBytes
	}
	for _, run := range allRuns {
		if b.Machines.RunCount++; run.IsCold {
			b.Machines.ColdCount, b.Machines.MissingBytes = b.Machines.ColdCount+1, b.Machines.MissingBytes+run.MissingBytes
		}
	}
	traffic := records[0].Traffic
	runs := selectRuns(allRuns, func(run playedRun) bool { return run.arrival >= traffic.Warmup && run.Error == "" })
	slices.SortFunc(runs, func(left, right playedRun) int { return cmp.Compare(right.getOverhead(), left.getOverhead()) })
	summarize := func(getLatency func(playedRun) time.Duration) Distribution {
		return summarizeRuns(runs, includeAll, getLatency)
	}
	b.Finished.Mount = summarize(func(run playedRun) time.Duration { return run.Mount })
	b.Finished.Read = summarize(func(run playedRun) time.Duration { return run.Mount + run.Read })
	b.Finished.Commit = summarize(playedRun.getOverhead)
	b.Finished.Unmount = summarize(func(run playedRun) time.Duration { return run.getOverhead() + run.Unmount })
	b.Unmount = summarize(func(run playedRun) time.Duration { return run.Unmount })
	if hardware.isKnown() && traffic.Profile != ProfileAgent {
		b.Limit = summarize(func(run playedRun) time.Duration { return hardware.computeLimit(traffic, run) })
	}
	b.Groups = []RunGroup{
		newRunGroup("fastest 90%", runs[len(runs)/10:]),
		newRunGroup("slowest 1%", runs[:(len(runs)+99)/100]),
		newRunGroup("light, cold", selectRuns(runs, func(run playedRun) bool { return run.isLight() && run.IsCold })),
		newRunGroup("search, cold", selectRuns(runs, func(run playedRun) bool { return run.isSearch && run.IsCold })),
		newRunGroup("search, warm", selectRuns(runs, func(run playedRun) bool { return run.isSearch && !run.IsCold })),
	}
	speeds := computeRelativeSpeeds(records)
	for _, run := range runs[:min(len(runs), slowRunCount)] {
		b.SlowRuns = append(b.SlowRuns, SlowRun{
			run.index, run.shardIndex, run.isSearch, run.WorkspaceBytes, run.MissingBytes,
			toMilliseconds(run.Mount), toMilliseconds(run.Read), toMilliseconds(run.Commit), run.Usage.getShares(), speeds[run.shardIndex],
		})
	}
	return b
}

func newRunGroup(name string, runs []playedRun) RunGroup {
	group := RunGroup{Name: name, Overhead: summarizeRuns(runs, includeAll, playedRun.getOverhead), MeanTimings: client.Timings{}}
	group.OverheadPerGigabyte = summarizeRuns(runs, func(run playedRun) bool { return run.WorkspaceBytes > 0 }, func(run playedRun) time.Duration {
		return time.Duration(float64(run.getOverhead()) * 1e9 / float64(run.WorkspaceBytes))
	})
	var usage Usage
	for _, run := range runs {
		if usage = usage.addScaled(1, run.Usage); run.IsCold {
			group.ColdCount++
		}
		if run.isSearch {
			group.SearchCount++
		}
		for phase, milliseconds := range run.Timings {
			group.MeanTimings[phase] += milliseconds / float64(len(runs))
		}
	}
	group.Shares = usage.getShares()
	return group
}

// computeRelativeSpeeds returns SlowRun.RelativeSpeed by shard index.
func computeRelativeSpeeds(records []*Record) map[int]float64 {
	var times []time.Duration
	for _, record := range records {
		times = append(times, record.PlainReadTime)
	}
	slices.Sort(times)
	speeds := map[int]float64{}
	for _, record := range records {
		speeds[record.Shard.Index] = float64(times[len(times)/2]) / float64(max(record.PlainReadTime, 1))
	}
	return speeds
}

const sharesHeader = "snapws\treader\tnetwork\tiowait\tidle\tsteal\t(disk)"

// formatShares fills the columns of sharesHeader. The first includes the kernel's threads.
func formatShares(u Usage) string {
	return fmt.Sprintf("%.0f%%\t%.0f%%\t%.0f%%\t%.0f%%\t%.0f%%\t%.0f%%\t%.0f%%",
		100*max(u.Busy-u.Reader-u.Network, 0), 100*u.Reader, 100*u.Network, 100*u.IOWait, 100*u.Idle, 100*u.Steal, 100*u.Disk)
}

func (b Breakdown) writeText(table io.Writer) {
	writeDistributions(table, "\nfinished (ms)", []namedDistribution{
		{"mount", b.Finished.Mount}, {"read", b.Finished.Read}, {"commit", b.Finished.Commit}, {"unmount", b.Finished.Unmount},
		{"step: unmount", b.Unmount}, {"limit of the overhead", b.Limit},
	})
	fmt.Fprintf(table, "\ncores during\truns\tcold\tsearches\tp50 ms\tp50 ms/GB\t%s\n", sharesHeader)
	for _, g := range b.Groups {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.0f\t%.0f\t%s\n",
			g.Name, g.Overhead.Count, g.ColdCount, g.SearchCount, g.Overhead.P50, g.OverheadPerGigabyte.P50, formatShares(g.Shares))
	}
	fmt.Fprint(table, "\nthe executors' timings\tmean ms")
	for _, group := range b.Groups {
		fmt.Fprintf(table, "\n%s\t", group.Name)
		for _, phase := range slices.Sorted(maps.Keys(group.MeanTimings)) {
			if milliseconds := group.MeanTimings[phase]; milliseconds >= 1 {
				fmt.Fprintf(table, "%s=%.0f ", phase, milliseconds)
			}
		}
	}
	fmt.Fprintf(table, "\n\nslow run\tshard\tspeed\tsearch\tsize\tmissing\tmount\tread\tcommit\t%s\n", sharesHeader)
	for _, r := range b.SlowRuns {
		fmt.Fprintf(table, "%d\t%d\t%.2f\t%t\t%s\t%s\t%.0f\t%.0f\t%.0f\t%s\n", r.Index, r.Shard, r.RelativeSpeed, r.IsSearch,
			formatBytes(r.WorkspaceBytes), formatBytes(r.MissingBytes), r.Mount, r.Read, r.Commit, formatShares(r.Shares))
	}
	m := b.Machines
	seconds := m.Busy - m.Reader
	fmt.Fprintf(table, "\nthe executors' processor time, without the readers'\t%.1f s: %.0f ms for each of %d runs, or %.0f ms for each of %d cold ones\n",
		seconds, 1000*seconds/float64(max(m.RunCount, 1)), m.RunCount, 1000*seconds/float64(max(m.ColdCount, 1)), m.ColdCount)
	fmt.Fprintf(table, "bytes that cold runs lacked; that were fetched, compressed\t%s; %s\n", formatBytes(m.MissingBytes), formatBytes(m.FetchBytes))
}
