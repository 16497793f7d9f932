package state_test

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestEarlyBatches(t *testing.T) {
	type batch struct {
		index uint32
		text  string
	}
	for name, test := range map[string]struct {
		batches            []batch
		batchCount         uint32
		version            format.StateVersion
		expectedPaths      []string
		expectedErrorMatch string
	}{
		"reversed and repeated": {
			batches: []batch{{0, "a="}, {4, "e="}, {3, "d="}, {4, "e="}, {1, "b="}, {2, "c="}, {3, "d="}}, batchCount: 5,
			expectedPaths: []string{"a", "b", "c", "d", "e"},
		},
		"unsorted":                       {batches: []batch{{0, "a="}, {2, "b="}, {1, "c="}}, expectedErrorMatch: `"b" follows "c"`},
		"beyond the window":              {batches: []batch{{0, "a="}, {9, "b="}}, expectedErrorMatch: "cannot take batch"},
		"beyond the window of version 3": {batches: []batch{{0, "a="}, {5, "b="}}, version: format.StateVersion3, expectedErrorMatch: "cannot take batch"},
		"gap at the end of the window":   {batches: []batch{{0, "a="}, {8, "c="}}, batchCount: 1, expectedErrorMatch: "lacks batch 1"},
		"with a chunk":                   {batches: []batch{{0, "a="}, {2, "b=content"}}, expectedErrorMatch: "cannot take batch"},
		"version 1":                      {batches: []batch{{0, "a="}, {2, "b="}}, version: 1, expectedErrorMatch: "cannot take batch"},
		"gap":                            {batches: []batch{{0, "a="}, {2, "c="}}, batchCount: 1, expectedErrorMatch: "lacks batch 1"},
	} {
		t.Run(name, func(t *testing.T) {
			c := statetest.NewAtVersion(t, cmp.Or(test.version, format.NewestStateVersion))
			workspaceID, stageID := c.Create("w"), statetest.NewID()
			mount := c.Open("w", 0)
			var commands []*pb.Command
			for _, b := range test.batches {
				commands = append(commands, statetest.NewCommand(&pb.StageDelta{
					StageId: stageID, BatchIndex: b.index, MountId: mount.ID, WorkspaceId: workspaceID, Delta: statetest.NewDelta(b.text),
				}))
			}
			if test.batchCount > 0 {
				commit := mount.NewCommit(nil)
				commit.GetCommit().Payload = &pb.Payload{StageId: stageID, BatchCount: test.batchCount}
				commands = append(commands, commit)
			}
			for _, command := range commands[:len(commands)-1] {
				c.Accept(command)
			}
			err := apierror.FromProto(c.Apply(commands[len(commands)-1]).GetError())
			require.Zero(t, c.CountRecords()["B"], "records of batches remain")
			if test.expectedErrorMatch != "" {
				require.ErrorContains(t, err, test.expectedErrorMatch)
				return
			}
			require.NoError(t, err)
			entries, _, err := c.ReadChanges(workspaceID, 1, 2)
			require.NoError(t, err)
			var paths []string
			for _, entry := range entries {
				paths = append(paths, entry.Path)
			}
			require.Equal(t, test.expectedPaths, paths)
		})
	}
}
