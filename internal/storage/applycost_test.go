package storage

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestNamespaceHasBoundedApplyCostInTheLog(t *testing.T) {
	c := statetest.New(t)
	files := make([]string, maxProbedSteps+1)
	for index := range files {
		files[index] = fmt.Sprintf("%04d=", index)
	}
	mounts := map[string]statetest.Mount{}
	for _, name := range []string{"acme/1", "acme/2", "other/1"} {
		c.Create(name)
		mounts[name] = c.Open(name, 0)
		for batch := range slices.Chunk(files, manifest.MaxBatchChanges) {
			c.Commit(name, statetest.NewDelta(batch...))
		}
	}
	isLogCongested := false
	budget := newApplyBudget(c.ReadState, func() bool { return isLogCongested })
	newCommit := func(workspace, glob string, texts ...string) *pb.Command {
		command := mounts[workspace].NewCommit(statetest.NewDelta(texts...))
		command.GetCommit().Preconditions = []*pb.Precondition{{Glob: glob}}
		return command
	}
	admit := func(command *pb.Command) (release func()) {
		release, err := budget.admitCommand(t.Context(), command)
		require.NoError(t, err)
		return release
	}
	requireFull := func(command *pb.Command) {
		_, isAcquired := budget.costs.TryAcquire("acme", int64(estimateApplyCost(command)))
		require.False(t, isAcquired)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := budget.admitCommand(ctx, command)
		require.True(t, apierror.HasCode(err, apierror.Busy), err)
	}

	releaseScan := admit(newCommit("acme/1", "*.md"))
	requireFull(newCommit("acme/2", "*.md"))
	admit(newCommit("acme/2", "index-*", "small="))()
	admit(newCommit("other/1", "*.md"))()
	releaseScan()

	batch := newCommit("acme/1", "", files[:manifest.MaxBatchChanges-1]...)
	for range maxNamespaceApplyCost / manifest.MaxBatchChanges {
		admit(batch)
	}
	requireFull(batch)

	large := newCommit("other/1", "", "large=")
	large.GetCommit().GetPayload().GetDelta().InlineChunks = []*pb.InlineChunk{{Data: make([]byte, manifest.MaxInlineBytes)}}
	require.Greater(t, estimateApplyCost(large), manifest.MaxInlineBytes/inlineBytesPerCost)
	admit(large)()
	isLogCongested = true
	admit(large)
	_, isAcquired := budget.costs.TryAcquire("other", 1)
	require.False(t, isAcquired)
	admit(newCommit("other/1", "", "small=1"))()
}
