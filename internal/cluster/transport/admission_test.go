package transport

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/cluster/identity"
)

func TestStalledServerReceivesOneDial(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client := NewClient(issueIdentity(t, createAuthority(t), "e", identity.Executor), identity.Storage)
	requireFailure := func(ctx context.Context) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+listener.Addr().String(), nil)
		require.NoError(t, err)
		_, err = client.Do(request) //nolint:bodyclose // The request fails.
		require.Error(t, err)
	}
	sendRequest := func(timeout time.Duration) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		requireFailure(ctx)
	}
	// The first request is abandoned once its dial has arrived.
	firstContext, abandonFirst := context.WithCancel(t.Context())
	accepted := make(chan net.Conn, 1)
	go func() {
		defer abandonFirst()
		connection, _ := listener.Accept() // It is nil after an error.
		accepted <- connection
	}()
	requireFailure(firstContext)
	require.Len(t, accepted, 1)
	stalled := <-accepted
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

func TestListenerBeyondItsRateClosesConnectionsThatHaveWaited(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dial := func() net.Conn {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	admission, first, second := newAdmissionListener(t.Context(), listener, identity.Executor), dial(), dial()
	admission.limiter = rate.NewLimiter(rate.Every(time.Hour), 1)
	time.Sleep(maxBacklogWait + 100*time.Millisecond)

	accepted, err := admission.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, first.LocalAddr().String(), accepted.RemoteAddr().String())
	go func() { _, _ = admission.Accept() }() // It ends with the listener.
	_, err = second.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestListenerClosesConnectionsWithReservedDescriptors(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	admission := newAdmissionListener(t.Context(), listener, identity.Executor)
	require.Less(t, admission.firstReservedDescriptor, limit.Cur)

	admission.firstReservedDescriptor = 1
	go func() {
		if accepted, err := admission.Accept(); err == nil { // It ends with the listener.
			_, _ = accepted.Write([]byte("accepted"))
			_ = accepted.Close()
		}
	}()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
