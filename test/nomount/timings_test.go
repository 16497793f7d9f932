package nomount

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

type logLine struct {
	Method, Workspace, Code string
	RequestKey              string `json:"request_key"`
	Labels                  map[string]string
	Timings                 client.Timings
	FetchedBytes            map[string]int64 `json:"fetched_bytes"`
	UploadedBytes           int64            `json:"uploaded_bytes"`
	Conflicts               map[uint64]client.Conflict
}

// readCallLog returns the lines of the calls whose mount has the label run=name. A call logs before it responds.
func readCallLog(t *testing.T, executor *testcluster.Node, name string) (lines []logLine) {
	data, err := os.ReadFile(executor.LogFile)
	require.NoError(t, err)
	for encoded := range bytes.Lines(data) {
		var line logLine
		if json.Unmarshal(encoded, &line) == nil && line.Labels["run"] == name {
			lines = append(lines, line)
		}
	}
	return lines
}

func listPhases(timings client.Timings) []string { return slices.Collect(maps.Keys(timings)) }

func TestResultsAndLogExplainARun(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	const fileSize = 1_000_000
	f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 3, ExecutorFlags: []string{"--log-format", "json"}}))
	f.create("echo 0 >log.txt; head -c 1000000 /dev/urandom >data")
	mount := func(name string) client.Mount {
		return f.Mount(f.Executors[2], f.workspace, client.MountOptions{Labels: map[string]string{"run": name}})
	}
	executor, winner, loser := f.Executors[2].Client, mount("winner"), mount("loser")
	assert.Subset(t, listPhases(winner.Timings), []string{"queue", "pin", "manifest", "fetch", "mount"})
	f.runScript(winner.Path, "echo 1 >>log.txt; head -c 1000000 /dev/urandom >data")
	f.runScript(loser.Path, "echo 2 >>log.txt")
	result, err := executor.Commit(t.Context(), winner.Path, client.CommitOptions{Author: "alice", RequestID: "key"})
	require.NoError(t, err)
	assert.Subset(t, listPhases(result.Timings), []string{"queue", "scan", "upload", "persist", "storage"})

	expected := client.Conflict{Path: "log.txt", Generation: 2, Author: "alice", Labels: winner.Labels}
	for _, merge := range []client.MergeMode{client.MergeNone, client.MergeText} {
		_, err = executor.Commit(t.Context(), loser.Path, client.CommitOptions{Merge: merge})
		refusal, ok := errors.AsType[*client.Error](err)
		require.True(t, ok, err)
		assert.Equal(t, []client.Conflict{expected}, refusal.Conflicts)
	}
	result, err = executor.Commit(t.Context(), loser.Path, client.CommitOptions{Merge: client.MergeUnion})
	require.NoError(t, err)
	assert.Subset(t, listPhases(result.Timings), []string{"reservation", "merge"})
	generations, err := executor.ReadLog(t.Context(), f.workspace, client.LogOptions{})
	require.NoError(t, err)
	assert.Equal(t, []map[string]string{loser.Labels, winner.Labels, {}}, []map[string]string{generations[0].Labels, generations[1].Labels, generations[2].Labels})

	lines := readCallLog(t, f.Executors[2], "winner")
	require.Len(t, lines, 2)
	assert.Equal(t, []string{"Mount", f.workspace, "ok"}, []string{lines[0].Method, lines[0].Workspace, lines[0].Code})
	assert.Equal(t, []string{"Commit", "key"}, []string{lines[1].Method, lines[1].RequestKey})
	assert.ElementsMatch(t, listPhases(winner.Timings), listPhases(lines[0].Timings))
	assert.GreaterOrEqual(t, lines[0].FetchedBytes["storage"]+lines[0].FetchedBytes["peer"], int64(fileSize))
	assert.Positive(t, lines[0].FetchedBytes["manifest"])

	lines = readCallLog(t, f.Executors[2], "loser")
	require.Len(t, lines, 4)
	assert.Zero(t, lines[0].FetchedBytes["storage"]+lines[0].FetchedBytes["peer"])
	assert.Positive(t, lines[3].UploadedBytes) // Only merged content cannot have been uploaded before its commit.
	expected.Generation = 0                    // It is the key.
	for index, code := range []string{"conflict", "conflict", "ok"} {
		assert.Equal(t, code, lines[index+1].Code)
		assert.Equal(t, map[uint64]client.Conflict{2: expected}, lines[index+1].Conflicts)
	}

	var run client.RunResult
	require.NoError(t, json.Unmarshal([]byte(f.runScript("/", "snapws run $WS --no-isolation --json -- touch file")), &run))
	assert.ElementsMatch(t, []string{"mount", "command", "commit", "unmount"}, listPhases(run.Timings))
}
