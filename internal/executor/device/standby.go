package device

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"os/exec"
	"slices"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// The standby is a child of the server that has the server's descriptors and a copy of its state. When the server dies, the standby
// asks the kernel to send the unanswered requests again, takes its place under the same instance ID, and starts a standby of its own.
// It has the executor's connection too, so the executor notices nothing. See journal/device-standby.md.
//
// Invariants:
//   - A change is in the standby's socket before the kernel or the executor can observe it.
//   - A request of the executor stays in its socket until then, and a repeated request of either side changes nothing.
//   - Neither process closes a mount except with closeMounts, so a kill always closes its descriptors.
const (
	// standbyBufferBytes holds the records of several seconds, so a starting or descheduled standby delays no read.
	standbyBufferBytes = 16 << 20
	// standbyRestartDelay is the least time between the starts of two standbys.
	standbyRestartDelay = 100 * time.Millisecond
)

// standby is the server's end of the connection.
type standby struct {
	connection *connection
	process    *os.Process
}

// replicate requires the mutex. It kills a standby that does not take the record, because that one must never take over.
func (s *server) replicate(record *pb.StandbyRecord, descriptors ...int) {
	if s.standby == nil {
		return
	}
	connection := s.standby.connection
	if err := errors.Join(connection.SetWriteDeadline(time.Now().Add(sendTimeout)), connection.sendMessage(record, descriptors...)); err != nil {
		slog.Warn("cannot send to the standby", "error", err)
		_ = s.standby.process.Kill() // It may have exited.
		s.standby = nil
	}
}

func (s *server) replicateSegment(v *segment) {
	added := &pb.DeviceSegment{Id: v.id.Bytes(), Size: v.size, Presence: v.presence, FailureId: v.failureID}
	s.replicate(&pb.StandbyRecord{NodeId: v.nodeID, Change: &pb.StandbyRecord_Added{Added: added}}, int(v.file.Fd()), int(v.plan.Fd()))
}

func (s *server) replicateExecutor() {
	hasExecutor := s.executor != nil && !s.isGreeting
	if record := (&pb.StandbyRecord{Change: &pb.StandbyRecord_HasExecutor{HasExecutor: hasExecutor}}); !hasExecutor {
		s.replicate(record)
	} else if socket, err := s.executor.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { s.replicate(record, int(descriptor)) }) // A closed connection is about to be removed.
	}
}

func (s *server) replicateReadTimeout() {
	s.replicate(&pb.StandbyRecord{Change: &pb.StandbyRecord_ReadTimeoutNs{ReadTimeoutNs: int64(s.readTimeout)}})
}

// setRetained requires the mutex.
func (s *server) setRetained(v *segment, isRetained bool) {
	v.isRetained = isRetained
	s.replicate(&pb.StandbyRecord{NodeId: v.nodeID, Change: &pb.StandbyRecord_IsRetained{IsRetained: isRetained}})
}

// openHandle requires the mutex.
func (s *server) openHandle(v *segment, handle uint64) {
	v.handles[handle] = struct{}{}
	s.replicate(&pb.StandbyRecord{NodeId: v.nodeID, Change: &pb.StandbyRecord_OpenedHandle{OpenedHandle: handle}})
}

// replicateState requires the mutex.
func (s *server) replicateState() {
	instance := &pb.StandbyInstance{Id: s.instanceID.Bytes(), InitRequest: s.initRequest}
	s.replicate(&pb.StandbyRecord{NodeId: s.lastNodeID, Change: &pb.StandbyRecord_Instance{Instance: instance}},
		int(s.fuse.Fd()), int(s.root.Fd()), int(s.lock.Fd()), int(s.listener.Fd()))
	for _, v := range s.segments {
		s.replicateSegment(v)
		s.setRetained(v, v.isRetained)
		for _, handle := range slices.Collect(maps.Keys(v.handles)) {
			s.openHandle(v, handle)
		}
	}
	s.replicateExecutor()
	for holdID, h := range s.holds {
		s.replicateHold(holdID, h)
	}
	s.replicateReadTimeout()
	s.replicate(&pb.StandbyRecord{Change: &pb.StandbyRecord_IsSynchronized{IsSynchronized: true}})
}

// maintainStandby closes started after its first attempt. It keeps a standby running until ctx ends, and then kills it.
func (s *server) maintainStandby(ctx context.Context, started chan<- struct{}) {
	for ctx.Err() == nil {
		restart := time.After(standbyRestartDelay)
		wait, err := s.startStandby(ctx)
		if started != nil {
			close(started)
			started = nil
		}
		if err == nil {
			err = wait()
		} else {
			restart = time.After(recordRetryInterval)
		}
		if ctx.Err() == nil {
			slog.Warn("the device server has no standby", "cause", err)
		}
		select {
		case <-restart:
		case <-ctx.Done():
		}
	}
}

// startStandby returns a function that waits until the standby has closed its descriptors.
func (s *server) startStandby(ctx context.Context) (wait func() error, _ error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	_ = unix.SetsockoptInt(sockets[0], unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, standbyBufferBytes) // The default size only makes a timeout likelier.
	childSocket := os.NewFile(uintptr(sockets[1]), "server")
	defer childSocket.Close()
	connection, err := newFileConnection(os.NewFile(uintptr(sockets[0]), "standby"))
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "/proc/self/exe", s.standbyArguments...)
	command.Args[0], command.Stdin, command.Stderr = os.Args[0], childSocket, os.Stderr
	if err := command.Start(); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.standby = &standby{connection, command.Process}
	s.replicateState()
	slog.Info("started a standby", "pid", command.Process.Pid)
	return func() error {
		_, err := connection.Read(make([]byte, 1)) // The standby sends nothing.
		_ = command.Process.Kill()                 // It has normally exited.
		s.mutex.Lock()
		s.standby = nil
		s.mutex.Unlock()
		go command.Wait() //nolint:errcheck // The exit can wait for the reads of a mount that the standby was closing.
		return errors.Join(err, connection.Close())
	}, nil
}

