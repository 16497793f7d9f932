package device

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/osthread"
	"github.com/quillfern/snapws/proto/pb"
)

// The kernel destroys an image in the thread that drops its last reference, and waits there for its pending reads, also after SIGKILL.
// In an executor that thread would keep the process from exiting, while only its successor could fetch the content.
// So the server and its standby hold a reference until the executor has dropped all of its own, or has exited.

// holdFileCount is the number of descriptors of a hold: the mount's, and the executor's pidfd.
const holdFileCount = 2

// HoldMount makes the server keep descriptor, which refers to a mount, until release is called or this process has exited.
// virtualFiles are those that the mount reads, or nil if they are unknown. Without a server no read waits, and it does nothing.
func (c *Client) HoldMount(descriptor int, virtualFiles []*os.File) (release func(), _ error) {
	s := c.getSession()
	if s == nil || !s.supportsHolds {
		return func() {}, nil
	}
	nodeIDs := make([]uint64, len(virtualFiles))
	for index, file := range virtualFiles {
		var stat unix.Statx_t
		if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat); err != nil {
			return nil, os.NewSyscallError("statx", err)
		}
		nodeIDs[index] = stat.Ino
	}
	process, err := unix.PidfdOpen(os.Getpid(), unix.PIDFD_NONBLOCK) // The flag lets the server's runtime poll it.
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(process)
	holdID := rand.Uint64() // The server may still have holds of earlier executors.
	s.sendRequest(&pb.DeviceRequest{Operation: &pb.DeviceRequest_AddHoldId{AddHoldId: holdID}, HeldNodeIds: nodeIDs}, descriptor, process)
	return func() {
		s.sendRequest(&pb.DeviceRequest{Operation: &pb.DeviceRequest_ReleaseHoldId{ReleaseHoldId: holdID}})
	}, nil
}

// CloseMount makes a server of release 6d97976, which has no holds, keep an ending mount until the reads that wait now have ended.
func (c *Client) CloseMount(descriptor int) {
	if s := c.getSession(); s != nil && !s.supportsHolds {
		s.sendRequest(&pb.DeviceRequest{Operation: &pb.DeviceRequest_CloseMount{CloseMount: true}}, descriptor)
	}
}

// A hold is a reference to a mount of the executor whose pidfd is process. The server's mutex guards isReleased.
type hold struct {
	mount, process *os.File
	nodeIDs        []uint64
	isReleased     bool
}

// addHold handles the request that is first in the socket of executor. It discards that before a close of files, so the socket never has the last reference.
func (s *server) addHold(executor *connection, request *pb.DeviceRequest, files []*os.File) error {
	holdID := request.GetAddHoldId()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holds[holdID] != nil || len(files) != holdFileCount {
		defer closeMounts(files)
		return executor.discardMessage()
	}
	h := &hold{mount: files[0], process: files[1], nodeIDs: request.GetHeldNodeIds()}
	s.holds[holdID] = h
	s.replicateHold(holdID, h)
	go s.closeHoldAfterUse(holdID, h)
	return executor.discardMessage()
}

func (s *server) replicateHold(holdID uint64, h *hold) {
	record := &pb.StandbyRecord{Change: &pb.StandbyRecord_AddedHoldId{AddedHoldId: holdID}, HeldNodeIds: h.nodeIDs}
	s.replicate(record, int(h.mount.Fd()), int(h.process.Fd()))
	if h.isReleased {
		s.releaseHold(holdID)
	}
}

// releaseHold requires the mutex.
func (s *server) releaseHold(holdID uint64) {
	if h := s.holds[holdID]; h != nil {
		h.isReleased = true
		s.replicate(&pb.StandbyRecord{Change: &pb.StandbyRecord_ReleasedHoldId{ReleasedHoldId: holdID}})
		_ = h.process.SetReadDeadline(time.Now()) // A pidfd supports it. It ends the wait of closeHoldAfterUse.
	}
}

// closeHoldAfterUse waits for the release or the executor's exit. The end of the connection would be too early, because the
// exiting process closes its socket before it has dropped its other references.
func (s *server) closeHoldAfterUse(holdID uint64, h *hold) {
	if process, err := h.process.SyscallConn(); err == nil {
		_ = process.Read(hasExited) // The error is the deadline of releaseHold.
	}
	s.waitForPendingReads(h.nodeIDs)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeHold(holdID)
}

func hasExited(process uintptr) bool {
	for {
		if readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}}, 0); !errors.Is(err, unix.EINTR) {
			return readyCount > 0
		}
	}
}

// closeHold requires the mutex.
func (s *server) closeHold(holdID uint64) {
	h := s.holds[holdID]
	delete(s.holds, holdID)
	s.replicate(&pb.StandbyRecord{Change: &pb.StandbyRecord_ClosedHoldId{ClosedHoldId: holdID}})
	go closeMounts([]*os.File{h.mount, h.process})
}

// waitForPendingReads returns once the reads that wait now in the files with nodeIDs, or without those in any file, have ended.
// While a destruction waits for one, the kernel holds the lock of that file system, on which sync(2) blocks in every process.
// A read that is still queued in a loop device is not known here.
func (s *server) waitForPendingReads(nodeIDs []uint64) {
	if failpoint.Override("device.waits-for-pending-reads", 1) == 0 {
		return
	}
	s.mutex.Lock()
	var waiters []*waiter
	for _, v := range s.segments {
		if len(v.waiters) > 0 && (len(nodeIDs) == 0 || slices.Contains(nodeIDs, v.nodeID)) {
			waiters = append(waiters, v.waiters...)
		}
	}
	s.mutex.Unlock()
	for _, w := range waiters {
		<-w.done
	}
}

// closeMounts leaves the last close of files to the exit of a thread that has its own copy of the descriptor table.
//
// A thread that waited in close(2) would keep the shared table open after SIGKILL: the standby would not see the server die, and
// /dev/fuse would not fail the reads for which that thread waits. An exiting thread closes all descriptors before it destroys a mount.
func closeMounts(files []*os.File) {
	unshared, closed := make(chan error), make(chan struct{})
	go osthread.RunDisposable(func() error { //nolint:errcheck // The function returns nil.
		unshared <- unix.Unshare(unix.CLONE_FILES)
		<-closed
		return nil
	})
	defer close(closed)
	if err := <-unshared; err != nil {
		slog.Warn("cannot copy the descriptor table, so the end of a mount can delay this process's exit", "error", err)
	}
	closeFiles(files)
}
