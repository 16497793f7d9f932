package transport

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// maxIdleWorkers keep the stacks that they have grown for the next calls.
const maxIdleWorkers = 256

// StreamMethods maps procedures to their handlers.
type StreamMethods map[string]streamMethod

type streamMethod func(ctx context.Context, body *bytes.Buffer) (proto.Message, error)

// A StreamInterceptor stands for the HTTP middleware and the Connect interceptors of a procedure.
type StreamInterceptor func(ctx context.Context, procedure string, request proto.Message, invoke func() error) error

// AddStreamMethod serves procedure with handle, which is the method of its Connect handler.
func AddStreamMethod[Request any, Pointer messagePointer[Request], Response proto.Message](
	methods StreamMethods, procedure string, intercept StreamInterceptor, handle func(context.Context, Pointer) (Response, error),
) {
	methods[procedure] = func(ctx context.Context, body *bytes.Buffer) (response proto.Message, _ error) {
		request := Pointer(new(Request))
		if err := decodeBody(body, request); err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "decode the request of %s: %w", procedure, err)
		}
		if err := intercept(ctx, procedure, request, func() (err error) { response, err = handle(ctx, request); return err }); err != nil {
			return nil, err
		}
		return response, nil
	}
}

// streamGroup has the streams of one server, whose connections http.Server no longer tracks.
type streamGroup struct {
	// ctx ends when the server shuts down. Each stream holds running for reading.
	ctx     context.Context
	running sync.RWMutex
	// tasks is received by the idle workers, each of which has an element in idleSlots.
	tasks     chan func()
	idleSlots chan struct{}
}

func newStreamGroup(ctx context.Context) *streamGroup {
	return &streamGroup{ctx: ctx, tasks: make(chan func()), idleSlots: make(chan struct{}, maxIdleWorkers)}
}

// wait follows the end of g.ctx.
func (g *streamGroup) wait() {
	g.running.Lock()
	close(g.tasks)
}

func (g *streamGroup) startTask(task func()) {
	select {
	case g.tasks <- task:
	default:
		go g.runWorker(task)
	}
}

func (g *streamGroup) runWorker(task func()) {
	for task != nil {
		task()
		select {
		case g.idleSlots <- struct{}{}:
		default:
			return
		}
		task = <-g.tasks
		<-g.idleSlots
	}
}

// NewStreamHandler returns the handler of StreamPath, for Serve. The handlers around it apply to each stream as one long request.
func NewStreamHandler(methods StreamMethods) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		listener := request.Context().Value(connectionKey{}).(*admittedConnection).listener
		if !listener.streams.running.TryRLock() {
			return // The server has closed the connection.
		}
		defer listener.streams.running.RUnlock()
		connection, err := websocket.Accept(writer, request, nil)
		if err != nil {
			return // Accept has responded.
		}
		connection.SetReadLimit(maxHeaderBytes + maxStreamedBytes)
		listener.requestCount.Add(-1) // Its calls count instead.
		defer listener.requestCount.Add(1)
		ctx, end := context.WithCancel(request.Context())
		defer end()
		context.AfterFunc(ctx, func() { _ = connection.CloseNow() }) // It may be closed already.
		s := &serverStream{connection: connection, listener: listener, methods: methods, end: end, calls: map[uint64]context.CancelFunc{}}
		defer context.AfterFunc(listener.streams.ctx, s.drain)()
		slog.Debug("a call stream ended", "sender", GetPeer(ctx).Name, "error", s.readCalls(ctx))
	})
}

type serverStream struct {
	connection *websocket.Conn
	listener   *admissionListener
	methods    StreamMethods
	end        context.CancelFunc

	mutex sync.Mutex
	// calls has each call until its reply is written.
	calls      map[uint64]context.CancelFunc
	isDraining bool
}

// drain gives the running calls as much time as ServeHTTP gives requests.
func (s *serverStream) drain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDraining = true; len(s.calls) == 0 {
		s.end()
	}
	time.AfterFunc(shutdownTimeout, s.end)
}

func (s *serverStream) readCalls(ctx context.Context) error {
	for {
		header := &pb.CallHeader{}
		body, err := readMessage(s.connection, header)
		if err != nil {
			return err
		}
		if header.GetProcedure() == "" {
			s.cancelCall(header.GetCallId())
		} else if !s.startCall(ctx, header, body) {
			s.writeReply(&pb.ReplyHeader{CallId: header.GetCallId(), IsDeclined: true}, nil)
		}
	}
}

func (s *serverStream) cancelCall(callID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cancel := s.calls[callID]; cancel != nil {
		cancel()
	}
}

func (s *serverStream) startCall(ctx context.Context, header *pb.CallHeader, body *bytes.Buffer) (isStarted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	method, callID := s.methods[header.GetProcedure()], header.GetCallId()
	if method == nil || s.isDraining || len(s.calls) >= maxStreamCalls || s.calls[callID] != nil {
		return false
	}
	if timeout := time.Duration(header.GetTimeoutNs()); timeout > 0 {
		ctx, s.calls[callID] = context.WithTimeout(ctx, timeout)
	} else {
		ctx, s.calls[callID] = context.WithCancel(ctx)
	}
	s.listener.requestCount.Add(1)
	s.listener.streams.startTask(func() {
		defer s.finishCall(callID)
		defer func() {
			if value := recover(); value != nil {
				reportPanic(value, header.GetProcedure(), header.GetRequestId())
				s.end()
			}
		}()
		reply := &pb.ReplyHeader{CallId: callID}
		response, err := method(WithRequestID(ctx, header.GetRequestId()), body)
		if err != nil {
			reply.Error = apierror.ToProto(err)
		}
		s.writeReply(reply, response)
	})
	return true
}

func (s *serverStream) finishCall(callID uint64) {
	s.listener.requestCount.Add(-1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.calls[callID]()
	if delete(s.calls, callID); s.isDraining && len(s.calls) == 0 {
		s.end()
	}
}

// writeReply ends the stream if it fails, which leaves the outcome of each call unknown to the client.
func (s *serverStream) writeReply(header *pb.ReplyHeader, response proto.Message) {
	if message, err := encodeMessage(header, response); err != nil || writeMessage(s.connection, message) != nil {
		s.end()
	}
}
