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

	"github.com/gofrs/flock"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/internal/platform/socketpath"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// DefaultReadTimeout is well above the time for which runs and executors are paused or restarted.
	DefaultReadTimeout = time.Hour
	// firstConnectionTimeout ends a server whose executor died before it connected.
	firstConnectionTimeout = time.Minute
	lockRetryInterval      = 5 * time.Millisecond
	// maxClosingMounts bounds the threads that wait for the kernel to destroy a mount.
	maxClosingMounts = 128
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
	openCount  int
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
	root       int
	closes     errgroup.Group
	drops      chan region
	// idle is closed once the server has no executor and no segment. It then accepts neither.
	idle chan struct{}

	mutex       sync.Mutex
	segments    map[ID]*segment
	nodes       map[uint64]*segment
	lastNodeID  uint64
	readTimeout time.Duration
	executor    *connection
	isIdle      bool
}

// Serve runs the device server of a directory until no executor is connected and no virtual file is open.
// The end of ctx does not stop it earlier, because that would fail the reads of runs.
func Serve(ctx context.Context, path string) error {
	s := &server{
		directory: directory(path), instanceID: id.New[ID](), idle: make(chan struct{}), drops: make(chan region, dropQueueLength),
		segments: map[ID]*segment{}, nodes: map[uint64]*segment{}, lastNodeID: fuse.FUSE_ROOT_ID, readTimeout: DefaultReadTimeout,
	}
	s.closes.SetLimit(maxClosingMounts)
	if err := durable.MakePrivateDirectory(path); err != nil {
		return err
	}
	lock := flock.New(s.directory.getLockPath())
	if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return fmt.Errorf("wait for the other device server of %q: %w", path, err)
	}
	defer lock.Close()
	bootID, err := readBootID()
	if err = errors.Join(err, s.directory.recordLostServer()); err != nil {
		return err
	}
	loop, root, err := mountFileSystem(s)
	if err != nil {
		return err
	}
	s.root = root
	defer os.NewFile(uintptr(root), "root").Close()
	loopCount := getLoopCount()
	aborted := make(chan error, loopCount)
	for range loopCount {
		go func() { aborted <- loop.serveRequests() }()
	}
	if err := s.directory.startExitRecorder(); err != nil {
		return err
	}
	if err := os.WriteFile(s.directory.getMarkerPath(), append(s.instanceID.Bytes(), bootID...), 0o600); err != nil {
		return err
	}
	go s.directory.syncMarker()
	listener, err := listen(s.directory.getSocketPath())
	if err != nil {
		return err
	}
	defer listener.Close()
	go s.acceptExecutors(listener)
	for range dropThreadCount {
		go s.dropRegions()
	}
	defer time.AfterFunc(firstConnectionTimeout, func() { s.disconnect(nil) }).Stop()
	select {
	case <-s.idle:
		return os.Remove(s.directory.getMarkerPath())
	case err := <-aborted:
		return fmt.Errorf("the FUSE connection was aborted: %w", err)
	}
}

func listen(path string) (*net.UnixListener, error) {
	shortPath, release, err := socketpath.Shorten(path)
	if err != nil {
		return nil, err
	}
	defer release()
	_ = os.Remove(path) // Listening reports a socket that remains.
	listener, err := net.ListenUnix("unixpacket", &net.UnixAddr{Name: shortPath})
	if err == nil {
		listener.SetUnlinkOnClose(false) // The path may be a later server's by then.
	}
	return listener, err
}

// acceptExecutors serves one executor at a time, so every request of one is handled before the next connects.
func (s *server) acceptExecutors(listener *net.UnixListener) {
	for {
		socket, err := listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			slog.Error("cannot accept an executor", "error", err)
			time.Sleep(recordRetryInterval)
			continue
		}
		executor := newConnection(socket)
		err = s.sendHandshake(executor)
		for err == nil {
			err = s.handleRequest(executor)
		}
		slog.Info("the executor disconnected", "cause", err)
		executor.Close()
		s.disconnect(executor)
	}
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
		if v.isRetained = !v.isComplete; v.isRetained {
			inherited[v] = slices.Clone(v.presence)
		}
	}
	s.executor = executor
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
	return executor.sendMessage(&pb.DeviceEvent{Event: &pb.DeviceEvent_Ready{Ready: s.instanceID.Bytes()}}, s.root)
}

