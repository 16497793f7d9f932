package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/proto/pb"
)

func newMember(id uint64, zone byte) *pb.Member {
	return &pb.Member{Id: id, Name: fmt.Sprint("storage-", id), Address: fmt.Sprint("host-", id), Zone: string(zone)}
}

// newLayout founds a cluster with one member for each letter of zones.
func newLayout(zones string) (*pb.AppliedState, error) {
	membership := &pb.Membership{}
	for index, zone := range []byte(zones) {
		membership.Members = append(membership.Members, newMember(uint64(index+1), zone))
	}
	return NewGenesis(membership)
}

func TestGenesisLayouts(t *testing.T) {
	for zones, isValid := range map[string]bool{
		"a": true, "aaa": true, "ab": true, "abc": true, "abca": true, "abcab": true, "abcabcabc": true,
		"": false, "aab": false, "aaabc": false, "aabbb": false,
	} {
		if _, err := newLayout(zones); isValid {
			require.NoError(t, err, zones)
		} else {
			require.ErrorIs(t, err, ErrInvalidMembership, zones)
		}
	}
}

func TestMembershipChanges(t *testing.T) {
	type step struct {
		kind    string
		id      uint64
		zone    byte
		refusal string
	}
	for name, test := range map[string]struct {
		zones          string
		steps          []step
		expectedVoters int
	}{
		"replace a member":      {"abc", []step{{"ADD", 4, 'a', ""}, {"MARK_LEAVING", 1, 0, ""}, {"PROMOTE", 4, 0, ""}, {"REMOVE", 1, 0, ""}}, 3},
		"joining members count": {"abc", []step{{"ADD", 4, 'a', ""}, {"ADD", 5, 'a', `zone "a" would hold 3 of 5`}}, 3},
		"promotions keep the balance": {"abc", []step{
			{"ADD", 4, 'a', ""}, {"ADD", 5, 'b', ""}, {"ADD", 6, 'a', ""}, {"PROMOTE", 4, 0, ""}, {"PROMOTE", 6, 0, "3 of 5"},
		}, 4},
		"removals keep the balance": {"abca", []step{{"MARK_LEAVING", 2, 0, "2 of 3"}, {"REMOVE", 2, 0, "2 of 3"}, {"REMOVE_LOST", 2, 0, ""}}, 3},
		"leave a single zone":       {"aa", []step{{"ADD", 3, 'b', ""}, {"PROMOTE", 3, 0, ""}, {"ADD", 4, 'a', "3 of 4"}}, 3},
		"cancel a join":             {"abc", []step{{"ADD", 4, 'a', ""}, {"MARK_LEAVING", 4, 0, ""}, {"ADD", 4, 'a', "cannot be reused"}}, 3},
		"repeats":                   {"abc", []step{{"ADD", 1, 'a', ""}, {"PROMOTE", 1, 0, ""}, {"REMOVE", 1, 0, ""}, {"REMOVE", 1, 0, ""}}, 2},
		"bad members": {"a", []step{
			{"ADD", 0, 'a', "needs an address and an ID"}, {"ADD", 1, 'b', "shares its ID"}, {"PROMOTE", 7, 0, "no member"}, {"REMOVE", 1, 0, "at least one voter"},
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			applied, err := newLayout(test.zones)
			require.NoError(t, err)
			for _, step := range test.steps {
				kind := pb.MembershipChangeKind(pb.MembershipChangeKind_value["MEMBERSHIP_CHANGE_KIND_"+step.kind])
				entry, err := newChangeEntry(&pb.MembershipChange{Kind: kind, Member: newMember(step.id, step.zone)})
				require.NoError(t, err)
				entry.Index = new(applied.GetPosition().GetIndex() + 1)
				var results []Result
				applied, results, err = ApplyEntries(nil, nil, applied, []*raftpb.Entry{entry})
				require.NoError(t, err)
				if step.refusal == "" {
					require.NoError(t, results[0].Refusal, step)
				} else {
					require.ErrorContains(t, results[0].Refusal, step.refusal, step)
				}
			}
			_, _, voterCount := measureLargestZone(applied.GetConfiguration(), isVoter)
			require.Equal(t, test.expectedVoters, voterCount)
		})
	}
}

func FuzzDecodeEntry(f *testing.F) {
	for kind := range pb.MembershipChangeKind_name {
		entry, err := newChangeEntry(&pb.MembershipChange{Kind: pb.MembershipChangeKind(kind), Member: newMember(1, 'a')})
		require.NoError(f, err)
		f.Add(int32(entry.GetType()), entry.GetData())
	}
	genesis, err := newLayout("abc")
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, kind int32, data []byte) {
		_, change, err := decodeEntry(&raftpb.Entry{Type: raftpb.EntryType(kind).Enum(), Data: data})
		if err != nil || change == nil {
			return
		}
		after, _ := applyChange(genesis.GetConfiguration(), change, nil)
		_, _, voterCount := measureLargestZone(after, isVoter)
		require.InDelta(t, 3, voterCount, 1, "a change moves at most one voter")
	})
}
