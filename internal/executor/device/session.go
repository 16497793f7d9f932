package device

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

var (
	errDisconnected = apierror.New(apierror.Unavailable, "the connection to the device server ended")
	errRejected     = apierror.New(apierror.Busy, "the device server is at its limit of open files (RLIMIT_NOFILE): wait for downloads to end, or pass --complete")
)

// Session is a connection to one instance of the server.
type Session struct {
	// ServerID is the instance.
	ServerID                  ID
	client                    *Client
	connection                *connection
	root                      *os.File
	hasStandby, supportsHolds bool
	// ctx ends with the connection.
	ctx    context.Context
	cancel context.CancelFunc
	// handshakeDone is closed once the inherited files are known, and the client reports its fills to this session.
	handshakeDone chan struct{}
	// retainMutex keeps a segment's release apart from the opening of its file.
	retainMutex sync.Mutex
	// switchMutex keeps two announcements of a segment from switching one loop device.
	switchMutex sync.Mutex

	mutex      sync.Mutex
	retained   map[ID]bool
	generated  map[ID]*generatedFile
	lastTicket uint64
	// completeFiles has the announced segments whose loop devices have not been looked for yet.
	completeFiles map[ID]*os.File
	replies       map[uint64]chan *pb.DeviceEvent
	// sendQueue starts with the request that is being sent. isStalled is set from a sendTimeout until it is empty.
	sendQueue []queuedRequest
	isStalled bool
}

func newSession(client *Client, connection *connection) *Session {
	s := &Session{client: client, connection: connection, retained: map[ID]bool{}, replies: map[uint64]chan *pb.DeviceEvent{}}
	s.generated, s.handshakeDone = map[ID]*generatedFile{}, make(chan struct{})
	s.completeFiles = map[ID]*os.File{}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

func (s *Session) close() {
	s.cancel()
	s.connection.Close()
	s.root.Close()
}

// openInRoot opens a virtual file. Unlike a call with root.Fd, it may overlap close.
func (s *Session) openInRoot(segmentID ID, flags int) (descriptor int, err error) {
	root, err := s.root.SyscallConn()
	if err != nil {
		return -1, err
	}
	if root.Control(func(root uintptr) {
		descriptor, err = unix.Openat(int(root), segmentID.String(), flags|unix.O_CLOEXEC, 0)
	}) != nil {
		return -1, errDisconnected
	}
	return descriptor, err
}

func (s *Session) readHandshake(deadline time.Time) (inherited []Inherited, err error) {
	for err = s.connection.SetReadDeadline(deadline); err == nil && s.root == nil; {
		var event pb.DeviceEvent
		var files []*os.File
		switch files, err = s.connection.receiveMessage(&event); {
		case event.GetInherited() != nil && len(files) == segmentFileCount:
			segment := Inherited{File: files[0], Presence: event.GetInherited().GetPresence()}
			segment.ID, _ = id.FromBytes[ID](event.GetInherited().GetId()) // The server checked it.
			segment.Plan, err = io.ReadAll(io.NewSectionReader(files[1], 0, math.MaxInt64))
			if files = files[1:]; event.GetInherited().GetFailureId() != nil {
				s.inheritGenerated(segment, event.GetInherited().GetSize())
			} else {
				inherited, s.retained[segment.ID] = append(inherited, segment), true
			}
		case event.GetReady() != nil && len(files) == 1:
			s.ServerID, err = id.FromBytes[ID](event.GetReady())
			s.root, s.hasStandby, s.supportsHolds, files = files[0], event.GetHasStandby(), event.GetSupportsHolds(), nil
		default:
			s.handleEvent(&event)
		}
		closeFiles(files)
	}
	if err = errors.Join(err, s.connection.SetReadDeadline(time.Time{})); err != nil {
		for _, segment := range inherited {
			segment.File.Close()
		}
		return nil, err
	}
	s.sendRequest(&pb.DeviceRequest{Operation: &pb.DeviceRequest_ReadTimeoutNs{ReadTimeoutNs: int64(s.client.config.ReadTimeout)}})
	return inherited, nil
}

// receiveEvents records the loss of the server at once, so that a reboot cannot erase it.
func (s *Session) receiveEvents() {
	for {
		var event pb.DeviceEvent
		files, err := s.connection.receiveMessage(&event)
		if segmentID, idErr := id.FromBytes[ID](event.GetCompleteId()); idErr == nil && len(files) == 1 {
			s.queueSwitch(segmentID, files[0])
			continue
		}
		if closeFiles(files); err == nil {
			s.handleEvent(&event)
			continue
		} else if errors.Is(err, errDescriptorsTruncated) {
			continue // Only the event for a complete segment has one, and Client.SwitchFiles has it repeated.
		}
		if s.close(); errors.Is(err, net.ErrClosed) {
			return
		}
		slog.Error("lost the device server; the mounts that read through it cannot commit", "error", err)
		if _, err := s.client.reconnect(false); err != nil {
			slog.Error("cannot record the loss of the device server", "error", err)
		}
		return
	}
}

// handleEvent never blocks, so the server can always send.
func (s *Session) handleEvent(event *pb.DeviceEvent) {
	if miss := event.GetMiss(); miss != nil {
		s.client.tasks.Go(func() { s.handleMiss(miss) })
	}
	if removedID, err := id.FromBytes[ID](event.GetRemovedId()); err == nil {
		s.removeGenerated(removedID)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if reply := s.replies[event.GetTicket()]; reply != nil {
		delete(s.replies, event.GetTicket()) // A standby that takes over may repeat the ticket.
		reply <- event
	}
}

func (s *Session) handleMiss(miss *pb.DeviceRange) {
	select {
	case <-s.client.started:
	case <-s.ctx.Done():
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.client.config.ReadTimeout)
	defer cancel()
	segmentID, _ := id.FromBytes[ID](miss.GetSegmentId()) // No segment has the zero ID.
	var err error
	<-s.handshakeDone
	if g := s.findGenerated(segmentID); g != nil {
		err = s.fillGenerated(ctx, segmentID, g)
	} else if err = s.client.handleMiss(ctx, segmentID, miss.GetOffset(), miss.GetLength()); err == nil && !s.isRetained(segmentID) {
		// No read waits in a complete segment. One that waits in a deleted segment would keep every ending mount until its timeout.
		s.sendRequest(&pb.DeviceRequest{Operation: &pb.DeviceRequest_Fail{Fail: miss}})
	}
	if err != nil && ctx.Err() == nil {
		slog.Warn("cannot fetch what a read waits for", "segment", segmentID, "offset", miss.GetOffset(), "error", err)
		s.sendRequest(&pb.DeviceRequest{Operation: &pb.DeviceRequest_Fail{Fail: miss}})
	}
}

// call returns once the server has handled request.
func (s *Session) call(ctx context.Context, request *pb.DeviceRequest, descriptors ...int) error {
	reply := make(chan *pb.DeviceEvent, 1)
	s.mutex.Lock()
	s.lastTicket++
	request.Ticket, s.replies[s.lastTicket] = s.lastTicket, reply
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.replies, request.GetTicket())
	}()
	s.sendRequest(request, descriptors...)
	select {
	case event := <-reply:
		if event.GetIsRejected() {
			return errRejected
		}
		return nil
	case <-s.ctx.Done():
		return errDisconnected
	case <-ctx.Done():
		return apierror.New(apierror.Unavailable, "the device server does not answer: %w", ctx.Err())
	}
}

