package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestDryRunIsJudgedAndWritesNothing(t *testing.T) {
	c := statetest.New(t)
	c.Create("acme/w", "a=1")
	mount := c.Open("acme/w", 0)
	c.Commit("acme/w", statetest.NewDelta("a=2"))
	judgeChange := func(change string) *pb.Result {
		command := mount.NewCommit(statetest.NewDelta(change))
		command.GetCommit().IsDryRun = true
		return c.Apply(command)
	}
	usedBytes := setQuota(c, "acme/", 0, 0).GetQuota().GetStoredBytes()
	requireCode(t, apierror.Conflict, judgeChange("a=3"))
	result := judgeChange("b=1")
	requireCode(t, "", result)
	require.Equal(t, uint64(2), result.GetGeneration().GetGeneration())
	require.Equal(t, usedBytes, setQuota(c, "acme/", 1, 0).GetQuota().GetStoredBytes())
	requireCode(t, apierror.LimitExceeded, judgeChange("b=1"))
}
