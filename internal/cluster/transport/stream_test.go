package transport

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
)

type text = wrapperspb.StringValue

// A streamFixture serves one procedure, whose request selects its behavior.
type streamFixture struct {
	t        testing.TB
	client   *StreamClient
	denylist Denylist
	stop     context.CancelFunc
	// A "block" call sends its context to blocked, and returns when the test ends.
	blocked                       chan context.Context
	lastConnection                atomic.Pointer[net.TCPConn]
	connectionCount, upgradeCount atomic.Int64
	// discardedCount connections were not pooled because net/http waited in vain for maxWriterWait.
	discardedCount atomic.Int64
}

type observedListener struct {
	net.Listener
	fixture *streamFixture
}

func (l observedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.fixture.connectionCount.Add(1)
		l.fixture.lastConnection.Store(connection.(*net.TCPConn))
	}
	return connection, err
}

func newStreamFixture(t testing.TB, hasStreams bool) *streamFixture {
	f, authority, methods := &streamFixture{t: t, blocked: make(chan context.Context)}, createAuthority(t), StreamMethods{}
	intercept := func(_ context.Context, _ string, _ proto.Message, invoke func() error) error { return invoke() }
	AddStreamMethod(methods, "/test", intercept, func(ctx context.Context, request *text) (*text, error) {
		switch request.GetValue() {
		case "fail":
			return nil, &apierror.Error{Code: apierror.NotLeader, LeaderID: 7}
		case "panic":
			panic("a test's panic")
		case "block":
			f.blocked <- ctx
			<-f.t.Context().Done()
		}
		return wrapperspb.String(fmt.Sprint("stream ", GetPeer(ctx).Name, " ", GetRequestID(ctx), " ", request.GetValue())), nil
	})
	mux := http.NewServeMux()
	mux.HandleFunc("/test", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc(StreamPath, func(writer http.ResponseWriter, request *http.Request) {
		if f.upgradeCount.Add(1); hasStreams {
			NewStreamHandler(methods).ServeHTTP(writer, request)
		} else {
			http.NotFound(writer, request)
		}
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	done, server := make(chan error), issueIdentity(t, authority, "s", identity.Storage)
	go func() { done <- Serve(ctx, observedListener{listener, f}, server, f.denylist.Wrap(mux)) }()
	t.Cleanup(func() { require.NoError(t, <-done) })
	f.stop, f.client = stop, GetStreamClient(NewClient(issueIdentity(t, authority, "e", identity.Executor), identity.Storage), listener.Addr().String())
	return f
}

// maxWriterWait is how long net/http waits for the writing goroutine of a connection after the response, before it closes that connection.
const maxWriterWait = 50 * time.Millisecond

// call returns "http" and the status for a call that was not streamed.
func (f *streamFixture) call(ctx context.Context, procedure, value string) (string, error) {
	response, err := CallOverStream(ctx, f.client, procedure, wrapperspb.String(value), func(ctx context.Context, _ *text) (*text, error) {
		var responseTime time.Time
		var isPooled bool
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			GotFirstResponseByte: func() { responseTime = time.Now() }, PutIdleConn: func(error) { isPooled = true },
		})
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(f.client.url, StreamPath)+"/test", nil)
		response, err := f.client.httpClient.Do(request)
		if err != nil {
			return nil, err
		} else if response.ContentLength == 0 && !isPooled && time.Since(responseTime) >= maxWriterWait {
			f.discardedCount.Add(1)
		}
		return wrapperspb.String(fmt.Sprint("http ", response.StatusCode)), response.Body.Close()
	})
	return response.GetValue(), err
}

func (f *streamFixture) requireResponse(expected, procedure, value string) {
	actual, err := f.call(f.t.Context(), procedure, value)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, actual)
}

func (f *streamFixture) waitUntil(condition func() bool) {
	require.Eventually(f.t, condition, time.Minute, time.Millisecond)
}

func (f *streamFixture) openStream() *streamFixture {
	f.waitUntil(func() bool { return !f.client.isUpgrading.Load() })
	f.requireResponse("http 200", "/test", "")
	f.waitUntil(func() bool { return f.client.current.Load() != nil })
	return f
}

// startBlockedCall returns the call's context in the server, and a function that waits for its error.
func (f *streamFixture) startBlockedCall(ctx context.Context) (serverContext context.Context, waitForError func() error) {
	errs, isSent := make(chan error, 1), false
	go func() {
		_, err := f.call(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isSent = true }}), "/test", "block")
		errs <- err
	}()
	return <-f.blocked, func() error {
		err := <-errs
		_, hasCode := apierror.FromConnect(err)
		require.True(f.t, isSent && !hasCode, "the outcome must be unknown: %v", err)
		return err
	}
}

