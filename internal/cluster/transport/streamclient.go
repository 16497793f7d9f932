package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/tracing"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// upgradeRetryInterval is how long a server that did not open a stream, such as one of an earlier release, is not asked again.
	upgradeRetryInterval = 10 * time.Second
	// Calls wait for an upgrade for maxUpgradeWait from its start, because each would otherwise open a connection.
	maxUpgradeWait = time.Second
	// silenceTimeout ends a stream that a middlebox acknowledges and does not forward. An overloaded server responds sooner.
	silenceTimeout = 20 * time.Second
)

var (
	errNotStreamed = errors.New("the server has not started the call")
	errStreamIdle  = errors.New("the stream is idle")
)

// A StreamClient has at most one call stream to a server. It opens it after the response to an HTTP request, whose connection it takes over.
// So a stream costs no handshake, and HTTP reports why a server cannot be reached or rejects this node.
type StreamClient struct {
	httpClient *http.Client
	url        string
	current    atomic.Pointer[clientStream]
	// isUpgrading is set from the start of an upgrade until its stream has ended, or upgradeRetryInterval after its failure.
	isUpgrading atomic.Bool
	// upgrade ends with the last upgrade, or after maxUpgradeWait.
	upgrade    atomic.Pointer[context.Context]
	replyCount atomic.Uint64
}

// GetStreamClient returns a StreamClient for address. All callers with the same result of NewClient share one.
func GetStreamClient(httpClient *http.Client, address string) *StreamClient {
	stream := &StreamClient{httpClient: httpClient, url: "https://" + address + StreamPath}
	if sender, ok := httpClient.Transport.(versionSender); ok {
		shared, _ := sender.streams.LoadOrStore(address, stream)
		return shared.(*StreamClient)
	}
	return stream
}

// GetReplyCount returns the number of replies that have arrived on the client's streams.
func (c *StreamClient) GetReplyCount() uint64 { return c.replyCount.Load() }

// CallOverStream is callOverHTTP, which is a Connect client's method for procedure, with the same results and errors.
func CallOverStream[Request proto.Message, Response any, Pointer messagePointer[Response]](
	ctx context.Context, c *StreamClient, procedure string, request Request, callOverHTTP func(context.Context, Request) (Pointer, error),
) (Pointer, error) {
	if upgrade := c.upgrade.Load(); upgrade != nil {
		select {
		case <-(*upgrade).Done():
		case <-ctx.Done():
		}
	}
	// A stream carries no trace context.
	if stream := c.current.Load(); stream != nil && isMeantForCell(ctx, stream.cell) && tracing.GetTraceID(ctx) == "" && !isRetransmitting(stream.socket) {
		response := Pointer(new(Response))
		if err := stream.call(ctx, procedure, request, response); err == nil {
			return response, nil
		} else if !errors.Is(err, errNotStreamed) {
			return nil, err
		}
	}
	response, err := callOverHTTP(ctx, request)
	if _, isRejection := apierror.FromConnect(err); (err == nil || isRejection) && c.isUpgrading.CompareAndSwap(false, true) {
		upgrade, endUpgrade := context.WithTimeout(context.Background(), maxUpgradeWait)
		c.upgrade.Store(&upgrade)
		go c.runStream(endUpgrade)
	}
	return response, err
}

// runStream ends with the connection, or once that has been idle for poolIdleTimeout.
func (c *StreamClient) runStream(endUpgrade func()) {
	defer endUpgrade()
	ctx, cancel := context.WithTimeout(context.Background(), headerTimeout)
	var socket syscall.RawConn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		socket, _ = info.Conn.(*tls.Conn).NetConn().(*net.TCPConn).SyscallConn() // It fails only for a nil connection.
	}})
	upgradeClient := &http.Client{Transport: pooledUpgrader{c.httpClient.Transport}}
	connection, response, err := websocket.Dial(ctx, c.url, &websocket.DialOptions{HTTPClient: upgradeClient}) //nolint:bodyclose // Dial closes it.
	if cancel(); err != nil {
		time.AfterFunc(upgradeRetryInterval, func() { c.isUpgrading.Store(false) })
		return
	}
	connection.SetReadLimit(-1)
	_ = setUserTimeout(socket, sharedUserTimeout) // It fails only for a closed socket.
	stream := &clientStream{connection: connection, socket: socket, replyCount: &c.replyCount, outgoing: make(chan *bytes.Buffer), calls: map[uint64]chan reply{}}
	stream.cell, _ = strconv.Atoi(response.Header.Get(cellHeader)) // A server without RequireCell is in cell 0.
	stream.ctx, stream.end = context.WithCancelCause(context.Background())
	context.AfterFunc(stream.ctx, func() { _ = connection.CloseNow() }) // It may be closed already.
	c.current.Store(stream)
	endUpgrade()
	go func() { stream.end(stream.writeCalls()) }()
	stream.end(stream.readReplies())
	c.current.Store(nil)
	stream.failCalls()
	c.isUpgrading.Store(false)
}

