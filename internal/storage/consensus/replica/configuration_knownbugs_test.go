package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
)

// applyChange has no input for liveness, so the result also holds if member 3 is dead.
func TestZoneRuleRefusesASecondRemoval(t *testing.T) {
	applied, err := replica.NewLayout("abc")
	require.NoError(t, err)
	kind := pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_MARK_LEAVING
	configuration, err := replica.ApplyChange(applied.GetConfiguration(), &pb.MembershipChange{Kind: kind, Member: &pb.Member{Id: 1}}, nil)
	require.NoError(t, err)
	expectedfailure.Run(t, "zone-rule-refuses-a-dead-voters-removal", `zone "b" would hold 1 of 1 members`, func() error {
		_, err := replica.ApplyChange(configuration, &pb.MembershipChange{Kind: kind, Member: &pb.Member{Id: 3}}, nil)
		return err
	})
}
