package linkpacer

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxAcknowledgementDelay is added to a connection's lowest round trip. A delayed ACK takes 40 ms, and up to 49 ms with the timer's slack.
	maxAcknowledgementDelay = 55 * time.Millisecond
	// timelyPeriod is how long one timely acknowledgement shows that this node's own link is clear.
	// It exceeds Raft's heartbeat interval by a tick, so a single dead or congested peer pauses nothing on the leader.
	timelyPeriod = 75 * time.Millisecond
	// maxPause ends a congestion. A queue of this node's own making has drained by then, so the remaining delay has another cause.
	maxPause = time.Second
)

// streamMonitor observes the connections on which this node sends Raft's messages.
type streamMonitor struct {
	hasStreams atomic.Bool

	mutex       sync.Mutex
	streams     []*stream
	timelyTime  time.Time
	isCongested bool
	// congestionTime is when the current congestion began.
	congestionTime time.Time
}

type stream struct {
	peerAddress       string
	readInfo          func() (*unix.TCPInfo, error)
	acknowledgedBytes uint64
	// pendingBytes had been sent and not acknowledged at pendingTime. It is 0 if nothing is pending.
	pendingBytes uint64
	pendingTime  time.Time
	// baseRoundTrip is the lowest smoothed round trip since the end of a pause of maxPause, or 0.
	baseRoundTrip time.Duration
	// isSilent is set from a pause of maxPause in which nothing was acknowledged, until something is.
	isSilent bool
}

func newTCPStream(connection syscall.RawConn) *stream {
	return &stream{readInfo: func() (info *unix.TCPInfo, err error) {
		controlErr := connection.Control(func(descriptor uintptr) {
			info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		})
		return info, cmp.Or(controlErr, err)
	}}
}

func (m *streamMonitor) addConnection(connection *net.TCPConn) {
	if raw, err := connection.SyscallConn(); err == nil && !connection.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() {
		added := newTCPStream(raw)
		added.peerAddress = connection.RemoteAddr().String()
		m.addStream(added)
	}
}

func (m *streamMonitor) addStream(added *stream) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.streams = append(slices.DeleteFunc(m.streams, func(s *stream) bool {
		_, err := s.readInfo()
		return err != nil
	}), added)
	m.hasStreams.Store(true)
}

func (m *streamMonitor) countAcknowledgedBytes() (byteCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.streams {
		if info, err := s.readInfo(); err == nil {
			byteCount += int64(info.Bytes_acked)
		}
	}
	return byteCount
}

// checkCongestion samples the streams. Congestion starts when one is overdue and none is
// timely, and lasts until one is timely or nothing is pending, but at most maxPause. The delays that remain then become the base round trips.
func (m *streamMonitor) checkCongestion(now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var hasOverdue, hasPending bool
	isPauseOver := m.isCongested && now.Sub(m.congestionTime) > maxPause
	for _, s := range m.streams {
		info, err := s.readInfo()
		if err != nil {
			continue // The connection is closed.
		}
		if roundTrip := time.Duration(info.Rtt) * time.Microsecond; isPauseOver {
			s.baseRoundTrip, s.isSilent = roundTrip, s.pendingBytes > 0 && now.Sub(s.pendingTime) > maxPause
		} else {
			s.baseRoundTrip = min(s.baseRoundTrip, roundTrip)
		}
		isOverdue := func(at time.Time) bool {
			return s.pendingBytes > 0 && at.Sub(s.pendingTime) > maxAcknowledgementDelay+max(s.baseRoundTrip, time.Duration(info.Min_rtt)*time.Microsecond)
		}
		if info.Bytes_acked > s.acknowledgedBytes && info.Bytes_acked >= s.pendingBytes {
			if arrival := now.Add(-time.Duration(info.Last_ack_recv) * time.Millisecond); !isOverdue(arrival) && arrival.After(m.timelyTime) {
				m.timelyTime = arrival
			}
			s.pendingBytes, s.isSilent = 0, false
		}
		if s.acknowledgedBytes = info.Bytes_acked; s.pendingBytes == 0 && info.Unacked > 0 {
			s.pendingBytes, s.pendingTime = info.Bytes_sent-info.Bytes_retrans, now.Add(-time.Duration(info.Last_data_sent)*time.Millisecond)
		}
		if !s.isSilent {
			hasOverdue, hasPending = hasOverdue || isOverdue(now), hasPending || s.pendingBytes > 0
		}
	}
	wasCongested := m.isCongested
	m.isCongested = !isPauseOver && now.Sub(m.timelyTime) > timelyPeriod && (hasOverdue || wasCongested && hasPending)
	if !wasCongested {
		m.congestionTime = now
	}
	return m.isCongested
}
