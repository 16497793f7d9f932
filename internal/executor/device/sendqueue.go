package device

import (
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// sendTimeout is how long a sender waits for room in the socket's buffer before the server counts as stalled.
const sendTimeout = time.Second

// A paused server must not stop the downloads of complete mounts, so the requests that its socket does not take wait in a queue, in order.
// Such a server accepts no segment and reports no miss, so the queue has at most one fill for each chunk of its segments, and one request for each call.

type queuedRequest struct {
	request     *pb.DeviceRequest
	descriptors []int
	// done is closed once the request was sent, or the session has failed.
	done chan struct{}
}

// sendRequest returns once request is in the socket, where it outlasts this process. Without descriptors, it also returns if the server is stalled.
func (s *Session) sendRequest(request *pb.DeviceRequest, descriptors ...int) {
	queued := queuedRequest{request, descriptors, make(chan struct{})}
	s.mutex.Lock()
	s.sendQueue = append(s.sendQueue, queued)
	isFirst, isStalled := len(s.sendQueue) == 1, s.isStalled
	s.mutex.Unlock()
	if isFirst && len(descriptors) == 0 && s.connection.trySendMessage(request) {
		if next, found := s.advanceQueue(); found {
			go s.sendQueuedRequests(next)
		}
		return
	} else if isFirst {
		go s.sendQueuedRequests(queued)
	}
	if len(descriptors) > 0 {
		<-queued.done // The caller closes them.
	} else if !isStalled {
		select {
		case <-queued.done:
		case <-time.After(sendTimeout):
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.isStalled = len(s.sendQueue) > 0
		}
	}
}

// sendQueuedRequests runs until the queue, which starts with next, is empty.
// A failure ends the session, because the server would then wait for a range that is present.
func (s *Session) sendQueuedRequests(next queuedRequest) {
	for found := true; found; next, found = s.advanceQueue() {
		if err := s.connection.sendMessage(next.request, next.descriptors...); err != nil {
			_ = s.connection.CloseRead() // receiveEvents notices.
		}
		close(next.done)
	}
}

// advanceQueue removes the request that was sent, and returns the next, which the caller must send.
func (s *Session) advanceQueue() (next queuedRequest, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sendQueue = s.sendQueue[1:]; len(s.sendQueue) == 0 {
		s.sendQueue, s.isStalled = nil, false
		return queuedRequest{}, false
	}
	return s.sendQueue[0], true
}
