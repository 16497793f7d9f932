package executor

import (
	"log/slog"
	"net"

	"github.com/quillfern/snapws/proto/pb"
)

// findPeerAddress returns where other executors can reach listener. For a wildcard listener that is
// the local address which faces storage. It returns "", which turns peer sharing off, if there is no route.
func findPeerAddress(listener net.Listener, membership *pb.Membership) string {
	address := *listener.Addr().(*net.TCPAddr)
	if !address.IP.IsUnspecified() {
		return address.String()
	}
	for _, member := range membership.GetMembers() {
		// Connecting a UDP socket selects a route and sends nothing.
		if connection, err := net.Dial("udp", member.GetAddress()); err == nil {
			address.IP = connection.LocalAddr().(*net.UDPAddr).IP
			_ = connection.Close()
			return address.String()
		}
	}
	slog.Warn("peer sharing is off, because there is no route to a storage node and --advertise is not set")
	return ""
}