// A Segment is the cache's side of a virtual file.
type Segment interface {
	// Share calls add with the sparse file, its size, and what a later executor needs to complete it. It then reports each
	// present range, and the segment's release if it is complete. Until it returns, the segment is neither written nor released.
	Share(add func(file *os.File, size int64, plan []byte) error) error
}

// OpenFile returns the virtual file of a segment.
func (s *Session) OpenFile(segmentID ID, segment Segment) (virtualFile *os.File, err error) {
	s.retainMutex.Lock()
	if s.isRetained(segmentID) {
		defer s.retainMutex.Unlock()
		return s.openVirtualFile(segmentID)
	}
	s.retainMutex.Unlock()
	err = segment.Share(func(file *os.File, size int64, plan []byte) (err error) {
		if err = s.addSegment(segmentID, file, size, plan); err == nil {
			virtualFile, err = s.openVirtualFile(segmentID)
		}
		return err
	})
	return virtualFile, err
}

func (s *Session) openVirtualFile(segmentID ID) (*os.File, error) {
	// os.Open would add the file to the runtime's poller, which FUSE would have to answer.
	descriptor, err := s.openInRoot(segmentID, unix.O_RDONLY)
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "open the virtual file of segment %s: %w", segmentID, err)
	}
	return os.NewFile(uintptr(descriptor), segmentID.String()), nil
}

func (s *Session) addSegment(segmentID ID, file *os.File, size int64, plan []byte) error {
	failpoint.Reach("device.add-segment")
	if err := s.addFile(&pb.DeviceSegment{Id: segmentID.Bytes(), Size: size}, file, plan); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retained[segmentID] = true
	return nil
}

func (s *Session) addFile(added *pb.DeviceSegment, file *os.File, plan []byte) error {
	planFile, err := createMemoryFile("plan", plan)
	if err != nil {
		return err
	}
	defer planFile.Close()
	ctx, cancel := context.WithTimeout(s.ctx, connectTimeout)
	defer cancel()
	return s.call(ctx, &pb.DeviceRequest{Operation: &pb.DeviceRequest_Add{Add: added}}, int(file.Fd()), int(planFile.Fd()))
}

func (s *Session) sendRelease(segmentID ID) {
	s.sendRequest(&pb.DeviceRequest{Operation: &pb.DeviceRequest_ReleaseSegmentId{ReleaseSegmentId: segmentID.Bytes()}})
}

func (s *Session) isRetained(segmentID ID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.retained[segmentID]
}

func (s *Session) releaseSegment(segmentID ID) {
	s.retainMutex.Lock()
	defer s.retainMutex.Unlock()
	if !s.isRetained(segmentID) {
		return
	}
	s.sendRelease(segmentID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.retained, segmentID)
}