// ServeStandby follows the server that started this process with its socket as standard input, and takes its place when it dies.
func ServeStandby(config ServerConfig) error {
	connection, err := newFileConnection(os.Stdin)
	if err != nil {
		return fmt.Errorf("standard input is not the socket of a device server: %w", err)
	}
	r := replica{server: newServer(config)}
	for {
		var record pb.StandbyRecord
		files, err := connection.receiveMessage(&record)
		if errors.Is(err, io.EOF) && r.isSynchronized {
			break
		} else if err != nil {
			return fmt.Errorf("receive the state of the device server: %w", err)
		}
		r.applyRecord(&record, files)
	}
	connection.Close()
	slog.Warn("the device server died, and its standby takes over")
	return r.takeOver()
}

// replica is the state of a standby. One goroutine uses it until takeOver.
type replica struct {
	*server
	isSynchronized bool
	executorSocket *os.File
}

// applyRecord trusts record, which the same executable has sent.
func (r *replica) applyRecord(record *pb.StandbyRecord, files []*os.File) {
	v := r.nodes[record.GetNodeId()]
	r.lastNodeID = max(r.lastNodeID, record.GetNodeId())
	switch change := record.GetChange().(type) {
	case *pb.StandbyRecord_Instance:
		r.instanceID, r.initRequest = ID(change.Instance.GetId()), change.Instance.GetInitRequest()
		r.fuse, r.root, r.lock, r.listener = files[0], files[1], files[2], files[3]
	case *pb.StandbyRecord_IsSynchronized:
		r.isSynchronized = true
	case *pb.StandbyRecord_ReadTimeoutNs:
		r.readTimeout = time.Duration(change.ReadTimeoutNs)
	case *pb.StandbyRecord_HasExecutor:
		r.executorSocket.Close()
		if r.executorSocket = nil; change.HasExecutor {
			r.executorSocket = files[0]
		}
	case *pb.StandbyRecord_Added:
		segmentID, _ := id.FromBytes[ID](change.Added.GetId()) // The server checked it.
		copy(r.insertSegment(segmentID, record.GetNodeId(), change.Added, files).presence, change.Added.GetPresence())
	case *pb.StandbyRecord_Filled:
		v.presence.addRange(change.Filled.GetOffset(), change.Filled.GetLength())
	case *pb.StandbyRecord_IsRetained:
		v.isRetained = change.IsRetained
	case *pb.StandbyRecord_OpenedHandle:
		v.handles[change.OpenedHandle] = struct{}{}
	case *pb.StandbyRecord_ReleasedHandle:
		delete(v.handles, change.ReleasedHandle)
	case *pb.StandbyRecord_IsRemoved:
		delete(r.segments, v.id)
		delete(r.nodes, v.nodeID)
		go closeFiles([]*os.File{v.file, v.plan})
	case *pb.StandbyRecord_AddedHoldId:
		r.holds[change.AddedHoldId] = &hold{mount: files[0], process: files[1], nodeIDs: record.GetHeldNodeIds()}
	case *pb.StandbyRecord_ReleasedHoldId:
		r.releaseHold(change.ReleasedHoldId)
	case *pb.StandbyRecord_ClosedHoldId:
		r.closeHold(change.ClosedHoldId)
	}
}

func (r *replica) takeOver() (err error) {
	if r.executorSocket != nil {
		if r.executor, err = newFileConnection(r.executorSocket); err != nil {
			return err
		}
	}
	loop, err := newRequestLoop(r.server)
	if err != nil {
		return err
	}
	loop.protocol.HandleRequest([][]byte{r.initRequest}, [][]byte{make([]byte, maxHeaderBytes)}) // The kernel has this reply already.
	notification := fuse.OutHeader{Length: uint32(replyHeaderBytes), Status: -fuse.NOTIFY_RESEND}
	if _, err := unix.Write(loop.connection, unsafe.Slice((*byte)(unsafe.Pointer(&notification)), replyHeaderBytes)); err != nil {
		return os.NewSyscallError("FUSE_NOTIFY_RESEND", err)
	}
	for _, v := range r.segments {
		v.isComplete = !v.isRetained && v.presence.HasRange(0, v.size)
		r.announceComplete(v)
	}
	if r.executor == nil {
		r.disconnect(nil)
	}
	if err := r.directory.startExitRecorder(); err != nil {
		slog.Error("cannot record the time of this server's end", "error", err) // The predecessor's time errs on the safe side.
	}
	for holdID, h := range maps.Clone(r.holds) {
		go r.closeHoldAfterUse(holdID, h)
	}
	return r.run(loop)
}

// newFileConnection closes file.
func newFileConnection(file *os.File) (*connection, error) {
	defer file.Close()
	socket, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	unixSocket, ok := socket.(*net.UnixConn)
	if !ok {
		return nil, errors.Join(fmt.Errorf("%s is a %T, expected a Unix socket", file.Name(), socket), socket.Close())
	}
	return newConnection(unixSocket), nil
}