func TestConcurrentCallsShareTheFirstConnection(t *testing.T) {
	f := newStreamFixture(t, true).openStream()
	f.startBlockedCall(t.Context())
	var callers sync.WaitGroup
	for index := range 200 {
		callers.Go(func() {
			response, err := f.call(WithRequestID(t.Context(), "id"), "/test", fmt.Sprint(index))
			assert.NoError(t, err)
			assert.Equal(t, fmt.Sprint("stream e id ", index), response)
		})
	}
	callers.Wait()
	_, err := f.call(t.Context(), "/test", "fail")
	rejection, _ := apierror.FromConnect(err)
	require.Equal(t, []any{apierror.NotLeader, uint64(7)}, []any{rejection.Code, rejection.LeaderID})
	require.Equal(t, 1+f.discardedCount.Load(), f.connectionCount.Load())
}

func TestLargeAndUnknownCallsUseHTTP(t *testing.T) {
	f := newStreamFixture(t, true).openStream()
	f.requireResponse("http 200", "/test", strings.Repeat("x", maxStreamedBytes))
	f.requireResponse("http 200", "/unknown", "")
	largest := strings.Repeat("x", maxStreamedBytes-4)
	f.requireResponse("stream e  "+largest, "/test", largest)
}

func TestServerWithoutStreamsGetsHTTP(t *testing.T) {
	f := newStreamFixture(t, false)
	f.requireResponse("http 200", "/test", "")
	f.waitUntil(func() bool { return f.upgradeCount.Load() > 0 })
	f.requireResponse("http 200", "/test", "")
}

func TestCancellationAndDeadlineReachTheServer(t *testing.T) {
	f := newStreamFixture(t, true).openStream()
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	serverContext, waitForError := f.startBlockedCall(ctx)
	deadline, _ := serverContext.Deadline()
	require.WithinDuration(t, time.Now().Add(time.Hour), deadline, 10*time.Minute)
	cancel()
	require.Equal(t, connect.CodeCanceled, connect.CodeOf(waitForError()))
	<-serverContext.Done()
	f.requireResponse("stream e  x", "/test", "x")
}

func TestStreamThatLosesPacketsIsAvoidedAndEnds(t *testing.T) {
	t.Parallel()
	f := newStreamFixture(t, true).openStream()
	stream := f.client.current.Load()
	socket, err := f.lastConnection.Load().SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		// The kernel drops each incoming packet, because its TTL is lower.
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MINTTL, 255))
	}))
	lost := make(chan error)
	go func() { _, err := f.call(t.Context(), "/test", ""); lost <- err }()
	f.waitUntil(func() bool { return isRetransmitting(stream.socket) || stream.ctx.Err() != nil })
	f.requireResponse("http 200", "/test", "")
	require.ErrorContains(t, <-lost, "timed out")
}

func TestEndOfAStreamLeavesItsCallsUnknown(t *testing.T) {
	for name, end := range map[string]func(*streamFixture){
		"panic":      func(f *streamFixture) { _, _ = f.call(t.Context(), "/test", "panic") },
		"revocation": func(f *streamFixture) { f.denylist.Add("e") },
		"shutdown":   func(f *streamFixture) { f.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newStreamFixture(t, true).openStream()
			serverContext, waitForError := f.startBlockedCall(t.Context())
			end(f)
			<-serverContext.Done()
			require.Error(t, waitForError())
			switch name {
			case "panic":
				f.openStream().requireResponse("stream e  x", "/test", "x")
			case "revocation":
				f.requireResponse("http 403", "/test", "")
			case "shutdown":
				_, err := f.call(t.Context(), "/test", "")
				require.ErrorIs(t, err, ErrNotConnected)
			}
		})
	}
}

func BenchmarkStreamedCall(b *testing.B) {
	f, value := newStreamFixture(b, true).openStream(), strings.Repeat("x", 500)
	for _, callerCount := range []int{1, 150} {
		b.Run(fmt.Sprint("callers=", callerCount), func(b *testing.B) {
			var count atomic.Int64
			var callers sync.WaitGroup
			for range callerCount {
				callers.Go(func() {
					for count.Add(1) <= int64(b.N) {
						_, err := f.call(b.Context(), "/test", value)
						assert.NoError(b, err)
					}
				})
			}
			callers.Wait()
		})
	}
}
