package membership_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/storage/membership"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
)

// The controller does not run, so the first change stays pending.
func TestSecondChangeIsBusyUnlessItRemovesADeadMember(t *testing.T) {
	for _, status := range []pb.MemberStatus{pb.MemberStatus_MEMBER_STATUS_JOINING, pb.MemberStatus_MEMBER_STATUS_LEAVING} {
		group := &checkedGroup{Cluster: packtest.Start(t, 4, packstore.Config{}), t: t}
		controller := membership.New(group, group.Nodes[0].Store)
		group.AddNode(status)
		before := group.GetMembership()
		_, member := group.StartNode()
		_, err := controller.AddMember(t.Context(), &pb.AddMemberRequest{Member: member})
		require.True(t, apierror.HasCode(err, apierror.Busy), err)
		removal := &pb.RemoveMemberRequest{Name: group.Nodes[1].GetMember().GetName()}
		_, err = controller.RemoveMember(t.Context(), removal)
		require.True(t, apierror.HasCode(err, apierror.Busy), err)
		require.Same(t, before, group.GetMembership())

		group.deadID = group.Nodes[1].ID
		group.Nodes[1].Intercept(packtest.Drop)
		_, err = controller.RemoveMember(t.Context(), removal)
		require.NoError(t, err)
	}
}

// The catalog lists the replicas on the two emptied disks, so the removal needs no backfill.
func TestRemovalWaitsForEmptiedMembersToRebuild(t *testing.T) {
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
	holders[1].Boot(packtest.NewDisk())
	holders[2].Boot(packtest.NewDisk())
	group.removeNode(holders[0], false)
	require.NoError(t, workspace.Read(t.Context(), group.Client))
}

func TestJoinWaitsForTheRemovalOfADeadJoiningMember(t *testing.T) {
	group := &checkedGroup{Cluster: packtest.Start(t, 4, packstore.Config{}), t: t, deadID: 5}
	group.AddNode(pb.MemberStatus_MEMBER_STATUS_JOINING).Intercept(packtest.Drop)
	_, member := group.StartNode()
	_, err := membership.New(group, group.Nodes[0].Store).AddMember(t.Context(), &pb.AddMemberRequest{Member: member})
	require.True(t, apierror.HasCode(err, apierror.Busy), err)
}

// zoneBoundGroup refuses every promotion, as the zone rule can.
type zoneBoundGroup struct{ *checkedGroup }

func (zoneBoundGroup) PromoteMember(context.Context, uint64) error {
	return apierror.New(apierror.InvalidArgument, "one zone would hold a majority")
}

func TestJoinThatTheZoneRuleBlocksCanBeBalancedOrUndone(t *testing.T) {
	group := &checkedGroup{Cluster: packtest.Start(t, 4, packstore.Config{}), t: t}
	removal := &pb.RemoveMemberRequest{Name: group.AddNode(pb.MemberStatus_MEMBER_STATUS_JOINING).GetMember().GetName()}
	controller := membership.New(zoneBoundGroup{group}, group.Nodes[0].Store)
	group.RunUntilCleanup(controller.Run)
	_, member := group.StartNode()
	require.Eventually(t, func() bool {
		_, err := controller.AddMember(t.Context(), &pb.AddMemberRequest{Member: member})
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	require.Eventually(t, func() bool {
		progress, err := controller.RemoveMember(t.Context(), removal)
		return err == nil && progress.GetWaitingFor() == ""
	}, time.Minute, 10*time.Millisecond)
}

// An override leaves this membership if it declares every staying member lost.
func TestJoinIsAcceptedIfEveryMemberIsLeaving(t *testing.T) {
	for _, nodeCount := range []int{1, 2} {
		group := &checkedGroup{Cluster: packtest.Start(t, nodeCount, packstore.Config{}), t: t}
		for _, node := range group.Nodes {
			require.NoError(t, group.MarkLeaving(t.Context(), node.ID))
		}
		_, member := group.StartNode()
		_, err := membership.New(group, group.Nodes[0].Store).AddMember(t.Context(), &pb.AddMemberRequest{Member: member})
		require.NoError(t, err)
		require.Len(t, group.GetMembership().GetMembers(), nodeCount+1)
	}
}

// The controller does not run, and no call depends on a probe.
func TestDeadJoiningMemberIsRemovedIfALeavingMemberHasEveryPack(t *testing.T) {
	for _, hasOnlyCopy := range []bool{false, true} {
		group := &checkedGroup{Cluster: packtest.Start(t, 1, packstore.Config{}), t: t}
		survivor, joiner := group.Nodes[0], group.AddNode(pb.MemberStatus_MEMBER_STATUS_JOINING)
		require.NoError(t, group.MarkLeaving(t.Context(), survivor.ID))
		group.deadID = joiner.ID
		holderID, expectedCount, expectedReason := survivor.ID, 1, ""
		if hasOnlyCopy {
			holderID, expectedCount, expectedReason = joiner.ID, 2, "the backfill of 1 packs"
		}
		packs := singlePackCatalog{survivor.Store, &pb.Pack{DataShards: 1, Shards: []*pb.Shard{{NodeId: holderID}}}}
		progress, err := membership.New(group, packs).RemoveMember(t.Context(), &pb.RemoveMemberRequest{Name: joiner.GetMember().GetName()})
		require.NoError(t, err)
		require.Equal(t, expectedReason, progress.GetWaitingFor())
		require.Len(t, group.GetMembership().GetMembers(), expectedCount)
		require.Equal(t, pb.MemberStatus_MEMBER_STATUS_LEAVING, group.GetMembership().GetMembers()[0].GetStatus())
	}
}

// singlePackCatalog lists only record.
type singlePackCatalog struct {
	membership.Packs
	record *pb.Pack
}

func (c singlePackCatalog) ScanCatalog(_ context.Context, visit func(*pb.Pack, pack.Layout) error) error {
	return visit(c.record, pack.Layout{})
}
