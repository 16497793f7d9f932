package device

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/descriptorlimit"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/internal/platform/socketpath"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// DefaultReadTimeout is the default lease: for that long, storage keeps what a mount lacks.
	DefaultReadTimeout = 24 * time.Hour
	// firstConnectionTimeout ends a server whose executor died before it connected.
	firstConnectionTimeout = time.Minute
	lockRetryInterval      = 5 * time.Millisecond
)

var errNoSource = errors.New("the executor cannot fetch its content")

// segment is one virtual file. The server's mutex guards the fields that change.
type segment struct {
	id         ID
	nodeID     uint64
	size       int64
	file, plan *os.File
	// failureID is set for a generated file.
	failureID []byte
	presence  Presence
	waiters   []*waiter
	// servedBytes counts what was read of each region.
	servedBytes []int64
	// The segment exists while the kernel has it open or the connected executor retains it.
	handles    map[uint64]struct{}
	isRetained bool
	// isComplete is set once the executor has released the segment with all of its blocks.
	// wasReadComplete is set if a read has found it so since the last opening and the last executor's connection.
	isComplete, wasReadComplete bool
	// hasTimedOut fails each miss at once, until more content arrives.
	hasTimedOut bool
	// isRefused has the offset and length of each range that the executor has just failed to find.
	isRefused     map[[2]int64]bool
	recordFailure sync.Once
}

type server struct {
	directory  directory
	instanceID ID
	// fuse is /dev/fuse, and initRequest the first request that it delivered.
	fuse, root, lock, listener *os.File
	initRequest                []byte
	standbyArguments           []string
	drops                      chan region
	// idle is closed once the server has no executor and no segment. It then accepts neither.
	idle chan struct{}

	mutex       sync.Mutex
	segments    map[ID]*segment
	nodes       map[uint64]*segment
	lastNodeID  uint64
	readTimeout time.Duration
	executor    *connection
	holds       map[uint64]*hold
	// isGreeting is set until executor has the inherited segments. A standby could not continue that handshake.
	isGreeting bool
	standby    *standby
	isIdle     bool
}

// ServerConfig configures a server.
type ServerConfig struct {
	Directory string
	// StandbyArguments make this executable call ServeStandby. Without them, the server has no standby.
	StandbyArguments []string
}

func newServer(config ServerConfig) *server {
	return &server{
		directory: directory(config.Directory), standbyArguments: config.StandbyArguments, idle: make(chan struct{}), drops: make(chan region, dropQueueLength),
		segments: map[ID]*segment{}, nodes: map[uint64]*segment{}, lastNodeID: fuse.FUSE_ROOT_ID, readTimeout: DefaultReadTimeout,
		holds: map[uint64]*hold{},
	}
}

// Serve runs the device server of a directory until no executor is connected and no virtual file is open.
// The end of ctx does not stop it earlier, because that would fail the reads of runs.
func Serve(ctx context.Context, config ServerConfig) (err error) {
	s := newServer(config)
	s.instanceID = id.New[ID]()
	if err := durable.MakePrivateDirectory(config.Directory); err != nil {
		return err
	}
	if s.lock, err = lockFile(ctx, s.directory.getLockPath()); err != nil {
		return fmt.Errorf("wait for the other device server of %q: %w", config.Directory, err)
	}
	defer s.lock.Close()
	bootID, err := readBootID()
	if err = errors.Join(err, s.directory.recordLostServer()); err != nil {
		return err
	}
	if s.fuse, s.root, s.initRequest, err = mountFileSystem(); err != nil {
		return err
	}
	defer s.root.Close()
	loop, err := newRequestLoop(s)
	if err != nil {
		return err
	}
	if loop.handleBlocking(s.initRequest); !supportsResend(s.initRequest) {
		s.standbyArguments = nil
	}
	if err := s.directory.startExitRecorder(); err != nil {
		return err
	}
	if err := os.WriteFile(s.directory.getMarkerPath(), append(s.instanceID.Bytes(), bootID...), 0o600); err != nil {
		return err
	}
	if s.listener, err = listen(s.directory.getSocketPath()); err != nil {
		return err
	}
	defer s.listener.Close()
	return s.run(loop)
}

// run serves the kernel and the executors, as the first process of the instance or as a successor.
func (s *server) run(loop requestLoop) error {
	go s.directory.syncMarker()
	listener, err := net.FileListener(s.listener)
	if err != nil {
		return err
	}
	defer listener.Close()
	if s.standbyArguments != nil {
		ctx, killStandby := context.WithCancel(context.Background())
		var maintenance sync.WaitGroup
		defer maintenance.Wait()
		defer killStandby()
		started := make(chan struct{})
		maintenance.Go(func() { s.maintainStandby(ctx, started) })
		<-started
	}
	loopCount := cap(loop.pipes) / 2
	aborted := make(chan error, loopCount)
	for range loopCount {
		go func() { aborted <- loop.serveRequests() }()
	}
	go s.acceptExecutors(listener.(*net.UnixListener), s.executor)
	for range dropThreadCount {
		go s.dropRegions()
	}
	defer time.AfterFunc(firstConnectionTimeout, func() { s.disconnect(nil) }).Stop()
	select {
	case <-s.idle:
		if err := os.Remove(s.directory.getMarkerPath()); !errors.Is(err, os.ErrNotExist) { // A predecessor may have removed it.
			return err
		}
		return nil
	case err := <-aborted:
		return fmt.Errorf("the FUSE connection was aborted: %w", err)
	}
}

