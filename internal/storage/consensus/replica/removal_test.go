package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

func TestZoneRuleExemptsOnlyAMemberThatIsDown(t *testing.T) {
	applied, err := replica.NewLayout("abc")
	require.NoError(t, err)
	kind := pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_MARK_LEAVING
	configuration, err := replica.ApplyChange(applied.GetConfiguration(), &pb.MembershipChange{Kind: kind, Member: &pb.Member{Id: 1}}, nil)
	require.NoError(t, err)
	_, err = replica.ApplyChange(configuration, &pb.MembershipChange{Kind: kind, Member: &pb.Member{Id: 3}}, nil)
	require.ErrorContains(t, err, `zone "b" would hold 1 of 1 members`)
	configuration, err = replica.ApplyChange(configuration, &pb.MembershipChange{Kind: kind, Member: &pb.Member{Id: 3}, IsMemberDown: true}, nil)
	require.NoError(t, err)
	_, err = replica.ApplyChange(configuration, &pb.MembershipChange{Kind: kind, Member: &pb.Member{Id: 2}, IsMemberDown: true}, nil)
	require.ErrorContains(t, err, "at least one voter")
}
