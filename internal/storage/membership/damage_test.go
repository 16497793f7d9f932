package membership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
)

// removeNode ignores failed maintenance: a change is put off until the damage that it found is repaired.
func (g *checkedGroup) removeNode(node *packtest.Node, maintains bool) {
	controller, request := g.startController(), &pb.RemoveMemberRequest{Name: node.GetMember().GetName()}
	for attempt := 0; ; attempt++ {
		progress, err := controller.RemoveMember(g.t.Context(), request)
		require.NoError(g.t, err)
		if progress.GetWaitingFor() == "" {
			node.Intercept(packtest.Drop)
			return
		}
		require.Less(g.t, attempt, 200, "still waiting for %s", progress.GetWaitingFor())
		time.Sleep(120 * time.Millisecond)
		for _, other := range g.Nodes {
			if other.GetMember() != nil && maintains {
				_, _ = other.Client.GetService(other.GetMember()).MaintainStore(g.t.Context(), &pb.MaintainStoreRequest{})
			}
			if other.GetMember() != nil && attempt > 2 {
				_, _ = other.Client.GetService(other.GetMember()).MaintainStore(g.t.Context(), &pb.MaintainStoreRequest{Sweep: true})
			}
		}
	}
}

func TestRemovalKeepsTheOnlyIntactReplica(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			group := &checkedGroup{Cluster: packtest.Start(t, 5, packstore.Config{KeepReplicas: true}), t: t}
			var workspaces []packtest.Workspace
			for index := range uint64(30) {
				workspaces = append(workspaces, group.CreateWorkspace(packtest.GenerateContent(100*seed+index, 1000)))
			}
			group.Nodes[1+seed%2].FlipBit(0.9)
			group.Nodes[3].FlipBit(0.9)
			group.removeNode(group.Nodes[4], true)
			for range 3 {
				_ = group.Nodes[0].Store.MaintainCluster(t.Context(), id.Workspace{})
				for _, node := range group.Nodes[:4] {
					_, _ = node.Client.GetService(node.GetMember()).MaintainStore(t.Context(), &pb.MaintainStoreRequest{Sweep: true})
				}
			}
			for _, workspace := range workspaces {
				require.NoError(t, workspace.Read(t.Context(), group.Client))
			}
			for _, record := range group.ListPacks() {
				require.Len(t, record.GetShards(), 2, "no surplus shard remains")
			}
		})
	}
}

// The pack has a surplus replica from a larger membership, so the removal needs no backfill.
func TestRemovalOfASurplusHolderWaitsForRepair(t *testing.T) {
	group := &checkedGroup{Cluster: packtest.Start(t, 5, packstore.Config{KeepReplicas: true}), t: t}
	workspace := group.CreateWorkspace(packtest.GenerateContent(1, 1000))
	holders := group.ListHolders(group.ListPacks()[0])
	for _, node := range group.Nodes[1:] {
		if len(node.Disk.ListFiles()) == 0 && len(group.GetMembership().GetMembers()) == 5 {
			require.NoError(t, group.RemoveMember(t.Context(), node.ID))
		}
	}
	if holders[0] == group.Nodes[0] { // That node runs the controller.
		holders[0], holders[1] = holders[1], holders[0]
	}
	holders[1].FlipBit(0.9)
	holders[2].FlipBit(0.9)
	group.removeNode(holders[0], false)
	require.NoError(t, workspace.Read(t.Context(), group.Client))
}
