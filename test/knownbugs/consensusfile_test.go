//go:build integration

package knownbugs

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestFlippedBitInTheConsensusFileIsDetected(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, StorageCount: 3})
	for _, node := range f.Storage {
		node.Kill()
	}
	address := f.Storage[1].Address
	corrupted := []byte(address)
	corrupted[strings.LastIndexByte(address, ':')-1] ^= 1 << 1 // Another loopback address.
	listener, err := net.Listen("tcp", string(corrupted))
	require.NoError(t, err)
	defer listener.Close()
	directory := f.Storage[0].IdentityDirectory
	content := f.readFile(directory, "consensus")
	require.Contains(t, content, address)
	f.writeFile(directory, "consensus", strings.Replace(content, address, string(corrupted), 1))
	dialed := make(chan struct{})
	go func() {
		if connection, err := listener.Accept(); err == nil {
			close(dialed)
			connection.Close()
		}
	}()
	for _, node := range f.Storage {
		node.Start()
	}
	// After a restart of all nodes, none is ready before it has an answer from every voter.
	testcluster.WaitUntil(t, "the node is ready", func() bool {
		require.False(t, isClosed(dialed), "%s dials the corrupted address %s", f.Storage[0].Name, corrupted)
		return f.Storage[0].CheckReady(t.Context()) == nil
	})
}
