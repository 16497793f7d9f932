package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// listFiles returns fileCount files at depth 3, below top/ in directories of filesPerDirectory.
func listFiles(fileCount, filesPerDirectory int) []string {
	texts := []string{"top/"}
	for i := range fileCount {
		if i%filesPerDirectory == 0 {
			texts = append(texts, fmt.Sprintf("top/%05d/", i/filesPerDirectory))
		}
		texts = append(texts, fmt.Sprintf("top/%05d/%05d=x", i/filesPerDirectory, i))
	}
	return texts
}

// countAccesses returns the records that command reads and writes in one entry.
func countAccesses(c *statetest.Cluster, command *pb.Command) (counts [2]int, result *pb.Result) {
	c.Machine.TakeCounts()
	result = c.Step(command)
	require.Nil(c.T, result.Error)
	counts[0], counts[1] = c.Machine.TakeCounts()
	return counts, result
}

// rewriteFile commits count versions of path.
func rewriteFile(c *statetest.Cluster, path string, count int) {
	mount := c.Open("w", 0)
	for i := range count {
		delta := statetest.NewDelta(fmt.Sprintf("%s=%d", path, i))
		delta.Changes[0].BaseGeneration = mount.Generation + uint64(i)
		c.Accept(mount.NewCommit(delta))
	}
}

func TestCommitCostIsIndependentOfSizeAndAge(t *testing.T) {
	t.Parallel()
	var expected [][2]int
	for _, shape := range []struct{ fileCount, filesPerDirectory, age int }{{800, 100, 1}, {80_000, 100, 1}, {80_000, 80_000, 1}, {800, 100, 10_000}} {
		c := statetest.New(t)
		c.Create("w", listFiles(shape.fileCount, shape.filesPerDirectory)...)
		mount := c.Open("w", 0)
		rewriteFile(c, "hot", shape.age)
		c.Commit("w", statetest.NewDelta("other=1"))

		guarded, merged := mount.NewCommit(statetest.NewDelta("top/00000/00002=y")), mount.NewCommit(statetest.NewDelta("hot=y"))
		guarded.GetCommit().Preconditions = []*pb.Precondition{{Path: []byte("top")}}
		merged.GetCommit().Payload.Delta.Changes[0].BaseGeneration = uint64(shape.age) + 1
		var actual [][2]int
		for _, command := range []*pb.Command{
			mount.NewCommit(statetest.NewDelta("top/00000/00000=y")), mount.NewCommit(statetest.NewDelta("top/00000/new=y")),
			mount.NewCommit(statetest.NewDelta("-top/00000/00001")), guarded, merged,
		} {
			counts, _ := countAccesses(c, command)
			actual = append(actual, counts)
		}
		if expected == nil {
			expected = actual
			t.Log("[reads writes] to modify, add, delete, modify with a precondition, and modify a hot file:", expected)
		}
		require.Equal(t, expected, actual, "%+v", shape)
	}
	require.Equal(t, [2]int{9, 11}, expected[0])
}

func countManifestReads(c *statetest.Cluster, workspaceID []byte, from, to uint64) (entryCount, readCount int) {
	view := c.GetView()
	request := &pb.ReadManifestRequest{WorkspaceId: workspaceID, FromGeneration: from, ToGeneration: to}
	require.NoError(c.T, view.ReadManifest(request, func(page *pb.ManifestPage) error {
		entryCount += len(page.Entries)
		return nil
	}))
	return entryCount, view.GetReadCount()
}

func TestReadCostIsTheSmallerOfDifferenceAndWorkspace(t *testing.T) {
	t.Parallel()
	const fileCount, versionCount = 2000, 20_000
	const readsPerMove = 4 // Three steps and a seek pass any number of versions.
	c := statetest.New(t)
	workspaceID := c.Create("w", listFiles(fileCount, fileCount)...)
	_, freshReads := countManifestReads(c, workspaceID, 0, 1)
	require.Less(t, freshReads, fileCount+10)
	rewriteFile(c, "top/00000/01000", versionCount)

	for _, read := range []struct {
		from, to             uint64
		entryCount, maxReads int
	}{
		{0, 1, fileCount + 2, freshReads + 2*readsPerMove},
		{0, versionCount, fileCount + 2, freshReads + 2*readsPerMove},
		{1, versionCount, 1, freshReads + 3*readsPerMove},
		{versionCount, 1, 1, freshReads + 3*readsPerMove},
		{versionCount - 20, versionCount, 1, 30},
	} {
		entryCount, readCount := countManifestReads(c, workspaceID, read.from, read.to)
		require.Equal(t, read.entryCount, entryCount)
		require.LessOrEqual(t, readCount, read.maxReads, "%+v", read)
	}
	page, err := c.GetView().ReadSmallDifference(&pb.ReadManifestRequest{WorkspaceId: workspaceID, FromGeneration: 1}, 1000)
	require.NoError(t, err)
	require.Nil(t, page)
}

func TestLargeCommitsAndForksDoBoundedWorkPerEntry(t *testing.T) {
	t.Parallel()
	c := statetest.NewAtVersion1(t) // The workspace gets no keyed sum, so the fork copies every row.
	c.Create("w")
	texts, mount := listFiles(20_000, 10), c.Open("w", 0)
	commit, forkID := mount.NewCommit(nil), statetest.NewID()
	payload := &pb.Payload{StageId: statetest.NewID()}
	commit.GetCommit().Payload = payload
	var commands []*pb.Command
	for batch := range slices.Chunk(texts, manifest.MaxBatchChanges) {
		commands = append(commands, statetest.NewCommand(&pb.StageDelta{
			StageId: payload.StageId, BatchIndex: payload.BatchCount, MountId: mount.ID, WorkspaceId: mount.WorkspaceID, Delta: statetest.NewDelta(batch...),
		}))
		payload.BatchCount++
	}
	c.RaiseFormatVersion()
	for _, command := range append(commands, commit, statetest.NewCommand(&pb.ForkWorkspace{Source: "w", Name: "f", WorkspaceId: forkID})) {
		for isInProgress := true; isInProgress; {
			counts, result := countAccesses(c, command)
			require.Less(t, max(counts[0], counts[1]), 2*manifest.MaxBatchChanges)
			isInProgress = result.InProgress
		}
	}
	actual, err := c.ReadTexts(forkID, 0, 1)
	require.NoError(t, err)
	require.Equal(t, texts, actual)
}

func TestIdleWorkspacesCostNothing(t *testing.T) {
	t.Parallel()
	c := statetest.New(t)
	for i := range 1000 {
		c.Create(fmt.Sprint("w", i))
	}
	view := c.GetView()
	due, err := view.ListDueWorkspaces(100)
	require.NoError(t, err)
	require.Empty(t, due)
	require.LessOrEqual(t, view.GetReadCount(), 2)
	counts, _ := countAccesses(c, statetest.NewCommand(&pb.Tick{KeepSettings: true}))
	small := statetest.New(t)
	small.Create("w")
	expected, _ := countAccesses(small, statetest.NewCommand(&pb.Tick{KeepSettings: true}))
	require.Equal(t, expected, counts, "a Tick costs more than with one workspace")
}
