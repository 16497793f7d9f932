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

// The history has 33,000 deleted paths, which sort before the 2,000 files of the head.
func TestScansOfDeletedPathsShowProgressOrAreAvoided(t *testing.T) {
	t.Parallel()
	const deletedCount, batchLength = 33_000, 1000
	c := statetest.New(t)
	workspaceID := c.Create("w")
	commitFiles := func(format string, count int) (generation uint64) {
		texts := make([]string, count)
		for index := range texts {
			texts[index] = fmt.Sprintf(format, index)
		}
		for batch := range slices.Chunk(texts, batchLength) {
			generation = c.Commit("w", statetest.NewDelta(batch...))
		}
		return generation
	}
	commitFiles("deleted-%05d=", deletedCount)
	older := commitFiles("-deleted-%05d", deletedCount)
	head := commitFiles("live-%05d=", 2*batchLength)

	view, emptyPageCount, entryCount := c.GetView(), 0, 0
	countPage := func(length int) error {
		if entryCount += length; length == 0 {
			emptyPageCount++
		}
		return nil
	}
	countManifestPage := func(page *pb.ManifestPage) error { return countPage(len(page.Entries)) }
	require.NoError(t, view.ReadManifest(&pb.ReadManifestRequest{WorkspaceId: workspaceID}, countManifestPage))
	require.NoError(t, view.ReadPath(&pb.ReadPathRequest{Workspace: "w", Scope: pb.PathScope_PATH_SCOPE_CHILDREN},
		func(page *pb.ReadPathResponse) error { return countPage(len(page.Descendants)) }))
	require.NoError(t, view.ScanManifestPart(&pb.ReadManifestPartRequest{WorkspaceId: workspaceID, Generation: head, PartCount: 1}, func(entry manifest.Entry) {
		_ = countPage(min(len(entry.Path), 1))
	}))
	require.Equal(t, 3*2*batchLength, entryCount)
	require.Equal(t, 3, emptyPageCount)

	for _, generations := range [][2]uint64{{older, head}, {head, older}} {
		view, entryCount = c.GetView(), 0
		require.NoError(t, view.ReadManifest(&pb.ReadManifestRequest{WorkspaceId: workspaceID, FromGeneration: generations[0], ToGeneration: generations[1]},
			countManifestPage))
		require.Equal(t, 2*batchLength, entryCount)
		require.Less(t, view.GetReadCount(), deletedCount)
	}
}

func TestLogOfAPathReadsABoundedPartOfTheHistory(t *testing.T) {
	t.Parallel()
	const generationCount = 4200
	c := statetest.New(t)
	c.Create("w", "rare=")
	rewriteFile(c, "busy", generationCount)
	var generations []uint64
	pageCount := 0
	for request := (&pb.ReadLogRequest{Workspace: "w", Path: []byte("rare")}); pageCount == 0 || request.BeforeGeneration != 0; pageCount++ {
		page, err := c.GetView().ReadLog(request)
		require.NoError(t, err)
		for _, info := range page.Generations {
			generations = append(generations, info.Generation)
		}
		request.BeforeGeneration = page.NextGeneration
	}
	require.Equal(t, []uint64{1}, generations)
	require.Equal(t, 2, pageCount)
}
