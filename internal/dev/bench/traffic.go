// Package bench plays seeded, open-loop traffic against a cluster, checks every
// answer against a model, and reports the overhead per run.
//
// A Traffic value determines the workspaces and the whole trace, so processes on
// separate machines can each play a shard of it without talking to each other.
package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// Placement says how a run is assigned to an executor.
type Placement string

// The placements.
const (
	PlaceRandom Placement = "random"
	// PlaceLocate prefers an executor that has cached the workspace.
	PlaceLocate Placement = "locate"
)

// Profile says what workspaces hold and how runs read them.
type Profile string

// The profiles.
const (
	// ProfileReference has generated trees. A run reads scattered files or every byte.
	ProfileReference Profile = "reference"
	// ProfileAgent derives Git repositories from a Corpus. A run uses git status and ripgrep, and reads a few files.
	ProfileAgent Profile = "agent"
)

// The shape of the reference traffic.
const (
	readOnlyShare = 0.30
	editShare     = 0.55
	appendShare   = 0.10
	searchShare   = 0.10
	maxReadCount  = 100
	// Workspaces hold from a tenth to six times the mean size: 50 MB to 3 GB around 500 MB.
	workspaceSizeSigma = 0.9
	meanFileBytes      = 25_000
	minFileCount       = 20
	maxFileCount       = 80_000
	// A large write has 1 to 50 MB where the mean workspace has 500 MB, and scales with it.
	minWriteShare, maxWriteShare = 1.0 / 500, 50.0 / 500
	maxLightBytes                = 1_000_000
	maxRunCount                  = 20_000_000
	maxWorkspaceCount            = 10_000_000
	maxMeanWorkspaceBytes        = 1_000_000_000_000
)

// Traffic determines a trace.
type Traffic struct {
	Seed uint64 `json:"seed"`
	// Prefix starts the name of each workspace.
	Prefix             string  `json:"prefix"`
	WorkspaceCount     int     `json:"workspace_count"`
	MeanWorkspaceBytes int64   `json:"mean_workspace_bytes"`
	RunsPerSecond      float64 `json:"runs_per_second"`
	// Runs arrive for Warmup and then for Duration. All are checked, and only the latter are measured.
	Warmup      time.Duration `json:"warmup_ns"`
	Duration    time.Duration `json:"duration_ns"`
	MeanRunTime time.Duration `json:"mean_run_time_ns"`
	Placement   Placement     `json:"placement"`
	Lazy        bool          `json:"lazy"`
	// Profile is ProfileReference if it is empty.
	Profile Profile `json:"profile,omitempty"`
	// StepGap is the time between the steps of an agent's reads.
	StepGap time.Duration `json:"step_gap_ns,omitempty"`
	// ForkShare of the workspaces are forks of the TemplateCount least busy ones.
	ForkShare     float64 `json:"fork_share,omitempty"`
	TemplateCount int     `json:"template_count,omitempty"`
	// BurstCount, if it is not 0, replaces the Poisson arrivals: that many runs arrive at the end of the warmup, on the shards in turn.
	BurstCount int `json:"burst_count,omitempty"`
	// IsLight replaces each search by reads of a few files, and each large write by edits.
	IsLight bool `json:"light,omitempty"`
}

// Validate checks that the trace can be built.
func (t Traffic) Validate() error {
	switch runCount := t.RunsPerSecond * (t.Warmup.Seconds() + t.Duration.Seconds()); {
	case t.WorkspaceCount < 1 || t.MeanWorkspaceBytes < 1 || !(t.RunsPerSecond > 0) || t.Duration <= 0:
		return fmt.Errorf("workspace count %d, mean size %d, rate %g and duration %v must be positive",
			t.WorkspaceCount, t.MeanWorkspaceBytes, t.RunsPerSecond, t.Duration)
	case t.Warmup < 0 || t.MeanRunTime < 0:
		return fmt.Errorf("warmup %v and run time %v must not be negative", t.Warmup, t.MeanRunTime)
	case t.WorkspaceCount > maxWorkspaceCount || t.MeanWorkspaceBytes > maxMeanWorkspaceBytes:
		return fmt.Errorf("workspace count %d and mean size %d must be at most %d and %d",
			t.WorkspaceCount, t.MeanWorkspaceBytes, maxWorkspaceCount, int64(maxMeanWorkspaceBytes))
	case runCount > maxRunCount:
		return fmt.Errorf("trace would have %.0f runs, and the limit is %d", runCount, maxRunCount)
	case t.BurstCount < 0 || t.BurstCount > maxRunCount:
		return fmt.Errorf("burst count %d must be from 0 to %d", t.BurstCount, maxRunCount)
	case t.Profile != "" && t.Profile != ProfileReference && t.Profile != ProfileAgent:
		return fmt.Errorf("profile is %q, expected %q or %q", t.Profile, ProfileReference, ProfileAgent)
	case t.ForkShare != 0 && !(t.ForkShare > 0 && t.ForkShare <= 1 && t.TemplateCount > 0 && t.TemplateCount <= t.WorkspaceCount):
		return fmt.Errorf("fork share %g must be from 0 to 1, and template count %d from 1 to the workspace count", t.ForkShare, t.TemplateCount)
	case t.Placement != PlaceRandom && t.Placement != PlaceLocate:
		return fmt.Errorf("placement is %q, expected %q or %q", t.Placement, PlaceRandom, PlaceLocate)
	}
	return nil
}

