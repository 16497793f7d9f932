package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/identity"
)

const commandBody = "command"

func postCommand(ctx context.Context, client *http.Client, url string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(commandBody))
	if err != nil {
		return "", err
	}
	request.Header.Set("Content-Type", "application/proto")
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

type countingListener struct {
	net.Listener
	acceptCount atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	l.acceptCount.Add(1)
	return connection, err
}

// stalledServer reads each command's body into bodies, and answers only GET.
type stalledServer struct {
	listener countingListener
	bodies   chan string
}

func newStalledServer(t *testing.T) *stalledServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return &stalledServer{listener: countingListener{Listener: listener}, bodies: make(chan string)}
}

func (s *stalledServer) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet {
		return
	}
	body, _ := io.ReadAll(request.Body)
	s.bodies <- string(body)
	<-request.Context().Done()
	panic(http.ErrAbortHandler) // An implicit 200 could reach the client between its TLS alert and its close.
}

// abandonCommands sends commandCount commands at once, and cancels them when the server has them all.
func (s *stalledServer) abandonCommands(t *testing.T, client *http.Client, commandCount int) {
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	for range commandCount {
		callers.Go(func() {
			_, err := postCommand(ctx, client, "https://"+s.listener.Addr().String())
			assert.ErrorIs(t, err, context.Canceled)
		})
	}
	for range commandCount {
		require.Equal(t, commandBody, <-s.bodies)
	}
}

func TestAbandonedCommandsShareOneConnection(t *testing.T) {
	const roundCount = 3
	authority, server := createAuthority(t), newStalledServer(t)
	self, done := issueIdentity(t, authority, "s", identity.Storage), make(chan error)
	go func() { done <- Serve(t.Context(), &server.listener, self, server) }()
	t.Cleanup(func() { require.NoError(t, <-done) })
	client := NewClient(issueIdentity(t, authority, "e", identity.Executor), identity.Storage)
	// Until a reply has brought the server's settings, HTTP/2 allows 100 streams, and counts those that it has just cancelled.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+server.listener.Addr().String(), nil)
	require.NoError(t, err)
	response, err := client.Transport.(versionSender).shared.RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	for range roundCount {
		server.abandonCommands(t, client, 90)
	}
	require.EqualValues(t, 1+roundCount*minPooledCommands, server.listener.acceptCount.Load())
}

func TestConcurrentCommandsReachAServerWithoutHTTP2(t *testing.T) {
	authority, server := createAuthority(t), newStalledServer(t)
	config, err := issueIdentity(t, authority, "s", identity.Storage).NewServerConfig().GetConfigForClient(nil)
	require.NoError(t, err)
	config = config.Clone()
	config.NextProtos = nil
	done := make(chan error)
	go func() {
		done <- ServeHTTP(t.Context(), tls.NewListener(&server.listener, config), &http.Server{Handler: server})
	}()
	t.Cleanup(func() { require.NoError(t, <-done) })
	client := NewClient(issueIdentity(t, authority, "e", identity.Executor), identity.Storage)
	server.abandonCommands(t, client, 10)
	acceptCount := server.listener.acceptCount.Load()
	server.abandonCommands(t, client, 10)
	require.EqualValues(t, 10, server.listener.acceptCount.Load()-acceptCount, "the client must remember the refusal")
}
