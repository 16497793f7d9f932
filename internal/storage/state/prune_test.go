package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
)

// A pass and a sender each wait for one entry at a time, so a pass that needs more entries falls behind.
func TestPruningTakesFewerEntriesThanTheRefusedStages(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.runLines(`
		create w z=0 => 1
		mount big w => 1
		mount small w => 1
		commit small z=1 => 2`)
	var changes []string
	for index := range 1000 {
		changes = append(changes, fmt.Sprintf("a%04d=", index))
	}
	startIndex := s.GetIndex()
	for range 16 {
		s.runLines(`
			stage big ` + strings.Join(changes, " ") + `
			stage big z=2
			finish big => conflict z@2(small)`)
	}
	refusedIndex := s.GetIndex()

	_, err := gc.New(1, s, s, s).CollectWorkspace(t.Context(), id.Workspace(s.workspaceIDs["w"]))
	require.NoError(t, err)
	s.runLines("count rows => 2")
	require.Less(t, s.GetIndex()-refusedIndex, (refusedIndex-startIndex)/4, "a node collects for a quarter of its time")
}
