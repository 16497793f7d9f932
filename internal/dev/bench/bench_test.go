package bench

import (
	"encoding/json"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

var targetTraffic = Traffic{
	Seed: 1, WorkspaceCount: 15_000, MeanWorkspaceBytes: 500_000_000, RunsPerSecond: 111,
	Duration: 30 * time.Minute, MeanRunTime: 140 * time.Second, Placement: PlaceLocate,
}

func TestTraceHasTheReferenceShape(t *testing.T) {
	const shardCount = 100
	trace := targetTraffic.buildTrace(shardCount)
	require.Equal(t, trace, targetTraffic.buildTrace(shardCount))
	require.InEpsilon(t, 111*1800, len(trace), 0.01)
	getMean := func(getValue func(plan) float64) (mean float64) {
		for _, run := range trace {
			mean += getValue(run) / float64(len(trace))
		}
		return mean
	}
	getShare := func(isMatch func(plan) bool) float64 {
		return getMean(func(run plan) float64 { return map[bool]float64{true: 1}[isMatch(run)] })
	}
	for kind, share := range map[writeKind]float64{writeNothing: 0.30, writeEdits: 0.55, writeAppend: 0.10, writeArtifact: 0.05} {
		require.InEpsilon(t, share, getShare(func(run plan) bool { return run.kind == kind }), 0.03)
	}
	require.InEpsilon(t, 0.10, getShare(func(run plan) bool { return run.isSearch }), 0.03)
	require.InEpsilon(t, 140, getMean(func(run plan) float64 { return run.runTime.Seconds() }), 0.01)
	require.InEpsilon(t, 1500, 111*140*getShare(func(run plan) bool { return run.workspace == 0 }), 0.05, "runs open on the busiest workspace")

	var totalBytes int64
	for index := range targetTraffic.WorkspaceCount {
		totalBytes += targetTraffic.getWorkspaceSpec(index).TotalBytes
	}
	require.InEpsilon(t, 500e6, totalBytes/int64(targetTraffic.WorkspaceCount), 0.05)
	var runCounts [shardCount]int
	for _, run := range trace {
		runCounts[run.shardKey%shardCount]++
	}
	for _, count := range runCounts {
		require.Less(t, count, 3*len(trace)/shardCount)
	}
}

// newCorpus returns one repository with an ignored dependency tree.
func newCorpus(t *testing.T) *Corpus {
	if _, err := exec.LookPath("rg"); err != nil {
		t.Skip("the agent profile needs ripgrep")
	}
	directory := t.TempDir()
	repository := filepath.Join(directory, "project")
	require.NoError(t, tree.Generate(repository, tree.NewSpec(1, 30, 100_000)))
	require.NoError(t, tree.Generate(filepath.Join(repository, "node_modules"), tree.NewSpec(2, 30, 100_000)))
	require.NoError(t, os.WriteFile(filepath.Join(repository, ".gitignore"), []byte("node_modules/\n# run\n"), 0o644))
	for _, arguments := range [][]string{{"init"}, {"add", "."}, {"-c", "user.name=a", "-c", "user.email=a@example.com", "commit", "-m", "First"}} {
		_, err := runTool(t.Context(), repository, "git", arguments...)
		require.NoError(t, err)
	}
	corpus, err := LoadCorpus(t.Context(), directory)
	require.NoError(t, err)
	return corpus
}

func TestModelMatchesPlainDirectory(t *testing.T) {
	for _, profile := range []Profile{ProfileReference, ProfileAgent} {
		t.Run(string(profile), func(t *testing.T) {
			traffic := Traffic{Seed: 2, WorkspaceCount: 1, MeanWorkspaceBytes: 200_000, RunsPerSecond: 10, Duration: 30 * time.Second, Profile: profile}
			var corpus *Corpus
			if profile == ProfileAgent {
				corpus, traffic.MeanWorkspaceBytes, traffic.Duration = newCorpus(t), 2_000_000, 10*time.Second
			}
			files, directory := traffic.getWorkload(corpus, 0), t.TempDir()
			require.NoError(t, files.writeTree(t.Context(), directory))
			require.NoError(t, os.WriteFile(filepath.Join(directory, sharedPath), []byte(sharedHeader), 0o644))
			first := &reader{directory: directory}
			require.NoError(t, first.searchTree())
			require.InEpsilon(t, files.getTotalBytes(), first.byteCount.Load(), 0.1)
			m, err := newModel(files)
			require.NoError(t, err)
			for _, run := range traffic.buildTrace(1) {
				digest, _, err := files.readFiles(t.Context(), run, directory, &plainCosts{})
				require.NoError(t, err)
				require.Equal(t, files.getReadDigest(run, m, m.getHead()), digest, "run %d", run.index)
				require.NoError(t, run.applyWrites(files, directoryEditor(directory)))
				delta := m.computeDelta(run, files, m.getHead())
				require.Equal(t, run.kind == writeNothing, len(delta) == 0)
				m.addGeneration(delta)
			}
			whole := &reader{directory: directory}
			require.NoError(t, whole.searchTree())
			require.Equal(t, m.treeDigests[m.getHead()], whole.digest.Load())
		})
	}
}

func TestForksHaveTheirShare(t *testing.T) {
	traffic := Traffic{WorkspaceCount: 50, ForkShare: 0.8, TemplateCount: 10}
	forkCounts := map[int]int{}
	for index := range traffic.WorkspaceCount {
		if template := traffic.getTemplateIndex(index); template != index {
			require.Equal(t, template, traffic.getTemplateIndex(template))
			forkCounts[template]++
		}
	}
	require.Equal(t, slices.Repeat([]int{4}, 10), slices.Collect(maps.Values(forkCounts)))
}

func TestUnsavedRunsAreInfinitelySlow(t *testing.T) {
	record, err := ReadRecord("testdata/record-v1.json")
	require.NoError(t, err)
	runs, err := joinRecords([]*Record{record})
	require.NoError(t, err)
	require.Greater(t, len(runs), 1)

	saved := newReport([]*Record{record}, runs[:1], nil)
	require.True(t, saved.OK)
	require.EqualValues(t, 7, saved.Overhead.P99)
	require.EqualValues(t, 1500, saved.LongestCommitGap)
	require.EqualValues(t, 3000, saved.StorageBytesPerRun)

	report := newReport([]*Record{record}, runs, nil)
	require.False(t, report.OK)
	require.Equal(t, len(runs)-1, report.UnsavedCount)
	require.True(t, math.IsInf(float64(report.Overhead.P99), 1))
	data, err := json.Marshal(report.Overhead)
	require.NoError(t, err)
	require.Contains(t, string(data), `"p99_ms":null`)
}

func TestRecordsMustFitTogether(t *testing.T) {
	record, err := ReadRecord("testdata/record-v1.json")
	require.NoError(t, err)
	record.Shard.Count = 2
	_, err = joinRecords([]*Record{record})
	require.ErrorContains(t, err, "has 2 shards")
	_, err = joinRecords([]*Record{record, record})
	require.ErrorContains(t, err, "recorded twice")

	path := filepath.Join(t.TempDir(), "record")
	require.NoError(t, WriteRecord(path, &Record{Version: recordVersion + 1}))
	_, err = ReadRecord(path)
	require.ErrorContains(t, err, "has version 2")
}

// FuzzRecord takes a record through everything that 'bench report' computes from it.
func FuzzRecord(f *testing.F) {
	fixture, err := os.ReadFile("testdata/record-v1.json")
	require.NoError(f, err)
	f.Add(fixture)
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := decodeRecord(data)
		if err != nil {
			return
		}
		traffic := record.Traffic
		isLarge := traffic.WorkspaceCount > 100 || traffic.MeanWorkspaceBytes > 1e6 || traffic.RunsPerSecond*(traffic.Warmup+traffic.Duration).Seconds() > 1000
		if isLarge && traffic.Validate() == nil {
			t.Skip("a large trace is valid, and slow to build")
		}
		runs, err := joinRecords([]*Record{record})
		if err != nil {
			return
		}
		for index, steps := range groupSteps(traffic, runs) {
			if len(steps) > 0 {
				require.NoError(t, (&checker{files: referenceWorkload{traffic.getWorkspaceSpec(index)}, steps: steps}).checkSteps(1, 0))
			}
		}
		_, err = json.Marshal(newReport([]*Record{record}, runs, nil))
		require.NoError(t, err)
	})
}
