package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestForkOfDeepChangesDoesBoundedWorkPerEntry(t *testing.T) {
	t.Parallel()
	const chainCount, depth = 200, 50
	var directories, files []string
	for chain := range chainCount {
		for level := range depth {
			directories = append(directories, fmt.Sprintf("%03d/%s", chain, strings.Repeat("d/", level)))
		}
		files = append(files, directories[len(directories)-1]+"f=")
	}
	c := statetest.New(t)
	c.Create("0", directories...)
	for index := range 4 {
		c.Fork(fmt.Sprint(index), 0, fmt.Sprint(index+1))
		c.Commit(fmt.Sprint(index+1), statetest.NewDelta(fmt.Sprintf("file%d=", index)))
	}
	c.Commit("4", statetest.NewDelta(files[:chainCount/2]...))
	c.Commit("4", statetest.NewDelta(files[chainCount/2:]...))

	// The source has the largest number of bases, so its own rows are copied.
	fork := &pb.ForkWorkspace{Source: "4", Name: "copy", WorkspaceId: statetest.NewID()}
	for command, isInProgress := statetest.NewCommand(fork), true; isInProgress; {
		counts, result := countAccesses(c, command)
		require.Less(t, counts[1], manifest.MaxBatchAncestors+manifest.MaxBatchChanges)
		isInProgress = result.InProgress
	}
	texts, err := c.ReadTexts(fork.WorkspaceId, 0, 1)
	require.NoError(t, err)
	require.Len(t, texts, len(directories)+len(files)+4)
}

func TestRefusedStagesMakeAFullPassDue(t *testing.T) {
	s := newScript(t)
	s.runLines(`
		create w a=0 z=0 => 1
		mount big w => 1
		mount small w => 1
		commit small z=1 => 2`)
	for range 16 {
		s.runLines(`
			stage big a=1
			stage big z=2
			finish big => conflict z@2(small)`)
	}
	due, err := s.GetView().ListDueWorkspaces(1)
	require.NoError(t, err)
	require.Len(t, due, 1)
	expiry, err := s.GetView().PlanExpiry(due[0].ID, false)
	require.NoError(t, err)
	require.True(t, expiry.Finish.IsFull)

	_, err = gc.New(1, s, s, s).CollectWorkspace(t.Context(), id.Workspace(s.workspaceIDs["w"]))
	require.NoError(t, err)
	s.runLines("count rows => 3")
	due, err = s.GetView().ListDueWorkspaces(1)
	require.NoError(t, err)
	require.Empty(t, due)
}

func TestSummariesOfADeepPathAreSmallAndAreCollected(t *testing.T) {
	t.Parallel()
	const depth = 1000
	var directories, deletions []string
	for level := range depth {
		directories = append(directories, strings.Repeat("d/", level+1))
		deletions = append(deletions, "-"+strings.TrimSuffix(directories[level], "/"))
	}
	s, deepest := newScript(t), directories[depth-1]
	s.Configure(time.Hour, 24*time.Hour)
	s.Create("w")
	for batch := range slices.Chunk(directories, 100) {
		s.Commit("w", statetest.NewDelta(batch...))
	}
	s.runLines(`
		mount old w => 11
		mount m w => 11
		commit m ` + deepest + `f= => 12`)
	require.Contains(t, s.runLine("commit old a= +require:"+strings.TrimSuffix(deepest, "/")), "conflict")
	keyBytes := 0
	for key := range s.ReadRecords() {
		if key[1:2] == tableNames["summaries"] {
			keyBytes += len(key)
		}
	}
	require.Less(t, keyBytes, 100*depth)

	s.runLines(`
		commit m -` + deepest + `f +base:12 => 13
		close m
		close old`)
	for end := depth; end > 0; end -= 100 {
		s.Commit("w", statetest.NewDelta(deletions[end-100:end]...))
	}
	s.runLines(`
		advance 2h
		gc
		count summaries => 0`)
}
