package device

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/loopdevice"
	"github.com/quillfern/snapws/proto/pb"
)

// A loop device over a virtual file switches to the segment's own file once that is complete, and its reads then bypass the server.
// The server says when, because loop devices outlive the executor that attached them. The executor switches them, because that waits
// for the device's requests: a server that was killed during the wait could neither answer them nor exit.
//
// During that wait the kernel holds the device's lock, on which sync(2) and each search of the loop devices block, in every process of
// the machine. So a switch begins only just after the server has responded, and resumes a server that was stopped since then.

// serverResumeInterval is the time between two SIGCONT signals for the server while a switch or a handshake waits.
const serverResumeInterval = 200 * time.Millisecond

// announceComplete requires the mutex.
func (s *server) announceComplete(v *segment) {
	if executor := s.executor; executor != nil && v.isComplete && len(v.handles) > 0 {
		event := &pb.DeviceEvent{Event: &pb.DeviceEvent_CompleteId{CompleteId: v.id.Bytes()}}
		go region{file: v.file}.advise(func(descriptor int) {
			_ = executor.sendMessage(event, descriptor) // The next executor is told at the next read.
		})
	}
}

// queueSwitch takes file, which is that of a complete segment. The segments of a download complete together, and share a search for their devices.
func (s *Session) queueSwitch(segmentID ID, file *os.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.completeFiles[segmentID].Close()
	s.completeFiles[segmentID] = file
	s.client.tasks.Go(s.switchLoopDevices)
}

// switchLoopDevices empties completeFiles. After a failure, reads still go through the server.
func (s *Session) switchLoopDevices() {
	s.switchMutex.Lock()
	defer s.switchMutex.Unlock()
	s.mutex.Lock()
	files := s.completeFiles
	s.completeFiles = map[ID]*os.File{}
	if s.mutex.Unlock(); len(files) == 0 {
		return
	}
	attached, err := loopdevice.ListAttached()
	if err != nil {
		slog.Warn("cannot list the loop devices", "error", err)
	}
	var switches sync.WaitGroup // Each waits for an RCU grace period.
	for segmentID, file := range files {
		switches.Go(func() {
			defer file.Close()
			if err := s.replaceVirtualFile(segmentID, file, attached[segmentID.String()]); err != nil {
				slog.Warn("a loop device keeps reading through the device server", "segment", segmentID, "error", err)
			}
		})
	}
	switches.Wait()
}

func (s *Session) replaceVirtualFile(segmentID ID, file *os.File, deviceNames []string) (err error) {
	// O_PATH does not count as an opening, after which the server would announce the segment again.
	descriptor, openErr := s.openInRoot(segmentID, unix.O_PATH)
	if openErr != nil {
		return nil //nolint:nilerr // The session has ended, or no loop device has the segment any more.
	}
	virtualFile := os.NewFile(uintptr(descriptor), segmentID.String())
	defer virtualFile.Close()
	for _, name := range deviceNames {
		if device := loopdevice.OpenAttached(name, virtualFile); device != nil {
			err = errors.Join(err, s.switchDevice(device, file), device.Close())
		}
	}
	return err
}

func (s *Session) switchDevice(device, sharedFile *os.File) error {
	file, err := reopenFile(int(sharedFile.Fd()))
	if err != nil {
		return err
	}
	defer file.Close()
	_ = file.Sync() // The switch would do this while it holds the device's lock. The cache notices a failure.
	if s.call(s.ctx, &pb.DeviceRequest{}) != nil {
		return nil //nolint:nilerr // The session has ended, and the next one is told of the segment again.
	}
	failpoint.Reach("device.before-switch")
	return s.runWithServerResumed(s.hasStandby, func() error { return loopdevice.ReplaceFile(device, file) })
}

// runWithServerResumed calls function, which waits for the server. A server that a supervisor runs, for which isOwnServer is false, gets no signal.
func (s *Session) runWithServerResumed(isOwnServer bool, function func() error) error {
	if !isOwnServer {
		return function()
	}
	result := make(chan error, 1)
	go func() { result <- function() }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(serverResumeInterval):
			s.resumeServer()
		}
	}
}

// resumeServer sends SIGCONT to the server and its standbys. The process that created the socket leads their group, unless a supervisor started it.
func (s *Session) resumeServer() {
	if socket, err := s.connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { // A closed connection has no server to resume.
			if peer, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil && peer.Pid > 1 {
				_ = unix.Kill(-int(peer.Pid), unix.SIGCONT) // The group may have exited.
			}
		})
	}
}

// A family is a segment and the generated files whose failures are recorded under it. Their IDs start alike, so a loop device's file names its family.
type family [id.Size / 2]byte

func getFamily(fileID ID) family { return family(fileID[:]) }

// SwitchFiles starts to switch the loop devices of the complete ones among segmentIDs, and of their generated files, which it fills.
// isAttached reports whether a loop device had such a virtual file of a segment when the call began.
func (c *Client) SwitchFiles(ctx context.Context, segmentIDs []ID) (isAttached func(segmentID ID) bool, _ error) {
	attached, err := loopdevice.ListAttached()
	if err != nil {
		return nil, fmt.Errorf("list the loop devices: %w", err)
	}
	isFamilyAttached := make(map[family]bool, len(segmentIDs))
	for _, segmentID := range segmentIDs {
		isFamilyAttached[getFamily(segmentID)] = false
	}
	for name := range attached {
		fileID, err := id.Parse[ID](name) // A segment's own file has a suffix.
		if _, isSelected := isFamilyAttached[getFamily(fileID)]; err != nil || !isSelected {
			continue
		}
		isFamilyAttached[getFamily(fileID)] = true
		if session := c.getSession(); session != nil {
			session.requestSwitch(ctx, fileID)
		}
	}
	return func(segmentID ID) bool { return isFamilyAttached[getFamily(segmentID)] }, nil
}

// requestSwitch makes the server announce a file again, unless it is an incomplete segment.
func (s *Session) requestSwitch(ctx context.Context, fileID ID) {
	s.fillUnreadFile(ctx, fileID)
	s.retainMutex.Lock()
	defer s.retainMutex.Unlock()
	if !s.isRetained(fileID) {
		s.sendRelease(fileID)
	}
}