// pooledUpgrader offers a second protocol, because net/http has a separate pool of connections for requests that offer only WebSocket.
type pooledUpgrader struct{ http.RoundTripper }

func (u pooledUpgrader) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Upgrade", "websocket, snapws-calls")
	return u.RoundTripper.RoundTrip(request)
}

type clientStream struct {
	connection *websocket.Conn
	socket     syscall.RawConn
	cell       int
	ctx        context.Context
	end        context.CancelCauseFunc
	// outgoing has no capacity, so a message that was not taken from it has not been sent.
	outgoing   chan *bytes.Buffer
	replyCount *atomic.Uint64

	mutex  sync.Mutex
	lastID uint64
	// calls is nil once the stream takes no more. Each channel has room for the reply, and is closed if none will come.
	calls map[uint64]chan reply
}

type reply struct {
	header *pb.ReplyHeader
	body   *bytes.Buffer
}

func (s *clientStream) call(ctx context.Context, procedure string, request, response proto.Message) error {
	header, replies := &pb.CallHeader{Procedure: procedure, RequestId: GetRequestID(ctx)}, make(chan reply, 1)
	if ctx.Err() != nil || proto.Size(request) > maxStreamedBytes || len(header.RequestId) > maxHeaderBytes/2 {
		return errNotStreamed
	}
	if deadline, ok := ctx.Deadline(); ok {
		header.TimeoutNs = max(int64(time.Until(deadline)), 1)
	}
	if header.CallId = s.addCall(replies); header.CallId == 0 {
		return errNotStreamed
	}
	message, err := encodeMessage(header, request)
	if err != nil || !s.send(ctx, message) {
		s.takeCall(header.CallId)
		return errNotStreamed // HTTP reports the cause.
	}
	// This tells the caller that the request may have arrived.
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.GotConn != nil {
		defer func() {
			if !errors.Is(err, errNotStreamed) {
				trace.GotConn(httptrace.GotConnInfo{Reused: true})
			}
		}()
	}
	err = s.waitForReply(ctx, header.CallId, replies, response)
	return err
}

func (s *clientStream) waitForReply(ctx context.Context, callID uint64, replies <-chan reply, response proto.Message) error {
	select {
	case received, isOpen := <-replies:
		switch {
		case !isOpen:
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the call stream ended: %s", context.Cause(s.ctx).Error()))
		case received.header.GetIsDeclined():
			return errNotStreamed
		case received.header.GetError() != nil:
			return apierror.ToConnect(apierror.FromProto(received.header.GetError()))
		}
		return decodeBody(received.body, response)
	case <-ctx.Done():
	}
	if replyCount := s.replyCount.Load(); s.takeCall(callID) != nil {
		go s.cancelCall(callID, replyCount)
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
	}
	return connect.NewError(connect.CodeCanceled, ctx.Err())
}

// cancelCall also watches the connection, which can be why the call had no reply. The server replies to a cancelled call too.
func (s *clientStream) cancelCall(callID, replyCount uint64) {
	time.AfterFunc(silenceTimeout, func() {
		if s.replyCount.Load() == replyCount {
			s.end(fmt.Errorf("the server sent nothing for %s", silenceTimeout))
		}
	})
	message, _ := encodeMessage(&pb.CallHeader{CallId: callID}, nil) // A number can be encoded.
	s.send(s.ctx, message)
}

func (s *clientStream) send(ctx context.Context, message *bytes.Buffer) (isSent bool) {
	select {
	case s.outgoing <- message:
		return true
	case <-ctx.Done():
	case <-s.ctx.Done():
	}
	return false
}

// addCall returns 0 if the stream takes no call.
func (s *clientStream) addCall(replies chan reply) (callID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.calls == nil || s.ctx.Err() != nil || len(s.calls) >= maxStreamCalls {
		return 0
	}
	s.lastID++
	s.calls[s.lastID] = replies
	return s.lastID
}

// takeCall returns nil for a call that has ended.
func (s *clientStream) takeCall(callID uint64) chan<- reply {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	replies := s.calls[callID]
	delete(s.calls, callID)
	return replies
}

func (s *clientStream) failCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, replies := range s.calls {
		close(replies)
	}
	s.calls = nil
}

func (s *clientStream) readReplies() error {
	for {
		header := &pb.ReplyHeader{}
		body, err := readMessage(s.connection, header)
		if err != nil {
			return err
		}
		if replies := s.takeCall(header.GetCallId()); replies != nil {
			replies <- reply{header, body}
		}
		s.replyCount.Add(1)
	}
}

func (s *clientStream) writeCalls() error {
	var checkedID uint64
	for ticks := time.Tick(poolIdleTimeout); ; {
		select {
		case message := <-s.outgoing:
			if err := writeMessage(s.connection, message); err != nil {
				return err
			}
		case <-ticks:
			s.mutex.Lock()
			isIdle := s.lastID == checkedID && len(s.calls) == 0
			checkedID = s.lastID
			s.mutex.Unlock()
			if isIdle {
				return errStreamIdle
			}
		case <-s.ctx.Done():
			return nil
		}
	}
}
