package history

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// newSnapshotWithQueue is newSnapshot with the directory "queue".
func newSnapshotWithQueue(sizes map[string]int64) Snapshot {
	content := newContent(sizes)
	content["queue"] = tree.Entry{Path: "queue", Mode: fs.ModeDir}
	return NewSnapshot(content)
}

// checkSequence checks operations that follow the mounts "first" and "second" of generation 1. Those with Conflicts are refused.
func checkSequence(operations ...Operation) error {
	sequence := newValidOperations()[:2]
	for _, operation := range operations {
		start := int64(10 * len(sequence))
		operation.Workspace, operation.Calls, operation.Outcome = "ws", []Call{{Start: start, End: start + 5}}, Succeeded
		if operation.Conflicts != nil {
			operation.Outcome, operation.Generation = Refused, 0
		}
		sequence = append(sequence, &operation)
	}
	return checkOperations(sequence)
}

func TestCheckAllowsExactlyOneVerdict(t *testing.T) {
	unchanged, edited := map[string]int64{"a": 1}, map[string]int64{"a": 2}
	firstCreation := Operation{Kind: Commit, MountPath: "first", Generation: 2, Content: newSnapshotWithQueue(unchanged)}
	secondCreation := Operation{Kind: Commit, MountPath: "second", Generation: 3, Content: newSnapshotWithQueue(unchanged)}
	bothCreations := []Operation{firstCreation, secondCreation}
	deletion := Operation{Kind: Commit, MountPath: "first", Generation: 2, Content: newSnapshot(nil)}
	for name, testCase := range map[string]struct {
		earlier      []Operation
		last         Operation
		conflictPath string
		mustRefuse   bool
	}{
		"second creation": {[]Operation{firstCreation}, secondCreation, "queue", false},
		"deletion by the first creator": {
			bothCreations, Operation{Kind: Commit, MountPath: "first", Generation: 4, Content: newSnapshot(unchanged)}, "queue", true,
		},
		"deletion by the second creator": {
			bothCreations, Operation{Kind: Commit, MountPath: "second", Generation: 4, Content: newSnapshot(unchanged)}, "queue", true,
		},
		"precondition on a second creation": {
			bothCreations, Operation{Kind: Commit, MountPath: "first", Generation: 4, Content: newSnapshotWithQueue(edited), RequireUnchanged: []string{"queue"}},
			"queue", true,
		},
		"require-head after a restore of the head": {
			[]Operation{{Kind: Restore, Generation: 2, SourceGeneration: 1}},
			Operation{Kind: Commit, MountPath: "first", Generation: 3, Content: newSnapshot(edited), RequireHead: true}, "", true,
		},
		"rebase of an equal creation": {
			[]Operation{firstCreation}, Operation{Kind: Rebase, MountPath: "second", Generation: 2, Content: firstCreation.Content}, "queue", false,
		},
		"rebase of an equal deletion": {[]Operation{deletion}, Operation{Kind: Rebase, MountPath: "second", Generation: 2, Content: deletion.Content}, "a", true},
	} {
		refusal := testCase.last
		refusal.Conflicts = []client.Conflict{{Path: testCase.conflictPath, Generation: uint64(1 + len(testCase.earlier))}}
		acceptanceErr, refusalErr := checkSequence(append(testCase.earlier, testCase.last)...), checkSequence(append(testCase.earlier, refusal)...)
		if testCase.mustRefuse {
			require.ErrorContains(t, acceptanceErr, "P3: missed conflict", name)
			require.NoError(t, refusalErr, name)
		} else {
			require.NoError(t, acceptanceErr, name)
			require.ErrorContains(t, refusalErr, "P3: false conflict", name)
		}
	}
}
