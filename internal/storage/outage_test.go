package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestAdviceOfAnOutageConsidersTheDemotedVoter(t *testing.T) {
	for _, test := range []struct {
		voterCount, demotedID, awaitedID uint64
		isOverridePending                bool
		expected                         string
	}{
		{5, 0, 4, false, "restart every other node with --max-stale-disks 1 if at most that many have an older disk, or run 'snapws cluster declare-lost n4'"},
		{5, 5, 4, false, "restart every other node with --max-stale-disks 1 if at most that many have an older disk, or run 'snapws cluster declare-lost n4 n5'"},
		{5, 5, 5, true, "run 'snapws cluster declare-lost n5'"},
		{3, 3, 2, false, "run 'snapws cluster declare-lost n2 n3', without the demoted n3 if that runs"},
	} {
		configuration := &pb.Configuration{Membership: &pb.Membership{}, DemotedId: test.demotedID}
		for id := uint64(1); id <= test.voterCount; id++ {
			configuration.Membership.Members = append(configuration.Membership.Members, &pb.Member{Id: id, Name: fmt.Sprint("n", id)})
		}
		require.Contains(t, describeAwaitedMembers(configuration, []uint64{test.awaitedID}, test.isOverridePending), "If that is impossible, "+test.expected)
	}
}
