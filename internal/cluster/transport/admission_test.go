package transport

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/identity"
)

func TestStalledServerReceivesOneDial(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client := NewClient(issueIdentity(t, createAuthority(t), "e", identity.Executor), identity.Storage)
	sendRequest := func(timeout time.Duration) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+listener.Addr().String(), nil)
		require.NoError(t, err)
		_, err = client.Do(request) //nolint:bodyclose // The request fails.
		require.Error(t, err)
	}
	sendRequest(slowDialAge)
	stalled, err := listener.Accept()
	require.NoError(t, err)
	defer stalled.Close()
	time.Sleep(slowDialAge)

	var dialCount atomic.Int64
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			dialCount.Add(1)
			_ = connection.Close()
		}
	}()
	for range 5 {
		sendRequest(10 * time.Millisecond)
	}
	require.Zero(t, dialCount.Load())

	require.NoError(t, stalled.Close())
	sendRequest(time.Minute)
	require.NotZero(t, dialCount.Load())
}
