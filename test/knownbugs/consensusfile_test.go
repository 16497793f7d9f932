package knownbugs

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestFlippedBitInTheConsensusFileIsTrusted(t *testing.T) {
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
	expectedfailure.Run(t, "faulty-disks-go-unnoticed", `dials the corrupted address`, func() error {
		for _, node := range f.Storage {
			node.Start()
		}
		// After a restart of all nodes, none is ready before it has an answer from every voter.
		testcluster.WaitUntil(t, "the node is ready or dials the corrupted address", func() bool {
			return isClosed(dialed) || f.Storage[0].CheckReady(t.Context()) == nil
		})
		select {
		case <-dialed:
			return fmt.Errorf("%s dials the corrupted address %s for the voter at %s", f.Storage[0].Name, corrupted, address)
		case <-time.After(hangTimeout):
			return nil
		}
	})
}