// lockFile returns a locked file. The lock lasts until every process that has its descriptor has closed it.
func lockFile(ctx context.Context, path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	for err == nil {
		if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return file, nil
		} else if errors.Is(err, unix.EWOULDBLOCK) {
			time.Sleep(lockRetryInterval)
			err = ctx.Err()
		}
	}
	file.Close()
	return nil, err
}

// listen returns a listening socket. Closing it leaves path, which may be a later server's by then.
func listen(path string) (*os.File, error) {
	shortPath, release, err := socketpath.Shorten(path)
	if err != nil {
		return nil, err
	}
	defer release()
	_ = os.Remove(path) // Binding reports a socket that remains.
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	if err = unix.Bind(socket, &unix.SockaddrUnix{Name: shortPath}); err == nil {
		err = unix.Listen(socket, unix.SOMAXCONN)
	}
	if err != nil {
		unix.Close(socket)
		return nil, &os.PathError{Op: "listen", Path: path, Err: err}
	}
	return os.NewFile(uintptr(socket), path), nil
}

// acceptExecutors serves one executor at a time, so every request of one is handled before the next connects.
// inherited is the executor of a predecessor, or nil.
func (s *server) acceptExecutors(listener *net.UnixListener, inherited *connection) {
	if inherited != nil {
		s.serveExecutor(inherited, s.sendReady) // The predecessor may not have sent it. An executor ignores a second one.
	}
	for {
		socket, err := listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			slog.Error("cannot accept an executor", "error", err)
			time.Sleep(recordRetryInterval)
			continue
		}
		s.serveExecutor(newConnection(socket), s.sendHandshake)
	}
}

func (s *server) serveExecutor(executor *connection, greet func(*connection) error) {
	// An executor that is gone has still left its last requests in the socket.
	err := greet(executor)
	if errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
		err = nil
	}
	for err == nil {
		err = s.handleRequest(executor)
	}
	slog.Info("the executor disconnected", "cause", err)
	executor.Close()
	s.disconnect(executor)
}

