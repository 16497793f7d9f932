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

// newSnapshotWithLink is newSnapshot with the symbolic link "link" to target.
func newSnapshotWithLink(sizes map[string]int64, target string) Snapshot {
	content := newContent(sizes)
	content["link"] = tree.Entry{Path: "link", Mode: fs.ModeSymlink, Target: target}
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
		"precondition on a link that the run has made": {
			[]Operation{{Kind: Commit, MountPath: "first", Generation: 2, Content: newSnapshot(edited)}},
			Operation{Kind: Commit, MountPath: "second", Generation: 3, Content: newSnapshotWithLink(unchanged, "a"), RequireUnchanged: []string{"link"}}, "a", true,
		},
		"precondition below another commit's link": {
			[]Operation{{Kind: Commit, MountPath: "first", Generation: 2, Content: newSnapshotWithLink(unchanged, "d")}},
			Operation{Kind: Commit, MountPath: "second", Generation: 3, Content: newSnapshot(edited), RequireUnchanged: []string{"link/b"}}, "link/b", true,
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

func TestCheckAllowsAConflictOnlyOnAPossibleMoveTarget(t *testing.T) {
	for hash, isAllowed := range map[byte]bool{0: true, 1: false} {
		content := newContent(map[string]int64{"a": 1})
		content["b"] = tree.Entry{Path: "b", Size: 1, Hash: [32]byte{hash}}
		err := checkSequence(
			Operation{Kind: Commit, MountPath: "second", Generation: 2, Content: NewSnapshot(content)},
			Operation{Kind: Commit, MountPath: "first", Generation: 3, Content: newSnapshot(map[string]int64{"a": 2})},
			Operation{Kind: Commit, MountPath: "second", Content: newSnapshot(map[string]int64{"a": 1}), Conflicts: []client.Conflict{{Path: "a", Generation: 3}}},
		)
		require.Equal(t, isAllowed, err == nil, err)
	}
}

// Generation 2 has the files "a" and "b". Generation 3 deletes "b", and the rebased mount has deleted "a".
func TestCheckAllowsARebaseToConflictOnlyOnLostContent(t *testing.T) {
	for hash, isAllowed := range map[byte]bool{0: true, 1: false} {
		both, own := newContent(map[string]int64{"a": 1}), newContent(nil)
		both["b"] = tree.Entry{Path: "b", Size: 1, Hash: [32]byte{hash}}
		own["b"] = both["b"]
		err := checkSequence(
			Operation{Kind: Commit, MountPath: "first", Generation: 2, Content: NewSnapshot(both)},
			Operation{Kind: Rebase, MountPath: "second", Generation: 2, Content: newSnapshot(map[string]int64{"a": 1})},
			Operation{Kind: Commit, MountPath: "first", Generation: 3, Content: newSnapshot(map[string]int64{"a": 1})},
			Operation{Kind: Rebase, MountPath: "second", Content: NewSnapshot(own), Conflicts: []client.Conflict{{Path: "b", Generation: 3}}},
		)
		require.Equal(t, isAllowed, err == nil, err)
	}
}
