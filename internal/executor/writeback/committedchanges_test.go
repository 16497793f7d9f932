package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestTheirsMustNameAPossiblyCommittedFile(t *testing.T) {
	for name, c := range map[string]struct {
		author                string
		choices               map[string]side
		isConflict, isDropped bool
	}{
		"retained commit, theirs for the root":  {author: "original", choices: map[string]side{"": theirs}, isDropped: true},
		"collected commit, theirs for the root": {choices: map[string]side{"": theirs}, isConflict: true},
		"collected commit, theirs for the file": {choices: map[string]side{"job": theirs}, isDropped: true},
		"collected commit, ours for the root":   {choices: map[string]side{"": ours}},
	} {
		t.Run(name, func(t *testing.T) {
			loop, m := newTestLoop(t, pb.MergeMode_MERGE_MODE_NONE, "true", "echo once >job", "true")
			m.choices = c.choices
			remaining, err := m.mergeGroups(t.Context(), loop.changes, nil, map[string]*pb.Conflict{"job": {Generation: 2, Author: c.author}})
			require.NoError(t, err)
			require.Equal(t, c.isConflict, m.unresolved["job"] == reasonPossibleCopy)
			require.Equal(t, c.isDropped, len(remaining) == 0)
		})
	}
}
