package history

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// newFileOperations returns a sequential history: two puts, a refused one, an ls, a cat, a cat of a missing path, and a watch.
func newFileOperations() []*Operation {
	newPut := func(path string, size int64) *Put {
		return &Put{Path: path, BaseGeneration: 1, File: tree.Entry{Path: path, Size: size}}
	}
	operations := []*Operation{
		{Kind: Commit, MountPath: "first", Generation: 2, Put: newPut("a", 2)},
		{Kind: Commit, MountPath: "second", Generation: 3, Put: newPut("d/b", 1)},
		{Kind: Commit, MountPath: "third", Put: newPut("a", 3), Conflicts: []client.Conflict{{Path: "a", Generation: 2}}},
		{Kind: List, Generation: 3, File: &FileCall{Entries: []tree.Entry{{Path: "a", Size: 2}, {Path: "d", Mode: fs.ModeDir}}}},
		{Kind: Read, Generation: 3, File: &FileCall{Path: "a", File: tree.Entry{Size: 2}}},
		{Kind: Read, File: &FileCall{Path: "c", IsMissing: true}},
		{Kind: Watch, Generation: 3, File: &FileCall{After: new(uint64(1)), Events: []client.WatchEvent{
			{Generation: 2, Changes: []client.Change{{Path: "a", Kind: client.Modified}}}, {Generation: 3, Changes: []client.Change{{Path: "d/b", Kind: client.Added}}},
		}}},
	}
	for index, operation := range operations {
		operation.Workspace, operation.Outcome, operation.Calls = "ws", Succeeded, []Call{{Start: int64(10 * index), End: int64(10*index + 5)}}
	}
	operations[2].Outcome = Refused
	return operations
}

func TestCheckFindsEachViolationWithoutAMount(t *testing.T) {
	require.NoError(t, checkOperations(newFileOperations()))
	for _, testCase := range []struct {
		expected string
		falsify  func(operations []*Operation)
	}{
		{"P3: missed conflict", func(o []*Operation) { o[1].Put = o[2].Put }},
		{"P3: false conflict", func(o []*Operation) { o[2].Put.BaseGeneration = 2 }},
		{"no client was told of generation 3", func(o []*Operation) { o[1].Outcome = NotApplied }},
		{"P2: a newer generation", func(o []*Operation) { o[3].Generation = 2 }},
		{"P2: ls returned", func(o []*Operation) { o[3].File.IsRecursive = true }},
		{"P2: ls returned", func(o []*Operation) { o[3].File.Entries[0].Size = 1 }},
		{"P2: a newer generation", func(o []*Operation) { o[4].Generation = 2 }},
		{"of another generation", func(o []*Operation) { o[4].File.RequestedGeneration = 2 }},
		{"P2: cat returned", func(o []*Operation) { o[4].File.File.Hash[0] = 1 }},
		{"explains the error", func(o []*Operation) { o[5].File.Path = "d/b" }},
		{"watch skipped generation 2", func(o []*Operation) { o[6].File.Events = o[6].File.Events[1:] }},
		{"watch sent generation 2 after 2", func(o []*Operation) { o[6].File.Events[1] = o[6].File.Events[0] }},
		{"watch began before", func(o []*Operation) { o[6].File.After = nil }},
		{"described generation 3 wrongly", func(o []*Operation) { o[6].File.Events[1].Changes[0].Kind = client.Modified }},
	} {
		operations := newFileOperations()
		testCase.falsify(operations)
		require.ErrorContains(t, checkOperations(operations), testCase.expected)
	}
}
