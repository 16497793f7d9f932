package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// costlyGlob has about 1,000 active states in a long name, and matches none of the tests' files.
var costlyGlob = "{" + strings.Repeat("**/"+strings.Repeat("*?", 120)+"*x,", 4) + "b}"

// newStaleGlobCommit returns a commit that requires glob to be unchanged since before texts were committed.
func newStaleGlobCommit(c *statetest.Cluster, glob string, texts []string) *pb.Command {
	c.Create("w")
	command := c.Open("w", 0).NewCommit(statetest.NewDelta("new="))
	command.GetCommit().Preconditions = []*pb.Precondition{{Glob: glob, CoversLinks: true}}
	for batch := range slices.Chunk(texts, 100) {
		c.Commit("w", statetest.NewDelta(batch...))
	}
	return command
}

func listLongNames(count int) (texts []string) {
	for index := range count {
		texts = append(texts, fmt.Sprintf("%04d%s=", index, strings.Repeat("a", 250)))
	}
	return texts
}

func TestApplyChargesTheMatchesOfAGlob(t *testing.T) {
	t.Parallel()
	for glob, expected := range map[string]apierror.Code{costlyGlob: apierror.Conflict, "**/*.{md,txt}": ""} {
		c := statetest.New(t)
		command := newStaleGlobCommit(c, glob, listLongNames(500))
		require.NoError(t, c.GetView().CheckMatchCost(command.GetCommit()))
		c.Machine.TakeCounts()
		requireCode(t, expected, c.Apply(command))
		require.Less(t, c.Machine.GetMatchSteps(), 18<<20)
	}
}

func TestCostlyGlobIsNotProposedBeforeVersion5(t *testing.T) {
	t.Parallel()
	c := statetest.NewAtVersion4(t)
	commit := newStaleGlobCommit(c, costlyGlob, listLongNames(500)).GetCommit()
	require.True(t, apierror.HasCode(c.GetView().CheckMatchCost(commit), apierror.LimitExceeded))
	commit.Preconditions[0].Glob = "**/*.{md,txt}"
	require.NoError(t, c.GetView().CheckMatchCost(commit))
}

// Such an entry may be in the log of an earlier release, whose replicas accept it after 42 ms for each file.
func TestCostlyGlobOfVersion4MatchesEachDirectoryOnce(t *testing.T) {
	t.Parallel()
	const depth, fileCount = 14, 1000
	var texts []string
	for level := range depth {
		texts = append(texts, strings.Repeat(strings.Repeat("a", 250)+"/", level+1))
	}
	for index := range fileCount {
		texts = append(texts, fmt.Sprintf("%s%d=", texts[depth-1], index))
	}
	c := statetest.NewAtVersion4(t)
	command := newStaleGlobCommit(c, costlyGlob, texts)
	c.Machine.TakeCounts()
	c.Accept(command)
	require.Less(t, c.Machine.GetMatchSteps(), 4*len(costlyGlob)*(2*depth*250+fileCount))
}

func TestDeepAbsentPreconditionReadsFewAncestors(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "d/", "d/d/")
	newCommit := func(mount statetest.Mount, text string) *pb.Command {
		command := mount.NewCommit(statetest.NewDelta(text))
		command.GetCommit().Preconditions = []*pb.Precondition{{Path: []byte(strings.Repeat("d/", 2040) + "f"), CoversLinks: true}}
		return command
	}
	counts, _ := countAccesses(c, newCommit(c.Open("w", 0), "a="))
	require.Less(t, counts[0], 50)

	stale, link := c.Open("w", 0), statetest.NewDelta("d/d/d=")
	link.Changes[0].Entry = &pb.Entry{Path: []byte("d/d/d"), Kind: pb.EntryKind_ENTRY_KIND_SYMLINK, Target: []byte("elsewhere")}
	c.Commit("w", link)
	requireCode(t, apierror.Conflict, c.Apply(newCommit(stale, "b=")))
}
