package executor

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestWildcardListenerAdvertisesAddressThatFacesStorage(t *testing.T) {
	listener, err := net.Listen("tcp", ":0")
	require.NoError(t, err)
	defer listener.Close()
	membership := &pb.Membership{Members: []*pb.Member{{Address: "127.0.0.1:7400"}}}
	require.Equal(t, fmt.Sprintf("127.0.0.1:%d", listener.Addr().(*net.TCPAddr).Port), findPeerAddress(listener, membership))
}