// GetWorkspaceName names the workspace of popularity rank index. Index 0 is the busiest.
func (t Traffic) GetWorkspaceName(index int) string {
	return fmt.Sprintf("%s-%d-%d", t.Prefix, t.Seed, index)
}

// getTemplateIndex returns the workspace from which one is forked, or index if it is imported.
func (t Traffic) getTemplateIndex(index int) int {
	firstTemplate := t.WorkspaceCount - t.TemplateCount
	// Spacing the forks evenly gives the share for any number of workspaces.
	share := min(t.ForkShare*float64(t.WorkspaceCount)/float64(max(firstTemplate, 1)), 1)
	if index >= firstTemplate || math.Ceil(float64(index+1)*share) == math.Ceil(float64(index)*share) {
		return index
	}
	return firstTemplate + index%t.TemplateCount
}

func (t Traffic) getWorkspaceSpec(index int) tree.Spec {
	random := rand.New(rand.NewPCG(t.Seed, uint64(index)+1))
	factor := math.Exp(random.NormFloat64()*workspaceSizeSigma - workspaceSizeSigma*workspaceSizeSigma/2)
	size := int64(float64(t.MeanWorkspaceBytes) * min(max(factor, 0.1), 6))
	return tree.NewSpec(random.Uint64(), int(min(max(size/meanFileBytes, minFileCount), maxFileCount)), size)
}

type writeKind uint8

const (
	writeNothing writeKind = iota
	writeEdits
	writeAppend
	writeArtifact
)

// plan is one run of the trace.
type plan struct {
	index, workspace int
	arrival, runTime time.Duration
	seed             uint64
	kind             writeKind
	isSearch         bool
	artifactBytes    int64
	// replacedRun is the finished run whose artifact this one deletes, or -1. That keeps workspaces from growing.
	replacedRun int
	// shardKey, modulo the number of shards, selects the process that plays the run.
	shardKey int
}

func (p plan) isLight() bool { return !p.isSearch && p.artifactBytes <= maxLightBytes }

// WriteTrace writes one JSON object for each run. Its read count is that of the reference profile.
func (t Traffic) WriteTrace(writer io.Writer, shardCount int) error {
	encoder := json.NewEncoder(writer)
	for _, run := range t.buildTrace(shardCount) {
		spec := t.getWorkspaceSpec(t.getTemplateIndex(run.workspace))
		if err := encoder.Encode(map[string]any{
			"arrival_seconds": run.arrival.Seconds(), "shard": run.shardKey % shardCount, "workspace": run.workspace, "workspace_bytes": spec.TotalBytes,
			"read_count": len(run.listReadPaths(referenceWorkload{spec})), "search": run.isSearch, "artifact_bytes": run.artifactBytes,
		}); err != nil {
			return err
		}
	}
	return nil
}

// buildTrace returns the runs in order of arrival: a Poisson process over Zipf(1.0) workspaces.
func (t Traffic) buildTrace(shardCount int) []plan {
	cumulativeWeights := make([]float64, t.WorkspaceCount)
	var totalWeight float64
	for index := range cumulativeWeights {
		totalWeight += 1 / float64(index+1)
		cumulativeWeights[index] = totalWeight
	}
	random := rand.New(rand.NewPCG(t.Seed, 0))
	artifactRuns := map[int][]int{}
	var trace []plan
	for arrival := time.Duration(0); ; {
		arrival += time.Duration(random.ExpFloat64() / t.RunsPerSecond * float64(time.Second))
		isOver := arrival >= t.Warmup+t.Duration || arrival < 0
		run := plan{index: len(trace), seed: random.Uint64(), replacedRun: -1, shardKey: random.IntN(math.MaxInt32)}
		if t.BurstCount > 0 {
			arrival, isOver, run.shardKey = t.Warmup, run.index == t.BurstCount, run.index
		}
		if run.arrival = arrival; isOver {
			return trace
		}
		run.workspace, _ = slices.BinarySearch(cumulativeWeights, random.Float64()*totalWeight)
		run.runTime = time.Duration(2 * random.Float64() * float64(t.MeanRunTime))
		share := random.Float64()
		run.isSearch = !t.IsLight && (share < searchShare || t.Profile == ProfileAgent && share < agentSearchShare)
		if t.Placement == PlaceLocate && t.BurstCount == 0 {
			// Shards cannot agree on an answer of locate, so a workspace keeps to as few shards as its load needs.
			homeCount := int(math.Ceil(2 * float64(shardCount) / (float64(run.workspace+1) * totalWeight)))
			run.shardKey = run.workspace*7919 + run.shardKey%homeCount
		}
		switch share := random.Float64(); {
		case share < readOnlyShare:
		case share < readOnlyShare+editShare:
			run.kind = writeEdits
		case share < readOnlyShare+editShare+appendShare:
			run.kind = writeAppend
		case t.IsLight:
			run.kind = writeEdits
		default:
			run.kind = writeArtifact
			run.artifactBytes = int64(float64(t.MeanWorkspaceBytes) * (minWriteShare + random.Float64()*(maxWriteShare-minWriteShare)))
			earlier := artifactRuns[run.workspace]
			if len(earlier) > 0 && trace[earlier[0]].arrival+trace[earlier[0]].runTime+time.Second < arrival {
				run.replacedRun, earlier = earlier[0], earlier[1:]
			}
			artifactRuns[run.workspace] = append(earlier, run.index)
		}
		trace = append(trace, run)
	}
}
