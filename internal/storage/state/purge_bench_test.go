package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// BenchmarkRepeatedPurge measures both reads of one call, in a cluster whose other workspaces are all holders.
func BenchmarkRepeatedPurge(b *testing.B) {
	for _, forkCount := range []int{10, 15_000} {
		b.Run(fmt.Sprint(forkCount), func(b *testing.B) {
			c := statetest.New(b)
			c.Create("w", "a=1")
			for index := range forkCount {
				c.Fork("w", 0, fmt.Sprint(index))
			}
			request := &pb.PurgeRequest{Workspace: "w", BeforeGeneration: c.Commit("w", statetest.NewDelta("-a"))}
			plan, err := c.GetView().PlanPurge(request)
			require.NoError(b, err)
			c.Accept(statetest.NewCommand(plan.Operation))
			for b.Loop() {
				_, err := c.GetView().PlanPurge(request)
				require.NoError(b, err)
				holders, err := c.GetView().ListContentHolders(plan.WorkspaceId, nil)
				require.NoError(b, err)
				require.Len(b, holders.Forks, forkCount)
			}
		})
	}
}
