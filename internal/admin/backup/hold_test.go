package backup

import (
	"context"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

type stoppedService struct{ pbconnect.BackupServiceClient }

func (stoppedService) HoldPacks(context.Context, *pb.HoldPacksRequest) (*pb.HoldPacksResponse, error) {
	return nil, syscall.ECONNREFUSED
}

func TestOutageErrorHasNoNodeCountFromTheMembersFile(t *testing.T) {
	self, membership := &identity.Identity{Directory: t.TempDir()}, &pb.Membership{}
	for index := range uint64(27) {
		membership.Members = append(membership.Members, &pb.Member{Id: index + 1, Address: "127.0.0.1:0"})
	}
	require.NoError(t, identity.WriteMembership(self.Directory, membership))
	cluster, err := storageclient.New(self, &http.Client{})
	require.NoError(t, err)
	h := &hold{cluster: cluster, getService: func(*pb.Member) pbconnect.BackupServiceClient { return stoppedService{} }}
	_, _, err = h.acquire(t.Context())
	require.True(t, apierror.HasCode(err, apierror.Unavailable), err)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	require.NotContains(t, err.Error(), "27")
}
