package membership_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/internal/storage/membership"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
)

// checkedGroup edits the test cluster's membership, and checks I1 after every edit.
type checkedGroup struct {
	*packtest.Cluster
	t      *testing.T
	deadID uint64
}

func (g *checkedGroup) CheckLeader() error { return nil }

func (g *checkedGroup) CheckRunning(_ context.Context, member *pb.Member) error {
	if member.GetId() == g.deadID {
		return apierror.New(apierror.Unavailable, "not running")
	}
	return nil
}

func (g *checkedGroup) editAndCheck(edit func(*pb.Membership)) error {
	g.EditMembership(edit)
	current, voterCount := g.GetMembership(), 0
	for _, member := range current.GetMembers() {
		if member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_JOINING {
			voterCount++
		}
	}
	for _, record := range g.ListPacks() {
		held := slices.DeleteFunc(record.Shards, func(shard *pb.Shard) bool { return redundancy.FindMember(current, shard.GetNodeId()) == nil })
		assert.GreaterOrEqual(g.t, len(held), int(record.GetDataShards())+(voterCount-1)/2, "with %d voters", voterCount)
	}
	return nil
}

func (g *checkedGroup) AddMember(_ context.Context, member *pb.Member) error {
	return g.editAndCheck(func(m *pb.Membership) {
		m.Members = append(m.Members, proto.CloneOf(member))
		m.Members[len(m.Members)-1].BootId = 1
	})
}

func (g *checkedGroup) setStatus(nodeID uint64, status pb.MemberStatus) error {
	return g.editAndCheck(func(m *pb.Membership) { redundancy.FindMember(m, nodeID).Status = status })
}

func (g *checkedGroup) PromoteMember(_ context.Context, nodeID uint64) error {
	if nodeID == g.deadID {
		return errors.New("not caught up")
	}
	return g.setStatus(nodeID, pb.MemberStatus_MEMBER_STATUS_VOTER)
}

func (g *checkedGroup) MarkLeaving(_ context.Context, nodeID uint64) error {
	return g.setStatus(nodeID, pb.MemberStatus_MEMBER_STATUS_LEAVING)
}

func (g *checkedGroup) CancelRemoval(_ context.Context, nodeID uint64) error {
	return g.setStatus(nodeID, pb.MemberStatus_MEMBER_STATUS_VOTER)
}

func (g *checkedGroup) RemoveMember(_ context.Context, nodeID uint64) error {
	return g.editAndCheck(func(m *pb.Membership) {
		m.Members = slices.DeleteFunc(m.Members, func(member *pb.Member) bool { return member.GetId() == nodeID })
	})
}

func (g *checkedGroup) startController() *membership.Controller {
	controller := membership.New(g, g.Nodes[0].Store)
	g.RunUntilCleanup(controller.Run)
	return controller
}

// completeChange lets the controller look at the catalog before each backfill, so that a premature step shows.
func (g *checkedGroup) completeChange(call func() (*pb.MembershipProgress, error)) {
	for attempt := 0; ; attempt++ {
		progress, err := call()
		require.NoError(g.t, err)
		if progress.GetWaitingFor() == "" {
			return
		}
		require.Less(g.t, attempt, 200, "still waiting for %s", progress.GetWaitingFor())
		time.Sleep(120 * time.Millisecond)
		g.Maintain()
	}
}

func TestGrowingAndShrinkingKeepsI1AtEveryStep(t *testing.T) {
	for name, keepReplicas := range map[string]bool{"replicated": true, "coded": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			group := &checkedGroup{Cluster: packtest.Start(t, 3, packstore.Config{KeepReplicas: keepReplicas}), t: t}
			controller := group.startController()
			var workspaces []packtest.Workspace
			createAndRead := func() {
				workspaces = append(workspaces, group.CreateWorkspace(packtest.GenerateContent(uint64(len(workspaces)), 600<<10)))
				group.Maintain()
				group.Maintain()
				for _, workspace := range workspaces {
					require.NoError(t, workspace.Read(t.Context(), group.Client))
				}
			}
			createAndRead()
			for range 6 {
				_, member := group.StartNode()
				request := &pb.AddMemberRequest{Member: member}
				group.completeChange(func() (*pb.MembershipProgress, error) { return controller.AddMember(t.Context(), request) })
				createAndRead()
			}
			for _, node := range group.Nodes[1:7] {
				request := &pb.RemoveMemberRequest{Name: node.GetMember().GetName()}
				group.completeChange(func() (*pb.MembershipProgress, error) { return controller.RemoveMember(t.Context(), request) })
				node.Intercept(packtest.Drop)
				createAndRead()
			}
			require.Len(t, group.GetMembership().GetMembers(), 3)
			for _, record := range group.ListPacks() {
				require.Len(t, record.GetShards(), int(record.GetDataShards())+1, "no surplus shard remains")
			}
		})
	}
}

func TestDeadJoiningMemberIsRemovedOnlyAfterItsShardsAreReplaced(t *testing.T) {
	group := &checkedGroup{Cluster: packtest.Start(t, 3, packstore.Config{DownTimeout: time.Nanosecond}), t: t, deadID: 4}
	joiner := group.AddNode(pb.MemberStatus_MEMBER_STATUS_JOINING)
	for seed := uint64(0); len(joiner.Disk.ListFiles()) == 0; seed++ {
		group.CreateWorkspace(packtest.GenerateContent(seed, 1000))
	}
	joiner.Intercept(packtest.Drop)
	controller := group.startController()
	group.completeChange(func() (*pb.MembershipProgress, error) {
		return controller.RemoveMember(t.Context(), &pb.RemoveMemberRequest{Name: "storage-3"})
	})
	require.Len(t, group.GetMembership().GetMembers(), 3)
}

func TestChangesThatWouldStopUploadsAreRefused(t *testing.T) {
	group := &checkedGroup{Cluster: packtest.Start(t, 3, packstore.Config{}), t: t, deadID: 4}
	controller, before := group.startController(), group.GetMembership()
	_, err := controller.AddMember(t.Context(), &pb.AddMemberRequest{Member: &pb.Member{Id: 4, Name: "absent"}})
	require.ErrorContains(t, err, "not running")
	_, err = controller.AddMember(t.Context(), &pb.AddMemberRequest{Member: &pb.Member{Id: 1, Name: "other"}})
	require.Equal(t, apierror.AlreadyExists, apierror.From(err).Code)
	group.Nodes[1].Intercept(packtest.Drop)
	_, err = controller.RemoveMember(t.Context(), &pb.RemoveMemberRequest{Name: "storage-2"})
	require.ErrorContains(t, err, "requires 2 other storage nodes")
	require.Same(t, before, group.GetMembership())
}
