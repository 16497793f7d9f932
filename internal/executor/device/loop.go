package device

import (
	"errors"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/loopdevice"
	"github.com/quillfern/snapws/proto/pb"
)

// A loop device over a virtual file switches to the segment's own file once that is complete, and its reads then bypass the server.
// The server says when, because loop devices outlive the executor that attached them. The executor switches them, because that waits
// for the device's requests: a server that was killed during the wait could neither answer them nor exit.

// announceComplete requires the mutex.
func (s *server) announceComplete(v *segment) {
	if executor := s.executor; executor != nil && v.isComplete && v.openCount > 0 && v.failureID == nil {
		event := &pb.DeviceEvent{Event: &pb.DeviceEvent_CompleteId{CompleteId: v.id.Bytes()}}
		go region{file: v.file}.advise(func(descriptor int) {
			_ = executor.sendMessage(event, descriptor) // The next executor is told at the next read.
		})
	}
}

// DisableLoopSwitch spares an executor that attaches no loop devices the search for them.
func (c *Client) DisableLoopSwitch() { c.isLoopSwitchDisabled.Store(true) }

// switchLoopDevices closes file. A failure only leaves reads slower.
func (s *Session) switchLoopDevices(segmentID ID, file *os.File) {
	defer file.Close()
	if s.client.isLoopSwitchDisabled.Load() {
		return
	}
	s.switchMutex.Lock()
	defer s.switchMutex.Unlock()
	// O_PATH does not count as an opening, after which the server would announce the segment again.
	descriptor, err := s.openInRoot(segmentID, unix.O_PATH)
	if err != nil {
		return // The session has ended, or no loop device has the segment any more.
	}
	virtualFile := os.NewFile(uintptr(descriptor), segmentID.String())
	defer virtualFile.Close()
	for _, device := range loopdevice.OpenAllAttached(virtualFile) {
		if err := errors.Join(loopdevice.ReplaceFile(device, file), device.Close()); err != nil {
			slog.Warn("a loop device keeps reading through the device server", "segment", segmentID, "error", err)
		}
	}
}
