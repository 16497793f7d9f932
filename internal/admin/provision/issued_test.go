package provision

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/proto/pb"
)

func TestRestoreRevokesTheDeletedStorageNodesOfItsCell(t *testing.T) {
	authority, err := CreateAuthority(t.TempDir(), []*pb.Member{{Name: "founder", Zone: "a", Address: "127.0.0.1:1"}}, "")
	require.NoError(t, err)
	issueIdentity := func(name string, nodeID uint64) {
		subject := identity.Subject{Name: name, Role: identity.Storage, Zone: "a", NodeID: nodeID}
		require.NoError(t, authority.IssueIdentity(authority.GetNodeDirectory(name), subject, time.Hour))
	}
	require.NoError(t, authority.FoundCell(1, []*pb.Member{{Name: "other", Zone: "a", Address: "127.0.0.1:3"}}, ""))
	for name, nodeID := range map[string]uint64{"founder": 0, "restored": 0, "other": 0, "deleted": 7, "replaced": 8, "retained": 9} {
		issueIdentity(name, nodeID)
	}
	for _, name := range []string{"founder", "restored", "other", "deleted", "replaced"} {
		require.NoError(t, os.RemoveAll(authority.GetNodeDirectory(name)))
	}
	issueIdentity("replaced", 10)
	require.NoError(t, authority.FoundCell(0, []*pb.Member{{Name: "restored", Zone: "a", Address: "127.0.0.1:2"}}, "backup"))
	require.Equal(t, []string{"deleted#7", "founder#0", "replaced#8"}, authority.RevokedNames)
}