// sendHandshake hands over the incomplete segments, and repeats the misses of the reads that wait.
func (s *server) sendHandshake(executor *connection) error {
	s.mutex.Lock()
	if s.isIdle {
		s.mutex.Unlock()
		return errors.New("the server is ending")
	}
	inherited := map[*segment]Presence{}
	for _, v := range s.segments {
		v.isComplete, v.wasReadComplete = v.presence.HasRange(0, v.size), false
		if s.setRetained(v, !v.isComplete); v.isRetained {
			inherited[v] = slices.Clone(v.presence)
		}
	}
	s.executor, s.isGreeting = executor, true
	for v := range inherited {
		for _, w := range v.waiters {
			s.sendInBackground(w.newMiss(v))
		}
	}
	s.mutex.Unlock()
	for v, presence := range inherited {
		event := &pb.DeviceEvent{Event: &pb.DeviceEvent_Inherited{Inherited: &pb.DeviceSegment{Id: v.id.Bytes(), Size: v.size, Presence: presence}}}
		event.GetInherited().FailureId = v.failureID
		if err := executor.sendMessage(event, int(v.file.Fd()), int(v.plan.Fd())); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	s.isGreeting = false
	s.replicateExecutor()
	s.mutex.Unlock()
	return s.sendReady(executor)
}

func (s *server) sendReady(executor *connection) error {
	event := &pb.DeviceEvent{Event: &pb.DeviceEvent_Ready{Ready: s.instanceID.Bytes()}, HasStandby: s.standbyArguments != nil, SupportsHolds: true}
	return executor.sendMessage(event, int(s.root.Fd()))
}

// sendInBackground requires the mutex. A paused executor must not keep a read from its timeout.
func (s *server) sendInBackground(event *pb.DeviceEvent) {
	if executor := s.executor; executor != nil && !executor.trySendMessage(event) {
		go executor.sendMessage(event) //nolint:errcheck // The next executor is told of every read that still waits.
	}
}

// disconnect does nothing if another executor is connected.
func (s *server) disconnect(executor *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.executor != executor {
		return
	}
	s.executor = nil
	s.replicateExecutor()
	for _, v := range s.segments {
		s.setRetained(v, false)
	}
	s.removeUnused()
}

// removeUnused requires the mutex.
func (s *server) removeUnused() {
	for _, v := range s.segments {
		if len(v.handles) == 0 && !v.isRetained {
			s.replicate(&pb.StandbyRecord{NodeId: v.nodeID, Change: &pb.StandbyRecord_IsRemoved{IsRemoved: true}})
			delete(s.segments, v.id)
			delete(s.nodes, v.nodeID)
			if v.failureID != nil {
				s.sendInBackground(&pb.DeviceEvent{Event: &pb.DeviceEvent_RemovedId{RemovedId: v.id.Bytes()}})
			}
			go closeFiles([]*os.File{v.file, v.plan})
		}
	}
	if s.executor == nil && len(s.segments) == 0 && !s.isIdle {
		s.isIdle = true
		close(s.idle)
	}
}

func (s *server) handleRequest(executor *connection) error {
	var request pb.DeviceRequest
	files, err := executor.peekMessage(&request)
	if errors.Is(err, errDescriptorsTruncated) || request.GetAdd() != nil && !s.hasSpareDescriptors() {
		closeFiles(files)
		return rejectRequest(executor, &request)
	} else if err != nil {
		return err
	}
	if _, ok := request.GetOperation().(*pb.DeviceRequest_AddHoldId); ok {
		return s.addHold(executor, &request, files)
	} else if request.GetCloseMount() { // An executor of release 6d97976 sends it. The socket must not have the mount's last reference.
		err = executor.discardMessage()
		go func() {
			s.waitForPendingReads(nil)
			closeMounts(files)
		}()
		return err
	}
	s.mutex.Lock()
	switch operation := request.GetOperation().(type) {
	case *pb.DeviceRequest_ReadTimeoutNs:
		s.readTimeout = time.Duration(operation.ReadTimeoutNs)
		s.replicateReadTimeout()
	case *pb.DeviceRequest_Add:
		files = s.addSegment(operation.Add, files)
	case *pb.DeviceRequest_ReleaseHoldId:
		s.releaseHold(operation.ReleaseHoldId)
	case *pb.DeviceRequest_Fill:
		if v := s.findSegment(operation.Fill.GetSegmentId()); v != nil {
			v.presence.addRange(operation.Fill.GetOffset(), operation.Fill.GetLength())
			s.replicate(&pb.StandbyRecord{NodeId: v.nodeID, Change: &pb.StandbyRecord_Filled{Filled: operation.Fill}})
			v.hasTimedOut = false
			v.endWaiters(nil, func(w *waiter) bool { return v.presence.HasRange(w.offset, w.length) })
		}
	case *pb.DeviceRequest_Fail:
		if v := s.findSegment(operation.Fail.GetSegmentId()); v != nil {
			s.refuseRange(v, operation.Fail.GetOffset(), operation.Fail.GetLength())
		}
	case *pb.DeviceRequest_ReleaseSegmentId:
		if v := s.findSegment(operation.ReleaseSegmentId); v != nil {
			s.setRetained(v, false)
			v.isComplete = v.presence.HasRange(0, v.size)
			s.announceComplete(v)
			s.removeUnused()
		}
	}
	s.mutex.Unlock()
	if closeFiles(files); request.GetTicket() != 0 {
		err = executor.sendMessage(&pb.DeviceEvent{Event: &pb.DeviceEvent_Ticket{Ticket: request.GetTicket()}})
	}
	return errors.Join(err, executor.discardMessage())
}

// hasSpareDescriptors keeps a quarter of the limit for holds, the next executor, a standby's start and the records of failures.
func (s *server) hasSpareDescriptors() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.segments)*segmentFileCount+len(s.holds)*holdFileCount < descriptorlimit.Get()*3/4
}

// rejectRequest keeps the connection, whose end would lose the fills that follow request.
func rejectRequest(executor *connection, request *pb.DeviceRequest) (err error) {
	slog.Warn("too few descriptors remain for a request of the executor", "limit", descriptorlimit.Get())
	if request.GetTicket() != 0 {
		err = executor.sendMessage(&pb.DeviceEvent{Event: &pb.DeviceEvent_Ticket{Ticket: request.GetTicket()}, IsRejected: true})
	}
	return errors.Join(err, executor.discardMessage())
}

func (s *server) findSegment(wireID []byte) *segment {
	segmentID, _ := id.FromBytes[ID](wireID) // No segment has the zero ID.
	return s.segments[segmentID]
}

// addSegment returns the files that it did not keep.
func (s *server) addSegment(added *pb.DeviceSegment, files []*os.File) []*os.File {
	segmentID, err := id.FromBytes[ID](added.GetId())
	if v := s.segments[segmentID]; v != nil {
		s.setRetained(v, true)
	} else if err == nil && len(files) == segmentFileCount {
		s.lastNodeID++
		_ = unix.Fadvise(int(files[0].Fd()), 0, 0, unix.FADV_RANDOM) // The image reads ahead, and a second readahead would undo each drop.
		s.replicateSegment(s.insertSegment(segmentID, s.lastNodeID, added, files))
		return nil
	}
	return files
}

// insertSegment adds a retained segment that has no content.
func (s *server) insertSegment(segmentID ID, nodeID uint64, added *pb.DeviceSegment, files []*os.File) *segment {
	v := &segment{id: segmentID, nodeID: nodeID, size: added.GetSize(), file: files[0], plan: files[1], failureID: added.GetFailureId(), isRetained: true}
	v.presence, v.servedBytes, v.handles = make(Presence, (v.size/blockSize+7)/8), make([]int64, v.size/regionBytes+1), map[uint64]struct{}{}
	s.segments[v.id], s.nodes[v.nodeID] = v, v
	return v
}
