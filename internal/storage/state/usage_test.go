package state_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func requireUsage(t *testing.T, c *statetest.Cluster, name string, workspaceID []byte) {
	t.Helper()
	expected := &pb.WorkspaceUsage{Workspace: name, MetadataBytes: c.GetView().MeasureMetadataBytes(workspaceID)}
	entries, _, err := c.ReadChanges(workspaceID, 0, 0)
	require.NoError(t, err)
	for _, entry := range entries {
		expected.EntryCount, expected.LogicalBytes = expected.EntryCount+1, expected.LogicalBytes+entry.Size
	}
	inventory, err := c.GetView().ReadInventory(id.Workspace(workspaceID))
	require.NoError(t, err)
	for _, record := range inventory.Packs {
		expected.StoredBytes += record.Pack.Size
	}
	for _, inline := range inventory.InlineChunks {
		expected.StoredBytes += int64(inline.EncodedSize)
	}
	response, err := c.GetView().ListUsage(&pb.ListUsageRequest{Workspace: name})
	require.NoError(t, err)
	require.Equal(t, expected.String(), response.Workspaces[0].String())
}

func TestUsageMatchesTheRecordsAcrossAnUpgrade(t *testing.T) {
	c, random := statetest.NewAtVersion1(t), rand.New(rand.NewPCG(1, 0))
	c.Configure(time.Minute, time.Hour)
	names, workspaceIDs := []string{"w"}, [][]byte{c.Create("w", "a=1")}
	for step := range 300 {
		index := random.IntN(len(names))
		delta := statetest.NewDelta(fmt.Sprintf("file%d=%s", random.IntN(5), strings.Repeat("x", 1+random.IntN(8))))
		switch operation := random.IntN(20); {
		case step == 100:
			c.RaiseFormatVersion()
		case operation == 0:
			names, workspaceIDs = append(names, fmt.Sprint("w", step)), append(workspaceIDs, c.Fork(names[index], 0, fmt.Sprint("w", step)))
		case operation < 3:
			c.Advance(time.Minute)
			_, err := gc.New(1, c, c, c).CollectWorkspace(t.Context(), id.Workspace(workspaceIDs[index]))
			require.NoError(t, err)
		case operation < 5 && step > 150:
			completion, err := c.GetView().PlanKeyedSum(t.Context(), id.Workspace(workspaceIDs[index]))
			require.NoError(t, err)
			c.Commit(names[index], delta)
			c.Accept(statetest.NewCommand(completion))
		case operation < 9:
			c.Commit(names[index], c.MoveToPack(delta))
		default:
			c.Commit(names[index], delta)
		}
		for index, name := range names {
			requireUsage(t, c, name, workspaceIDs[index])
		}
	}
}

func TestMaxBytesJudgesEachCommitAgainstTheHead(t *testing.T) {
	c := statetest.New(t)
	c.Create("source", "inherited=1234")
	c.Fork("source", 0, "w")
	setMaxBytes := func(maxBytes int64) *pb.Result {
		return c.Apply(statetest.NewCommand(&pb.SetMaxBytes{Workspace: "w", MaxBytes: maxBytes}))
	}
	requireCode(t, apierror.InvalidArgument, setMaxBytes(-1))
	requireCode(t, "", setMaxBytes(10))

	// Each fits by itself, and the staged one is judged when it is published.
	staged, direct, stageID := c.Open("w", 0), c.Open("w", 0), statetest.NewID()
	c.Accept(statetest.NewCommand(&pb.StageDelta{StageId: stageID, MountId: staged.ID, WorkspaceId: staged.WorkspaceID, Delta: statetest.NewDelta("a=1")}))
	c.Accept(direct.NewCommit(statetest.NewDelta("b=123456")))
	command := staged.NewCommit(nil)
	command.GetCommit().Payload = &pb.Payload{StageId: stageID, BatchCount: 1}
	requireCode(t, apierror.LimitExceeded, c.Apply(command))
	requireCode(t, apierror.LimitExceeded, c.Apply(staged.NewCommit(statetest.NewDelta("a=1"))))

	requireCode(t, "", setMaxBytes(1))
	c.Commit("w", statetest.NewDelta("b=654321"))
	c.Commit("w", statetest.NewDelta("b=12", "c=123"))
	requireCode(t, apierror.LimitExceeded, c.Apply(c.Open("w", 0).NewCommit(statetest.NewDelta("b=123"))))
	requireCode(t, "", setMaxBytes(0))
	c.Commit("w", statetest.NewDelta("b=1234567890"))
}
