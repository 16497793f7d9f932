package provision

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/proto/pb"
)

func TestRenewalKeepsAMemberWhoseAddressWasIssuedAgain(t *testing.T) {
	directory, subject := t.TempDir(), identity.Subject{Name: "storage-0", Zone: "a", Role: identity.Storage}
	authority, err := CreateAuthority(directory, []*pb.Member{{Name: subject.Name, Zone: subject.Zone, Address: "127.0.0.1:1"}}, "")
	require.NoError(t, err)
	nodeDirectory := authority.GetNodeDirectory(subject.Name)
	require.NoError(t, authority.IssueIdentity(nodeDirectory, subject, time.Hour))
	authority, err = RegisterMember(directory, 0, &pb.Member{Name: "mistyped", Zone: "a", Address: "127.0.0.1:1"})
	require.NoError(t, err)
	require.NoError(t, authority.IssueIdentity(nodeDirectory, subject, time.Hour))
	membership, err := identity.ReadMembership(nodeDirectory)
	require.NoError(t, err)
	require.Len(t, membership.GetMembers(), 1)
	require.Equal(t, subject.Name, membership.GetMembers()[0].GetName())
	require.EqualValues(t, 1, membership.GetMembers()[0].GetId())
}
