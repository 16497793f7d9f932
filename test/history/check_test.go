package history

import (
	"io/fs"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// newContent returns a tree with the directory "d" and a file of each given size.
func newContent(sizes map[string]int64) tree.Listing {
	listing := tree.Listing{"d": {Path: "d", Mode: fs.ModeDir}}
	for path, size := range sizes {
		listing[path] = tree.Entry{Path: path, Size: size}
	}
	return listing
}

func newSnapshot(sizes map[string]int64) Snapshot { return NewSnapshot(newContent(sizes)) }

// newValidOperations returns a sequential history: "first" and "second" merge, "third" conflicts, and "last" reads the head.
func newValidOperations() []*Operation {
	initial := newSnapshot(map[string]int64{"a": 1})
	operations := []*Operation{
		{Kind: Mount, MountPath: "first", Generation: 1, Observed: initial},
		{Kind: Mount, MountPath: "second", Generation: 1, Observed: initial},
		{Kind: Mount, MountPath: "third", Generation: 1, Observed: initial},
		{Kind: Commit, MountPath: "first", Generation: 2, Content: newSnapshot(map[string]int64{"a": 2})},
		{Kind: Commit, MountPath: "second", Generation: 3, Content: newSnapshot(map[string]int64{"a": 1, "d/b": 1})},
		{Kind: Commit, MountPath: "third", Content: newSnapshot(map[string]int64{"a": 3}), Conflicts: []client.Conflict{{Path: "a", Generation: 2}}},
		{Kind: Mount, MountPath: "last", Generation: 3, Observed: newSnapshot(map[string]int64{"a": 2, "d/b": 1})},
	}
	for index, operation := range operations {
		operation.Workspace, operation.Outcome, operation.IsObserved = "ws", Succeeded, operation.Kind == Mount
		operation.Calls = []Call{{Start: int64(10 * index), End: int64(10*index + 5)}}
	}
	operations[5].Outcome = Refused
	return operations
}

func checkOperations(operations []*Operation) error {
	history := New()
	history.AddWorkspace("ws", newContent(map[string]int64{"a": 1}))
	for _, operation := range operations {
		history.AddOperation(operation)
	}
	return history.Check()
}

func TestCheckAcceptsValidHistories(t *testing.T) {
	operations := newValidOperations()
	require.NoError(t, checkOperations(operations))

	operations[4].Outcome, operations[4].Generation = Unknown, 0
	require.NoError(t, checkOperations(operations), "an unresolved commit may be applied")

	withoutDirectory := newContent(map[string]int64{"a": 1})
	maps.DeleteFunc(withoutDirectory, func(path string, _ tree.Entry) bool { return path == "d" })
	operations[5].Content, operations[5].Conflicts = NewSnapshot(withoutDirectory), []client.Conflict{{Path: "d", Generation: 3}}
	require.NoError(t, checkOperations(operations), "deleting a directory that gained a file conflicts")
}

func TestCheckFindsEachViolation(t *testing.T) {
	for _, testCase := range []struct {
		expected string
		falsify  func(operations []*Operation)
	}{
		{"P2: a newer generation", func(o []*Operation) { o[6].Generation, o[6].Observed = 2, o[3].Content }},
		{"P2: 1 paths differ", func(o []*Operation) { o[6].Observed = o[4].Content }},
		{"P3: missed conflict", func(o []*Operation) { o[4].Content = o[5].Content }},
		{"P3: missed conflict", func(o []*Operation) { o[4].RequireHead = true }},
		{"P3: missed conflict", func(o []*Operation) { o[4].RequireUnchanged = []string{"a"} }},
		{"P3: missed conflict of a commit without changes", func(o []*Operation) {
			o[5].Outcome, o[5].Generation, o[5].Content, o[5].RequireUnchanged = Succeeded, 1, o[0].Observed, []string{"a"}
		}},
		{"P3: false conflict", func(o []*Operation) { o[5].Content, o[5].RequireUnchanged = o[0].Observed, []string{"c"} }},
		{"P3: false conflict", func(o []*Operation) { o[5].Content = newSnapshot(map[string]int64{"a": 1, "c": 1}) }},
		{"names no change", func(o []*Operation) { o[5].Conflicts[0].Generation = 3 }},
		{"was also returned", func(o []*Operation) { o[4].Generation = 2 }},
		{"no client was told of generation 3", func(o []*Operation) { o[4].Outcome = NotApplied }},
		{"linearizability", func(o []*Operation) { o[3].Generation, o[4].Generation = 3, 2 }},
		{"created no generation", func(o []*Operation) { o[5].Outcome, o[5].Generation = Succeeded, 1 }},
		{"had 1 unsaved changes", func(o []*Operation) { o[5].Kind, o[5].Outcome = Unmount, Succeeded }},
		{"status has generation 2", func(o []*Operation) {
			o[5].Kind, o[5].Outcome, o[5].Generation, o[5].Content = Status, Succeeded, 2, o[0].Observed
		}},
		{"status lists", func(o []*Operation) { o[5].Kind, o[5].Outcome, o[5].Generation = Status, Succeeded, 1 }},
	} {
		operations := newValidOperations()
		testCase.falsify(operations)
		require.ErrorContains(t, checkOperations(operations), testCase.expected)
	}
}