// sendInBackground requires the mutex. A paused executor must not keep a read from its timeout.
func (s *server) sendInBackground(event *pb.DeviceEvent) {
	if executor := s.executor; executor != nil {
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
	for _, v := range s.segments {
		v.isRetained = false
	}
	s.removeUnused()
}

// removeUnused requires the mutex.
func (s *server) removeUnused() {
	for _, v := range s.segments {
		if v.openCount == 0 && !v.isRetained {
			delete(s.segments, v.id)
			delete(s.nodes, v.nodeID)
			if v.failureID != nil {
				s.sendInBackground(&pb.DeviceEvent{Event: &pb.DeviceEvent_RemovedId{RemovedId: v.id.Bytes()}})
			}
			go v.close()
		}
	}
	if s.executor == nil && len(s.segments) == 0 && !s.isIdle {
		s.isIdle = true
		close(s.idle)
	}
}

func (s *server) handleRequest(executor *connection) error {
	var request pb.DeviceRequest
	files, err := executor.receiveMessage(&request)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	switch operation := request.GetOperation().(type) {
	case *pb.DeviceRequest_ReadTimeoutNs:
		s.readTimeout = time.Duration(operation.ReadTimeoutNs)
	case *pb.DeviceRequest_Add:
		files = s.addSegment(operation.Add, files)
	case *pb.DeviceRequest_Fill:
		if v := s.findSegment(operation.Fill.GetSegmentId()); v != nil {
			v.presence.addRange(operation.Fill.GetOffset(), operation.Fill.GetLength())
			v.hasTimedOut = false
			v.endWaiters(nil, func(w *waiter) bool { return v.presence.HasRange(w.offset, w.length) })
		}
	case *pb.DeviceRequest_Fail:
		if v := s.findSegment(operation.Fail.GetSegmentId()); v != nil {
			s.refuseRange(v, operation.Fail.GetOffset(), operation.Fail.GetLength())
		}
	case *pb.DeviceRequest_ReleaseSegmentId:
		if v := s.findSegment(operation.ReleaseSegmentId); v != nil {
			v.isRetained, v.isComplete = false, v.presence.HasRange(0, v.size)
			s.announceComplete(v)
			s.removeUnused()
		}
	case *pb.DeviceRequest_CloseMount:
		s.closeAfterWaiters(files)
		files = nil
	}
	s.mutex.Unlock()
	if closeFiles(files); request.GetTicket() == 0 {
		return nil
	}
	return executor.sendMessage(&pb.DeviceEvent{Event: &pb.DeviceEvent_Ticket{Ticket: request.GetTicket()}})
}

func (s *server) findSegment(wireID []byte) *segment {
	segmentID, _ := id.FromBytes[ID](wireID) // No segment has the zero ID.
	return s.segments[segmentID]
}

// addSegment returns the files that it did not keep.
func (s *server) addSegment(added *pb.DeviceSegment, files []*os.File) []*os.File {
	segmentID, err := id.FromBytes[ID](added.GetId())
	if v := s.segments[segmentID]; v != nil {
		v.isRetained = true
	} else if err == nil && len(files) == maxFileCount {
		s.lastNodeID++
		_ = unix.Fadvise(int(files[0].Fd()), 0, 0, unix.FADV_RANDOM) // The image reads ahead, and a second readahead would undo each drop.
		v = &segment{id: segmentID, nodeID: s.lastNodeID, size: added.GetSize(), file: files[0], plan: files[1], failureID: added.GetFailureId(), isRetained: true}
		v.presence, v.servedBytes = make(Presence, (v.size/blockSize+7)/8), make([]int64, v.size/regionBytes+1)
		s.segments[v.id], s.nodes[v.nodeID] = v, v
		return nil
	}
	return files
}

// closeAfterWaiters keeps mounts until the reads that wait now have ended. See Client.CloseMount.
func (s *server) closeAfterWaiters(mounts []*os.File) {
	var waiters []*waiter
	for _, v := range s.segments {
		waiters = append(waiters, v.waiters...)
	}
	go func() {
		for _, w := range waiters {
			<-w.done
		}
		s.closes.Go(func() error { closeFiles(mounts); return nil })
	}()
}
