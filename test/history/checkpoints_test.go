package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

// newMigrationOperations returns a sequential history in which "run" migrates after "other" has committed, and then commits.
func newMigrationOperations() []*Operation {
	initial, edited := newSnapshot(map[string]int64{"a": 1}), newSnapshot(map[string]int64{"a": 1, "d/b": 1})
	operations := []*Operation{
		{Kind: Mount, MountPath: "run", Generation: 1, Observed: initial},
		{Kind: Mount, MountPath: "other", Generation: 1, Observed: initial},
		{Kind: Commit, MountPath: "other", Generation: 2, Content: newSnapshot(map[string]int64{"a": 2})},
		{Kind: Checkpoint, MountPath: "run", Generation: 1, Content: edited},
		{Kind: Resume, MountPath: "run", Generation: 1, Content: edited, Observed: edited},
		{Kind: Commit, MountPath: "run", Generation: 3, Content: edited},
		{Kind: CommitCopy, MountPath: "run", Content: edited, Conflicts: []client.Conflict{{Path: "d/b", Generation: 3}}},
	}
	for index, operation := range operations {
		operation.Workspace, operation.Outcome, operation.IsObserved = "ws", Succeeded, operation.Observed != nil
		operation.Calls = []Call{{Start: int64(10 * index), End: int64(10*index + 5)}}
	}
	operations[6].Outcome = Refused
	return operations
}

func TestCheckFindsEachViolationOfAMigration(t *testing.T) {
	require.NoError(t, checkOperations(newMigrationOperations()))
	for expected, falsify := range map[string]func(operations []*Operation){
		"a checkpoint cannot conflict":    func(o []*Operation) { o[3].Outcome = Refused },
		"the checkpoint has generation 2": func(o []*Operation) { o[4].Generation = 2 },
		"the resumed mount differs":       func(o []*Operation) { o[4].Observed = o[0].Observed },
		"P3: missed conflict":             func(o []*Operation) { o[5].Content = newSnapshot(map[string]int64{"a": 3}) },
		"was committed twice":             func(o []*Operation) { o[6].Outcome = Succeeded },
	} {
		operations := newMigrationOperations()
		falsify(operations)
		require.ErrorContains(t, checkOperations(operations), expected)
	}
}
