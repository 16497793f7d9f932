// Package scale loads storage with thousands of simulated executors, and checks every response against a model.
//
// A simulated executor has its own identity, connections, session and periodic calls, and no disk or kernel mount.
// See docs/testing.md.
package scale

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/dev/devcluster"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A Scenario is one measured phase.
type Scenario string

// The scenarios.
const (
	// Steady starts runs open-loop at Config.RunsPerSecond.
	Steady Scenario = "steady"
	// Saturate starts runs closed-loop, Config.Concurrency at a time.
	Saturate Scenario = "saturate"
	// Burst starts Config.BurstCount mounts open-loop at Config.BurstRate.
	Burst Scenario = "burst"
	// Append lets Config.AppenderCount runs append a line to one file at once.
	Append Scenario = "append"
	// Idle sends only the executors' periodic calls.
	Idle Scenario = "idle"
	// Collect times the collection of all workspaces.
	Collect Scenario = "collect"
)

// Scenarios lists every scenario.
var Scenarios = []Scenario{Steady, Saturate, Burst, Append, Idle, Collect}

// callTimeout bounds one call with its retries.
const callTimeout = 2 * time.Minute

// Config describes the executors, the workspaces and the traffic.
type Config struct {
	Seed uint64 `json:"seed"`
	// Namespace starts the names of the workspaces and executors. Concurrent processes need different ones.
	Namespace string `json:"namespace"`
	// Cell is the one that the executors load. One process for each cell loads a deployment.
	Cell           int `json:"cell"`
	ExecutorCount  int `json:"executors"`
	WorkspaceCount int `json:"workspaces"`
	// FamilySize workspaces share one import: the first is imported, and the others are its forks.
	FamilySize int `json:"family_size"`
	FileCount  int `json:"files"`
	// FileBytes is the size of each incompressible file of a commit.
	FileBytes    int           `json:"file_bytes"`
	OpenRunCount int           `json:"open_runs"`
	Warmup       time.Duration `json:"warmup_ns"`
	Duration     time.Duration `json:"duration_ns"`
	// HasTracker makes each executor announce its cached generations, over one more connection to each storage node.
	HasTracker          bool    `json:"tracker"`
	RunsPerSecond       float64 `json:"rate"`
	Concurrency         int     `json:"concurrency"`
	BurstCount          int     `json:"burst_mounts"`
	BurstRate           float64 `json:"burst_rate"`
	BurstWorkspaceCount int     `json:"burst_workspaces"`
	AppenderCount       int     `json:"appenders"`
}

// Validate names the first flag or scenario that is invalid.
func (c Config) Validate(scenarios []Scenario) error {
	const maxFileBytes, unbounded = 64 << 10, 1 << 30
	for _, limit := range []struct {
		flag                    string
		value, minimum, maximum float64
	}{
		{"executors", float64(c.ExecutorCount), 1, unbounded}, {"workspaces", float64(c.WorkspaceCount), 1, unbounded},
		{"cell", float64(c.Cell), 0, id.MaxCellCount - 1},
		{"family-size", float64(c.FamilySize), 1, unbounded}, {"files", float64(c.FileCount), 1, manifest.MaxEntryCount / 2},
		{"file-bytes", float64(c.FileBytes), 16, maxFileBytes}, {"open-runs", float64(c.OpenRunCount), 0, unbounded},
		{"warmup", c.Warmup.Seconds(), 0, unbounded}, {"duration", c.Duration.Seconds(), 0.001, unbounded},
		{"rate", c.RunsPerSecond, 0.001, unbounded}, {"concurrency", float64(c.Concurrency), 1, maxOutstandingRuns},
		{"burst-mounts", float64(c.BurstCount), 1, unbounded}, {"burst-rate", c.BurstRate, 0.001, unbounded},
		{"burst-workspaces", float64(c.BurstWorkspaceCount), 1, unbounded}, {"appenders", float64(c.AppenderCount), 1, maxAppenderCount},
	} {
		if isInRange := limit.value >= limit.minimum && limit.value <= limit.maximum; !isInRange {
			return apierror.New(apierror.InvalidArgument, "--%s is %g, expected %g to %.0f", limit.flag, limit.value, limit.minimum, limit.maximum)
		}
	}
	for _, scenario := range scenarios {
		if !slices.Contains(Scenarios, scenario) {
			return apierror.New(apierror.InvalidArgument, "the scenario is %q, expected one of %v", scenario, Scenarios)
		}
	}
	return manifest.ValidateName("workspace", c.getWorkspaceName(0))
}

// A benchmark holds the state that the scenarios share.
type benchmark struct {
	Config
	cluster    *devcluster.Cluster
	executors  []*executor
	workspaces []workspaceModel
	// cumulativeWeights is the Zipf distribution of the workspaces, in index order.
	cumulativeWeights []float64
	violations        messageList
	// phaseCount numbers the random streams of the phases.
	phaseCount uint64
}

// Run creates the workspaces that cluster lacks, and plays scenarios in order. It calls onPhase after each, if that is set.
func Run(ctx context.Context, config Config, cluster *devcluster.Cluster, scenarios []Scenario, onPhase func(*Phase)) (*Report, error) {
	if err := config.Validate(scenarios); err != nil {
		return nil, err
	}
	if count := len(cluster.ListCells()); config.Cell >= count {
		return nil, apierror.New(apierror.InvalidArgument, "--cell is %d, and the cluster has the cells 0 to %d", config.Cell, count-1)
	}
	b := &benchmark{Config: config, cluster: cluster, workspaces: make([]workspaceModel, config.WorkspaceCount)}
	weightSum := 0.0
	for index := range config.WorkspaceCount {
		weightSum += 1 / float64(index+1)
		b.cumulativeWeights = append(b.cumulativeWeights, weightSum)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for _, e := range b.executors {
			e.close()
		}
	}()
	if err := b.startExecutors(ctx); err != nil {
		return nil, fmt.Errorf("start the executors: %w", err)
	}
	if len(cluster.ListCells()) > 1 {
		if err := b.assignNamespace(ctx); err != nil {
			return nil, err
		}
	}
	report, start := &Report{Config: config}, time.Now()
	if err := b.createWorkspaces(ctx); err != nil {
		return nil, fmt.Errorf("create the workspaces: %w", err)
	}
	report.SetupSeconds = time.Since(start).Seconds()
	for _, scenario := range scenarios {
		phase, err := b.playScenario(ctx, scenario)
		if err != nil {
			return nil, fmt.Errorf("scenario %s: %w", scenario, err)
		}
		report.Phases, report.FailureCount = append(report.Phases, phase), report.FailureCount+phase.FailureCount
		if onPhase != nil {
			onPhase(phase)
		}
	}
	if err := b.checkWorkspaces(ctx); err != nil {
		return nil, fmt.Errorf("check the workspaces: %w", err)
	}
	report.ViolationCount, report.Violations = b.violations.count, b.violations.messages
	report.OK = report.ViolationCount+report.FailureCount == 0
	return report, nil
}

// runParallel calls action for each index below count on workerCount goroutines, until the first error.
func runParallel(ctx context.Context, count, workerCount int, action func(ctx context.Context, index int) error) error {
	var nextIndex atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(workerCount, count) {
		group.Go(func() error {
			for index := int(nextIndex.Add(1)) - 1; index < count && ctx.Err() == nil; index = int(nextIndex.Add(1)) - 1 {
				if err := action(ctx, index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

func sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
	return ctx.Err()
}
