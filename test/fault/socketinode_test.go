package fault

import (
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// socketQuery is the inet_diag_req_v2 of one IPv4 TCP socket. See sock_diag(7).
type socketQuery struct{ local, remote netip.AddrPort }

func (q socketQuery) Len() int { return 56 }

func (q socketQuery) Serialize() []byte {
	data := make([]byte, q.Len())
	data[0], data[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(data[8:], q.local.Port())
	binary.BigEndian.PutUint16(data[10:], q.remote.Port())
	copy(data[12:], q.local.Addr().Unmap().AsSlice())
	copy(data[28:], q.remote.Addr().Unmap().AsSlice())
	binary.NativeEndian.PutUint64(data[48:], nl.TCPDIAG_NOCOOKIE<<32|nl.TCPDIAG_NOCOOKIE)
	return data
}

// getPeerInode returns the inode of the other end of a loopback connection. netlink.SocketGet compares only the ports.
func getPeerInode(connection net.Conn) (uint32, error) {
	const inodeOffset = 68 // in inet_diag_msg
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddData(socketQuery{connection.RemoteAddr().(*net.TCPAddr).AddrPort(), connection.LocalAddr().(*net.TCPAddr).AddrPort()})
	messages, err := request.Execute(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	if err != nil {
		return 0, err
	}
	return binary.NativeEndian.Uint32(messages[0][inodeOffset:]), nil
}

// A node's connection to a proxy and one of that proxy to its node can differ only in their addresses.
func TestPeerInodeDistinguishesConnectionsWithEqualPorts(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sourcePort := 0
	for _, host := range []string{"127.0.77.1", "127.0.77.2", "127.0.77.3"} {
		sender, err := net.DialTCP("tcp", &net.TCPAddr{IP: net.ParseIP(host), Port: sourcePort}, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		defer sender.Close()
		sourcePort = sender.LocalAddr().(*net.TCPAddr).Port
		receiver, err := listener.Accept()
		require.NoError(t, err)
		defer receiver.Close()
		file, err := sender.File()
		require.NoError(t, err)
		defer file.Close()
		info, err := file.Stat()
		require.NoError(t, err)
		inode, err := getPeerInode(receiver)
		require.NoError(t, err)
		require.EqualValues(t, info.Sys().(*syscall.Stat_t).Ino, inode)
	}
}

// The library initializes its byte order at the first use, without a lock.
var _ = nl.NativeEndian()
