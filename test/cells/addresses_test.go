package cells

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// forwardConnections passes each connection to address on to targetAddress, until the test ends.
func forwardConnections(t *testing.T, address, targetAddress string) (stop func()) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	stop = func() { cancel(); _ = listener.Close() } // It may be closed already.
	t.Cleanup(stop)
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { _ = inbound.Close() })
			if outbound, err := net.Dial("tcp", targetAddress); err == nil {
				go func() { _, _ = io.Copy(outbound, inbound); _ = outbound.Close() }()
				go func() { _, _ = io.Copy(inbound, outbound); _ = inbound.Close() }()
			}
		}
	}()
	return stop
}

func TestNodeAtAnotherCellsAddressServesNoCallOfThatCell(t *testing.T) {
	f := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1})
	f.Create("zero/a", "")
	f.Create("one/a", "")
	directory := f.mountChanged(f.Executors[0], "one/a", "text")
	f.stopCell(1)
	stopForwarding := forwardConnections(t, f.ListCell(1)[0].Address, f.ListCell(0)[0].Address)

	// The commit can use the call stream that a heartbeat opens meanwhile.
	requireUnavailable(t, f.api.ListWorkspaces)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := f.api.Commit(ctx, directory, client.CommitOptions{})
	require.Contains(t, []client.Code{client.ErrUnavailable, client.ErrOutcomeUnknown}, client.GetCode(err), "%v", err)

	stopForwarding()
	f.StartAll()
	_, err = f.api.Commit(t.Context(), directory, client.CommitOptions{})
	require.NoError(t, err)
	f.requireFile(f.api, "one/a", "text")
}
